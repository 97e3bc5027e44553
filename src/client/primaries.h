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
class Session;
struct Life;

struct TableOptions {
  // Set: this program acts as that server, and the table has the shards that it holds. Making the
  // table begins a new run, and ends the last. It needs a write token, and fills at a later tick.
  std::optional<int32_t> primary;
  // False: a failover shows only once its epoch has settled.
  bool early = true;
  // Runs on the client's thread when a shard's tenure begins, and so for every shard at first.
  // Empty: `primary` has lost the shard. It may drop the table, and is then not called again.
  std::function<void(uint32_t shard, std::optional<Owner>)> on_tenure;
  // False: only look on at `primary`'s shards. That ends no run, and gives no token.
  bool exclusive = true;
};

// A local table of every shard's primary, which a watch keeps up to date. Any thread may ask it.
// It carries on by itself after epochs that were lost.
//
// Only a run's table gives tokens. It can lag, so a token is not a lease: a primary sends it with
// each write on the data path, and the receiver refuses one below the highest that it has seen.
// Once a newer run has begun, the table loses every shard and ends with INVALID_ARGUMENT.
class Primaries {
 public:
  using Owner = client::Owner;

  // Waits for a server, but not for the table to fill. It must not outlive the client.
  // A run's table uses that server's own process alone, at the address that the pod gives. Without
  // Options::learn_servers that is the only one listed, or else Options::servers[primary].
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

  Primaries(Session& session, const v1::PingResponse& pod, TableOptions options,
            std::shared_ptr<const Life> life);
  template <typename Message>
  void apply(const Message& message);
  void end(grpc::Status why);
  void tell(const std::vector<uint32_t>& shards);
  std::optional<Owner> look_up(uint32_t shard) const;
  grpc::Status currency(uint32_t group) const;

  const Session& session_;
  const v1::PingResponse pod_;
  std::shared_ptr<Listener> on_tenure_;
  const std::shared_ptr<const Life> life_;  // Null in an onlooker's table.

  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::unique_ptr<OwnerTable> owner_table_;
  std::vector<Instant> heard_at_;  // By group.
  grpc::Status stalled_;
  grpc::Status ended_;
  Watch watch_;  // Last, so that it stops first.
};

}  // namespace tenure::client
