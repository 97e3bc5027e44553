#pragma once

#include "ownership/failover.h"
#include "pod/core/eligibility.h"
#include "pod/core/messages.h"
#include "pod/leading/candidacy.h"
#include "pod/leading/failback.h"

namespace tenure::pod {

// Chooses one group's primaries, for one ballot: puts what this process knows of servers and
// candidates to the rules of src/ownership. It makes records, and its caller decides when.
class Assigner {
 public:
  using Proposals = std::vector<std::span<const ownership::Assignment>>;

  Assigner(const Context& context, const Membership& membership, Eligibility& eligibility,
           GroupId group, const ownership::Table& table, uint64_t& effort);

  // Whether the first epoch of a new pod should wait for more servers to start.
  bool awaits_servers() const;
  // Whether a seal should wait, because this process has only just started, or lacks a map.
  bool awaits_news() const;
  bool is_behind() const { return candidacy_.is_behind(); }
  ownership::MapVersion map_record() const { return candidacy_.map_record(); }
  ownership::Seal seal(Epoch epoch, Proposals proposals);
  // The newest epoch, up to the one that is due, that one seal may reach.
  Epoch next_seal(Epoch due) const;
  // The proposals that would win in a seal of that epoch.
  ownership::Early winners(Epoch epoch, Proposals proposals) const;
  // Has no moves if none is due. None goes beyond `furthest`.
  ownership::Failovers failovers(std::function<Proposals(Epoch)> proposals, Epoch furthest);
  // For a watch that begins. Empty unless it is at its server's own process, and the newest epoch
  // would give it tokens from before a restart.
  std::optional<Epoch> first_epoch_for(const WatchRequest& watch);
  Imbalance rebalance(bool confirmed) {
    return failback_.rebalance(eligibility_.view().lives, confirmed);
  }

  // The version of the pod map by which it made its last seal.
  uint64_t sealed_by_map() const { return sealed_by_map_; }

 private:
  // All that can give a shard the need for a failover, or the chance of one, but for a return.
  struct Circumstances {
    uint64_t eligibility_changes = 0;
    uint64_t map_version = 0;
    Epoch settled;
    friend bool operator==(Circumstances, Circumstances) = default;
  };

  bool is_time_to_look();
  ownership::SealInput input_for(Epoch epoch, Proposals proposals,
                                 std::span<const Life> lives) const;
  ownership::CandidatesOf candidates() const;

  const Context& context_;
  const Membership& membership_;
  Eligibility& eligibility_;
  const GroupId group_;
  const ownership::Table& table_;
  uint64_t& effort_;
  const Instant awaits_news_until_;
  const Candidacy candidacy_{context_.layout, group_, table_};
  Failback failback_{context_, group_, table_, candidates(), effort_};
  uint64_t sealed_by_map_ = 0;
  std::optional<Circumstances> checked_under_;
  uint64_t returns_checked_ = 0;
  Instant next_look_at_returns_ = kLongAgo;
};

}  // namespace tenure::pod
