#pragma once

#include <grpcpp/server.h>

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "client/options.h"
#include "tenure.grpc.pb.h"

namespace tenure::client {

// Real gRPC servers inside the test, around a pod whose epochs settle only when the test says so.
// In epoch e every shard's primary is `primary_in(e)`, and its tag is its own number.
class FakePod {
 public:
  static constexpr uint32_t kGroups = 4;
  static constexpr uint32_t kShards = 12;

  struct Server {
    bool silent = false;
    bool ready = true;
    std::optional<Duration> guessed_time;  // It tells this in place of the pod's.
    Duration lead{};                       // Of its cell's clocks.
    std::map<uint32_t, uint64_t> behind_ms;
    bool overloaded = false;   // It refuses proposals, and pushes back for a second.
    bool skips = false;        // Its watches leap to the newest epoch.
    bool has_records = false;  // It sends State::records, and nothing else, to a watch that asks.
    bool has_room = true;      // For watches.
    bool refuses = false;      // Every proposal and recovery.
    std::optional<grpc::StatusCode> turns_away_with;  // PERMISSION_DENIED spares pings.
    Duration read_takes{};  // Meanwhile its pings wait, as behind a large answer on a narrow link.
    bool pings_pass_reads = false;
    size_t open_reads = 0;
    std::string pod_id = "ours";
    std::set<uint32_t> cut_off_from;  // Groups.
    std::set<uint32_t> near_groups;
    std::set<uint32_t> rescued_groups;
    std::vector<uint64_t> lives_of_changes;  // Of each SetCandidates that has come here.
    std::optional<grpc::StatusCode> ends_next_watch_with;
    size_t pings = 0;
    size_t lists_of_servers = 0;
    size_t proposals = 0;
    size_t watches = 0;
    size_t open_watches = 0;
    std::vector<v1::KeepAliveRequest> keep_alives;
  };
  struct State {
    uint64_t epoch = 1;
    uint32_t shards_in_pings = kShards;
    uint32_t timeout_ms = 20;
    std::string token;
    std::vector<Server> servers;
    uint64_t lost_through = 0;
    Duration time{};                     // Since genesis. 0: it is not told.
    std::optional<Instant> genesis;      // If set, the time runs from then.
    Duration pings_return_in{};          // After they have read the time.
    std::map<uint32_t, uint64_t> ahead;  // As in a ping.
    std::vector<std::string> listed;     // What pings say of the servers.
    uint64_t map_version = 0;
    std::vector<v1::Failover> failovers;  // Every early watch is sent them all.
    std::vector<std::string> records;

    void fail_over(uint32_t shard, uint64_t its_epoch, int32_t primary);
  };

  explicit FakePod(size_t servers);
  ~FakePod();

  static int32_t primary_in(uint64_t epoch) { return static_cast<int32_t>(epoch / 2); }
  // For a client that begins at server 0.
  Options options() const;

  void change(const std::function<void(State&)>& change);
  void settle_through(uint64_t epoch);
  // Closes its port and its connections.
  void kill(size_t server);
  void restart(size_t server);
  // False if it has not come true after a very long time.
  [[nodiscard]] bool wait_until(const std::function<bool(const State&)>& condition);

 private:
  class Service;
  struct Listener {
    std::string address;
    std::unique_ptr<Service> service;
    std::unique_ptr<grpc::Server> server;
  };

  std::mutex mutex_;
  std::condition_variable changed_;
  State state_;
  std::vector<Listener> listeners_;
};

}  // namespace tenure::client
