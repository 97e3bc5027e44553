#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "base/clock.h"
#include "client/methods.h"
#include "client/options.h"
#include "client/pushback.h"
#include "client/recent_load.h"
#include "client/reply.h"

namespace tenure::client {

// Whether a call failed because of its server or connection, so that another server may do better.
bool is_transport_error(const grpc::Status& status);

inline constexpr Duration kPingTimeout = 2s;

// One gRPC call to one server. Destroying it cancels the call, and silences its callbacks.
using Attempt = std::shared_ptr<void>;

// The connections to a pod's servers, each known by its place in Options::servers, or by a later
// one if a ping has told of it. Nothing here retries. Callbacks never run inside the call that they
// were given to.
class Servers {
 public:
  Servers(Loop& loop, const Options& options, Access access, uint64_t seed);

  size_t size() const { return shuffled_.size(); }
  // So many of the standbys, at the front, were given by the caller, who may know a better way, or
  // were made standbys for a reason.
  size_t given_standbys() const { return given_standbys_; }
  std::span<const size_t> standbys() const { return std::span(shuffled_).first(standbys_); }
  std::span<const size_t> others() const { return std::span(shuffled_).subspan(standbys_); }
  // It becomes the first, and the last may be one no more.
  void make_standby(size_t server);
  // Closes the connections to those that are no standbys, as soon as their calls have ended.
  void drop_others();

  // What the first server to answer a ping said of the pod.
  const std::optional<v1::PingResponse>& pod() const { return pod_; }
  uint32_t group_of(uint64_t shard) const {
    return shard % std::max(pod_ ? pod_->groups() : 0, 1U);
  }
  // How a server last turned a ping away, as for a token that was retired, if none has taken one
  // since.
  const grpc::Status& rejection() const { return rejection_; }
  // Whether every server has done so, and taken none since.
  bool all_reject() const;
  // Cells may differ on the time, so only one server's is taken.
  void take_time_from(size_t server) { timekeeper_ = server; }
  // But a group that comes by way of another server is late only if it is late by that server's
  // time. This must be said again every second or so, and pings that server meanwhile.
  void note_carrier(uint32_t group, size_t server, Instant now);
  // These three from any thread.
  std::optional<WallTime> pod_time(Instant now = clock_now()) const;
  uint64_t epoch_ahead(uint32_t group) const;
  Duration lag_of(uint32_t group) const;
  // The silence after which the pod counts a process as dead, or a guess until that is known.
  Duration pod_timeout() const;
  void add_recent_load(size_t entries) { recent_load_.add(entries, clock_now()); }
  // To be added to whatever time a server is given.
  Duration grace() const {
    return std::min(recent_load_.delay(clock_now()), pod_timeout() * 3 / 2);
  }

  // Reconnects to the standbys. Returns when it is next due.
  Instant poll(Instant now);
  // Stops doing so until the next poll.
  void rest();
  // Ends the wait between two attempts to connect.
  void hurry(size_t server);
  // Whether the last attempt to connect to it failed, however long ago.
  bool has_failed(size_t server);
  bool is_connected(size_t server) const;

  template <typename Request, typename Response>
  Attempt call(size_t server, Method<Request, Response> method, const Request& request,
               Instant deadline, Done<Response> done, Unconnected unconnected = Unconnected::kFail);
  // Null unless the pod may push back on such calls.
  template <typename Request>
  Pushback* pushback_on() {
    if constexpr (std::is_same_v<Request, v1::ProposeRequest>) return &on_proposals_;
    return std::is_same_v<Request, v1::ReadRequest> ? &on_reads_ : nullptr;
  }
  // It fails if the server is of no use: dead, silent, of another pod, or turning the client away.
  Attempt ping(size_t server, Done<v1::PingResponse> done,
               Unconnected unconnected = Unconnected::kFail, Duration timeout = kPingTimeout);
  Attempt watch(size_t server, const v1::WatchRequest& request,
                std::function<void(const v1::WatchResponse&)> received,
                std::function<void(grpc::Status)> ended,
                Unconnected unconnected = Unconnected::kFail);

 private:
  struct Peer {
    std::string address;
    std::shared_ptr<Channel> channel;
    Attempt greeting;
    bool is_greeted = true;  // Unless the last greeting ran out of time.
    bool rejects = false;
    Instant pinged_at = kLongAgo;
    Attempt asking_time;
  };
  struct Carrier {
    size_t server = 0;
    Instant lapses;
  };
  // How far a group's log was ahead of time, when that was last heard to rise.
  struct Ahead {
    uint64_t epoch = 0;
    Instant told_at;
    Instant ticks_at;
    Duration pace{};
  };
  struct Lag {
    Duration length{};
    Instant lapses;
    Duration tellers_time_ahead{};  // Of the monotonic clock.
  };

  const std::string& pod_id() const { return pod_ ? pod_->pod_id() : options_.pod_id; }
  Reply<v1::PingResponse> judge(size_t server, Reply<v1::PingResponse> reply, Instant asked_at);
  // Returns when the server spoke.
  Instant note_time(size_t server, const v1::PingResponse& pod, Instant asked_at);
  void note_ahead(size_t server, const v1::PingResponse& pod, Instant told_at);
  void note_carried(size_t server, const v1::PingResponse& pod, Instant told_at);
  void learn_servers(const v1::PingResponse& pod);
  Channel& channel(size_t server);
  void greet(size_t server);

  Loop& loop_;
  const Options& options_;
  const Access access_;
  RecentLoad recent_load_;
  Pushback on_proposals_;
  Pushback on_reads_;
  std::mt19937_64 random_;
  std::deque<Peer> peers_;
  std::vector<size_t> shuffled_;  // Those that are in use.
  size_t given_standbys_;
  size_t standbys_;
  Instant reconnect_at_ = kLongAgo;
  size_t next_to_greet_ = 0;  // A place among the standbys.
  std::optional<v1::PingResponse> pod_;
  grpc::Status rejection_;
  uint64_t next_map_version_ = 0;
  std::map<uint32_t, Instant> started_at_;  // Of each server's process, by id.
  std::optional<size_t> timekeeper_;
  std::map<uint32_t, Carrier> carriers_;        // By group.
  std::atomic<Duration> pod_time_ahead_{};      // Of the monotonic clock. 0: not known.
  Duration sure_time_ahead_ = Duration::min();  // Likewise, by the last time that was no guess.
  std::atomic<Instant> time_told_at_;
  std::atomic<bool> knows_of_skew_ = false;  // Until then, look-ups need not take this mutex.
  mutable std::mutex ahead_mutex_;
  std::map<uint32_t, Ahead> ahead_;  // By group.
  std::map<uint32_t, Lag> behind_;   // Likewise, and under the same mutex.
  // All streams share it, so that it stays in the cache.
  v1::WatchResponse watched_;
};

template <typename Request, typename Response>
Attempt Servers::call(size_t server, Method<Request, Response> method, const Request& request,
                      Instant deadline, Done<Response> done, Unconnected unconnected) {
  auto finish = [this, done = std::move(done)](Reply<Response> reply, Duration pause) {
    if (Pushback* pushback = pushback_on<Request>()) pushback->note(pause, clock_now());
    done(std::move(reply));
  };
  return channel(server).call(method, request, {deadline, unconnected, pod_id()},
                              std::move(finish));
}

}  // namespace tenure::client
