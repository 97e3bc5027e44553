#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/client.h"
#include "client/folding.h"
#include "client/owner.h"

namespace tenure::client {

class Crew;
class Session;
struct Life;
struct Run;

struct TableOptions {
  // Set: this program acts as that server, and the table has the shards that it holds. Making the
  // table begins a new run, and ends the last. It needs a write token, and fills at a later tick.
  std::optional<int32_t> primary;
  // False: a failover shows only once its epoch has settled.
  bool early = true;
  // Runs on the client's thread when a shard's tenure begins, and so for every shard at first.
  // A table of all shards leaves out a tenure that is over by the time that it hears of it, and
  // tells of a deletion by an Owner whose `primary` is -1 and whose `since` is 0.
  // Empty: `primary` has lost the shard. It may drop the table, and is then not called again.
  std::function<void(uint32_t shard, std::optional<Owner>)> on_tenure;
  // False: only look on at `primary`'s shards. That ends no run, and gives no token.
  bool exclusive = true;
  // Runs on the client's thread once the table has taken in an epoch or a failover of a group. In a
  // mass failover that is a few dozen calls, where `on_tenure` has millions. It may drop the table.
  std::function<void(uint32_t group)> on_news;
};

// A local table of every shard's primary, which a watch keeps up to date. Any thread may ask it.
// It carries on by itself after epochs that were lost. A table of all shards is sent the records
// of the pod's logs, and works their moves out by itself. A large one keeps up to seven more
// threads for that.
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
  // How far one group has come.
  struct AsOf {
    uint64_t settled = 0;  // 0: it has not filled yet.
    Instant changed_at;    // Look-ups have given the same answers since then.
  };
  uint32_t groups() const { return pod_.groups(); }
  // Visits what last_known() gives for each shard of a group, all as of one moment and in no order.
  // The group's news and look-ups wait meanwhile, so `visit` must be quick and not use the table.
  AsOf for_each_in(uint32_t group, const VisitOwner& visit) const;
  // Waits until the table has this settled epoch, or a later one, for every shard. Fails with
  // DEADLINE_EXCEEDED, or with whatever has ended the watch.
  Reply<void> wait_for(uint64_t epoch, Duration timeout) const;

 private:
  struct Group;
  struct Listener;

  Primaries(Session& session, const v1::PingResponse& pod, TableOptions options,
            std::shared_ptr<const Life> life, std::unique_ptr<const Run> run);
  template <typename Message>
  void apply(const Message& message);
  Folding folding();
  bool begin_folding(Group& group, const v1::Draw& draw) const;
  std::vector<Folding::Folded> fold(const v1::Draw& draw, std::span<const Bytes> batch);
  void note_stall(grpc::Status why);
  void restart();
  void end(grpc::Status why);
  // False if a callback has destroyed the table.
  bool announce(uint32_t group);
  void tell(const std::vector<uint32_t>& shards);
  Owner with_token(Owner owner) const;
  bool is_current(const Group& group) const;
  grpc::Status why_not_current(uint32_t group, uint64_t settled) const;

  const Session& session_;
  const v1::PingResponse pod_;
  std::shared_ptr<Listener> listener_;
  const std::shared_ptr<const Life> life_;  // Null in an onlooker's table.
  std::unique_ptr<const Run> untaken_run_;  // Until the first news shows that the pod has taken it.

  std::vector<std::unique_ptr<Group>> groups_;
  std::atomic<bool> has_ended_ = false;

  mutable std::mutex mutex_;  // It is taken before any group's.
  mutable std::condition_variable changed_;
  grpc::Status stalled_;
  grpc::Status ended_;
  std::unique_ptr<Crew> crew_;
  Watch watch_;  // Last, so that it stops first.
};

}  // namespace tenure::client
