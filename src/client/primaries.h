#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/client.h"
#include "client/owner.h"

namespace tenure::client {

class OwnerTable;
struct Life;

struct TableOptions {
  // Set: only the shards that this server holds.
  std::optional<int32_t> primary;
  // False: a failover shows only once its epoch has settled.
  bool early = true;
  // Runs on the client's thread when a shard's tenure begins, and so for every shard at first.
  // Empty: `primary` has lost the shard. It may drop the table, and is then not called again.
  std::function<void(uint32_t shard, std::optional<Owner>)> on_tenure;
  // For the program that acts as `primary`. No other such table ever has the same token for a
  // shard: this one fills only at a later tick, and ends the last with INVALID_ARGUMENT. The client
  // must have a write token and only that server's process, without Options::learn_servers.
  // Off, since an onlooker would end the real primary's tenures, and since it waits up to 400 ms
  // for its first token. Turn it on in whatever writes under those tokens. The gain is safety, and
  // has no figure (journal/runs.md).
  bool exclusive = false;
};

// A local table of every shard's primary, which a watch keeps up to date. Any thread may ask it.
// It carries on by itself after epochs that were lost.
//
// It can lag, so an answer is not a lease. A primary sends its token with each write on the data
// path, and the receiver refuses one below the highest that it has seen.
class Primaries {
 public:
  using Owner = client::Owner;

  // Waits for a server, but not for the table to fill. It must not outlive the client.
  static Reply<std::unique_ptr<Primaries>> follow(Client& client, TableOptions options = {},
                                                  Timeout timeout = {});
  ~Primaries();

  // Fails with NOT_FOUND for a shard that the pod does not have, or that is not `primary`'s. Any
  // other error says why the table is not current for it: see Options::stale_after.
  Reply<Owner> owner(uint32_t shard) const;
  // However old. For a data path that fences, and would go on while the pod cannot be reached.
  std::optional<Owner> last_known(uint32_t shard) const;
  // Waits until the table has this settled epoch, or a later one, for every shard. Fails with
  // DEADLINE_EXCEEDED, or with whatever has ended the watch.
  Reply<void> wait_for(uint64_t epoch, Duration timeout) const;

 private:
  struct Listener;

  Primaries(Client& client, const v1::PingResponse& pod, TableOptions options);
  template <typename Message>
  void apply(const Message& message);
  grpc::Status currency(uint32_t group) const;

  const Client& client_;
  const v1::PingResponse pod_;
  std::shared_ptr<Listener> on_tenure_;
  std::shared_ptr<const Life> life_;

  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::unique_ptr<OwnerTable> owner_table_;
  std::vector<Instant> heard_at_;  // By group.
  grpc::Status stalled_;
  grpc::Status ended_;
  Watch watch_;  // Last, so that it stops first.
};

}  // namespace tenure::client
