#pragma once

#include "pod/core/messages.h"
#include "pod/deciding/ticks.h"

namespace tenure::pod {

// Judges clients' proposals for one group's leader. REFUSED promises that a value never wins, and
// callers repeat their calls, so another try of it may be anywhere on its way. It is therefore said
// only if the log holds the refusal, and then to every try, for ever.
class Referee {
 public:
  // Of those that await their epochs, and of those in one seal. Both go into checkpoints.
  static constexpr size_t kMostRefusals = 1 << 16;

  Referee(const Layout& layout, const ownership::Table& table, const Ticks& ticks)
      : layout_(layout), table_(table), ticks_(ticks) {}

  bool is_too_far(Epoch epoch) const;
  // Whether the process that took the call knows of a map that the log has yet to follow.
  bool awaits_roster(const ProposeRequest& request) const;
  // Of an instance that is undecided.
  bool may_decide_at_once(const ProposeRequest& request, uint32_t entry) const;
  // The runs of its proposals that a seal or a failover may consider.
  std::vector<std::span<const ownership::Assignment>> admitted(const ProposeRequest& request) const;

  // Empty unless every entry is to be refused without waiting for the tick. Then it yields those
  // for which the log must say so first.
  std::optional<std::vector<ownership::Assignment>> refusals_in(
      const ProposeRequest& request) const;
  // Whether so many more may go into the log.
  bool has_room_for_refusals(size_t count) const;
  // Those that the next record refuses, if it is the seal of their epoch.
  std::vector<ownership::Assignment> refusals_at_seal(const ProposeRequest& request) const;

 private:
  // Whether it would end its shard's wait after a loss of which its maker does not know. It is only
  // passed over: the wait may have ended when another try comes.
  bool overlooks_loss(const ProposeRequest& request, uint32_t entry) const;
  // Whether it may be meant for another shard than the one that has its number. It is passed over.
  bool may_mistake_shard(const ProposeRequest& request, uint32_t entry) const;
  bool is_passed_over(const ProposeRequest& request, uint32_t entry) const {
    return overlooks_loss(request, entry) || may_mistake_shard(request, entry);
  }
  // Whether its server is not a candidate.
  bool is_outsider(const ProposeRequest& request, ownership::Assignment proposal) const;

  const Layout& layout_;
  const ownership::Table& table_;
  const Ticks& ticks_;
};

// Before format 4 a seal listed no refusals, and a loser was refused if its server was no
// candidate. That rule still holds in a segment which such a release has begun.
bool may_lack_refusals(const Layout& layout, const ownership::Table& table);
inline bool is_older_than_refusals(const Layout& layout) {
  return layout.shape().ancestors_format < 4;
}
// The entries of an answer that are refused, rising. The table is the one that gave the answer.
std::vector<uint32_t> refused_in(const Layout& layout, const ownership::Table& table,
                                 const ProposeRequest& request, const Values& answer);

}  // namespace tenure::pod
