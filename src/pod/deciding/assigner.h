#pragma once

#include "ownership/seal.h"
#include "pod/core/eligibility.h"
#include "pod/core/messages.h"
#include "pod/deciding/failback.h"
#include "pod/deciding/hand_overs.h"

namespace tenure::pod {

// Chooses one group's primaries, for one ballot: puts the group's table, and what this process
// knows of who lives, to the rules of src/ownership. It makes records, and its caller decides when.
class Assigner {
 public:
  using Proposals = ownership::Proposals;

  Assigner(const Context& context, const Membership& membership, Eligibility& eligibility,
           GroupId group, const ownership::Table& table, uint64_t& effort);

  // Whether the first epoch of a new pod should wait for more servers to start.
  bool awaits_servers() const;
  // Whether a seal should wait, because this process has only just started, or has yet to hear
  // of servers that the log names.
  bool awaits_news() const;
  ownership::Seal seal(Epoch epoch, Proposals proposals);
  // The newest epoch, up to the one that is due, that one seal may reach.
  Epoch next_seal(Epoch due) const;
  // The proposals that would win in a seal of that epoch.
  ownership::Early winners(Epoch epoch, Proposals proposals);
  // Empty if none is due. It decides nothing beyond `furthest`.
  std::optional<ownership::View> failover(const std::function<Proposals(Epoch)>& proposals,
                                          Epoch furthest);
  // Empty if none of the shards that have been released can move now.
  std::optional<ownership::HandOver> hand_over(std::span<const HandOverRequest* const> released,
                                               Proposals proposals, Epoch furthest);
  HandOvers& hand_overs() { return hand_overs_; }
  // For a watch that begins. Empty unless it is at its server's own process, and the newest epoch
  // would give it tokens from before a restart.
  std::optional<Epoch> first_epoch_for(const WatchRequest& watch);
  // The servers that an announced restart keeps shards for, and that have yet to be given them
  // anew.
  std::vector<ServerId> awaited_in_restart() const;
  Imbalance rebalance(const RebalanceRequest& request);

  ownership::Servers servers() const;
  // The version of the pod map by which it made its last seal that held up no drain.
  uint64_t sealed_by_map() const { return sealed_by_map_; }
  // The next failover() looks for shards to move, though the servers' lives are as they were.
  void look_again() { checked_under_ = {}; }

 private:
  // All that can give a shard the need for a failover, or the chance of one, but for a return.
  struct Circumstances {
    uint64_t eligibility_changes = 0;
    uint64_t roster_version = 0;
    Epoch settled;
    friend bool operator==(Circumstances, Circumstances) = default;
  };

  bool is_time_to_look();
  // Empty unless some server has just died, and some live server's daemon keeps its sets.
  std::optional<ownership::Excusal> excusal_for(const ownership::Servers& servers) const;
  bool leaves_orphans_to_seal(const ownership::Servers& servers) const;
  std::vector<Life> lives() const;
  bool is_in_restart() const;

  const Context& context_;
  const Membership& membership_;
  Eligibility& eligibility_;
  const GroupId group_;
  const ownership::Table& table_;
  uint64_t& effort_;
  const Instant awaits_news_until_;
  Failback failback_{context_, group_, table_, effort_};
  uint64_t moves_home_sealed_ = 0;  // Counted though a client's proposal has won over them.
  HandOvers hand_overs_{context_, membership_, group_, table_};
  uint64_t sealed_by_map_ = 0;
  std::optional<Circumstances> checked_under_;
  uint64_t returns_checked_ = 0;
  uint64_t returns_at_seal_ = eligibility_.view().returns;             // Or when this leader began.
  std::optional<std::pair<uint64_t, uint64_t>> excusal_sought_under_;  // Changes and returns.
  Instant next_look_at_returns_ = kLongAgo;
};

}  // namespace tenure::pod
