#pragma once

#include "ownership/failover.h"
#include "pod/core/daemon_monitor.h"
#include "pod/leading/failback.h"

namespace tenure::pod {

// Chooses one group's primaries, for one ballot: puts what this process knows of servers and
// candidates to the rules of src/ownership. It makes records, and its caller decides when.
class Assigner {
 public:
  using Proposals = std::vector<std::span<const ownership::Assignment>>;

  Assigner(const Context& context, const Membership& membership, const DaemonMonitor& daemons,
           GroupId group, const ownership::Table& table, uint64_t& effort);

  // Whether the first epoch of a new pod should wait for more servers to start.
  bool awaits_servers() const;
  ownership::Seal seal(Epoch epoch, Proposals proposals);
  // The proposals that would win in a seal of that epoch.
  ownership::Early winners(Epoch epoch, Proposals proposals) const;
  // Has no moves if none is due. None goes beyond `furthest`.
  ownership::Failovers failovers(std::function<Proposals(Epoch)> proposals, Epoch furthest);
  Imbalance rebalance(bool confirmed) { return failback_.rebalance(lives(), confirmed); }

  // The version of the pod map by which it made its last seal.
  uint64_t sealed_by_map() const { return sealed_by_map_; }

 private:
  // All that can give a shard the need for a failover, or the chance of one.
  struct Circumstances {
    uint64_t membership_version = 0;
    uint64_t map_version = 0;
    Epoch settled;
    friend bool operator==(Circumstances, Circumstances) = default;
  };
  // By server, as primaries.
  struct Servers {
    std::vector<Life> lives;
    std::vector<uint32_t> incarnations;
  };

  std::vector<Life> lives() const;
  Servers look_at_servers();
  ownership::SealInput input_for(Epoch epoch, Proposals proposals,
                                 std::span<const Life> lives) const;
  ownership::CandidatesOf candidates() const;

  const Context& context_;
  const Membership& membership_;
  const DaemonMonitor& daemons_;
  const GroupId group_;
  const ownership::Table& table_;
  uint64_t& effort_;
  Failback failback_{context_, group_, table_, candidates(), effort_};
  uint64_t sealed_by_map_ = 0;
  std::optional<Circumstances> checked_under_;
};

}  // namespace tenure::pod
