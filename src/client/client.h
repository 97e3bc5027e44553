#pragma once

#include <memory>
#include <optional>

#include "base/result.h"
#include "client/options.h"
#include "client/reply.h"
#include "client/watcher.h"
#include "tenure.pb.h"

namespace tenure::client {

class Sessions;

// Empty: Options::call_timeout.
using Timeout = std::optional<Duration>;

// For a CreateShardRequest. Keep it until that has a verdict, and give it to every repeat.
uint64_t new_request_id();

// Keeps a watch going. Once it is destroyed, none of its Watcher's callbacks is running or will
// run. It must not outlive its Client.
class [[nodiscard]] Watch {
 public:
  Watch() = default;

 private:
  friend class Client;
  friend class Primaries;
  explicit Watch(std::shared_ptr<void> stop) : stop_(std::move(stop)) {}
  std::shared_ptr<void> stop_;
};

// A connection to a pod. It sticks to one server, and when that one dies or falls silent, finds
// another, moves its watches there and sends every call in flight again.
//
// Any thread may call it. Callbacks run one at a time on the client's own thread: while one runs
// the client does nothing else, and it may start calls but not wait for them. Each `done` runs
// exactly once, at the latest in the destructor, with CANCELLED.
class Client {
 public:
  // Fails only on bad options. It does not wait for a server.
  static Result<std::unique_ptr<Client>> open(Options options);
  ~Client();

  void propose(v1::ProposeRequest request, Done<v1::Answers> done, Timeout timeout = {});
  void read(v1::ReadRequest request, Done<v1::Answers> done, Timeout timeout = {});
  void candidates(const v1::GetCandidatesRequest& request, Done<v1::GetCandidatesResponse> done,
                  Timeout timeout = {});
  // For a primary that keeps its shards' candidates the set of copies that are in sync. The
  // program must have made a table for that primary (see Primaries), in whose run the call is made.
  void set_candidates(v1::SetCandidatesRequest request, Done<v1::SetCandidatesResponse> done,
                      Timeout timeout = {});
  // These two need an admin token. See docs/shards.md.
  void create_shard(const v1::CreateShardRequest& request, Done<v1::ShardResponse> done,
                    Timeout timeout = {});
  void delete_shard(const v1::DeleteShardRequest& request, Done<v1::ShardResponse> done,
                    Timeout timeout = {});
  void status(Done<v1::StatusResponse> done, Timeout timeout = {});

  // These wait for the answer.
  Reply<v1::Answers> propose(v1::ProposeRequest request, Timeout timeout = {});
  Reply<v1::Answers> read(v1::ReadRequest request, Timeout timeout = {});
  Reply<v1::GetCandidatesResponse> candidates(const v1::GetCandidatesRequest& request,
                                              Timeout timeout = {});
  Reply<v1::SetCandidatesResponse> set_candidates(v1::SetCandidatesRequest request,
                                                  Timeout timeout = {});
  Reply<v1::ShardResponse> create_shard(const v1::CreateShardRequest& request,
                                        Timeout timeout = {});
  Reply<v1::ShardResponse> delete_shard(const v1::DeleteShardRequest& request,
                                        Timeout timeout = {});
  Reply<v1::ShardResponse> shard(uint32_t number, Timeout timeout = {});
  // One page. Repeat it while it has `unavailable_groups`, and then ask for its `next`.
  Reply<v1::ListShardsResponse> list_shards(const v1::ListShardsRequest& request,
                                            Timeout timeout = {});
  Reply<v1::StatusResponse> status(Timeout timeout = {});
  Reply<v1::PingResponse> ping(Timeout timeout = {});
  Reply<v1::RecoverResponse> recover(const v1::RecoverRequest& request, Timeout timeout = {});
  Reply<v1::VouchResponse> vouch(const v1::VouchRequest& request, Timeout timeout = {});
  Reply<v1::ChangeResponse> change(const v1::ChangeRequest& request, Timeout timeout = {});
  // DECIDED if every group and shard can spare these servers. Nothing changes.
  Reply<v1::ChangeResponse> ok_to_stop(const std::vector<uint32_t>& servers, Timeout timeout = {}) {
    v1::ChangeRequest request;
    request.mutable_ok_to_stop()->mutable_servers()->Add(servers.begin(), servers.end());
    return change(request, timeout);
  }
  Reply<v1::RebalanceResponse> rebalance(const v1::RebalanceRequest& request, Timeout timeout = {});
  Reply<v1::DescribeResponse> describe(Timeout timeout = {});
  Reply<v1::ReadLogResponse> read_log(const v1::ReadLogRequest& request, Timeout timeout = {});

  // While an overloaded pod has asked for a pause, such calls fail at once with RESOURCE_EXHAUSTED.
  // A program that asks first need not even make its requests.
  bool takes_proposals() const;
  bool takes_reads() const;

  // The first epoch that a proposal for the shard, made now, is in time for. It asks the pod, so it
  // is right whatever this machine's clock says, and also while some logs are ahead of time.
  // After a recovery it is beyond the epochs that were given up, and waits until that is in reach.
  Reply<uint64_t> coming_epoch(uint32_t shard, Timeout timeout = {});
  // That of most cells, or of the log that is furthest ahead. A group that is over 64 ticks behind
  // that answers UNAVAILABLE.
  Reply<uint64_t> coming_epoch(Timeout timeout = {});
  // The time by the clocks that make epochs tick, which may not be this machine's. It costs no
  // call. Empty until a server has told it. One that is not ready tells its best guess.
  std::optional<WallTime> pod_time() const;
  // While the log of a group that it watches is ahead of that time: about how far it has settled.
  // Otherwise 0.
  uint64_t epoch_ahead(uint32_t group) const;
  // While a wrong clock makes the epochs of a group that it watches late: by how much. Otherwise 0.
  Duration lag_of(uint32_t group) const;
  const Options& options() const;

  Watch watch(v1::WatchRequest request, Watcher watcher);

 private:
  friend class Primaries;
  explicit Client(std::unique_ptr<Sessions> sessions);
  std::unique_ptr<Sessions> sessions_;
};

}  // namespace tenure::client
