// The one rule for leading: a process campaigns for a group once that has been overdue for the time
// of its rank. Everyone on a board sees much the same and ranks alike, so one contender rises.
// Rescue carries the ranks on round the ring, for those who have no place on the board.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "consensus/record.h"
#include "pod/core/pace.h"
#include "pod/pod_map.h"

namespace tenure::pod {

// A process that is present on a cell's board. Those known to be gone have no rank.
struct Contender {
  ServerId process;
  uint32_t run = 0;
  bool is_blind = false;  // It reaches no majority of the cell's memories.
  bool is_outsider = false;
  Standing standing{};
  uint32_t claims = 0;  // On how many of the cell's groups.
  uint32_t order = 0;   // Its fixed place among the cell's members.

  // Of the group in question.
  std::optional<consensus::Ballot> claim;
  bool is_unproven = false;  // Under that claim it has yet to decide what was due.
  bool is_stalled = false;   // It has tried to decide something for `Pace::stall`, in vain.
};

// Those who reach the memories come first, then members before outsiders, the serving before the
// drained and the leaving, whoever leads more groups, and the rest in their fixed order.
void sort_by_rank(std::span<Contender> contenders);

// The one with the highest claim, or null.
const Contender* holder_of(std::span<const Contender> contenders);

// When one process is to campaign for one group.
//
// The group is overdue while it has no holder, or its holder is stalled or ranks below this
// process. Whatever made a leader late may do the same to the next, and takeovers then only add to
// the load. So each one that the former leader outlives doubles a margin, which every rank waits as
// well.
//
// The ranks count from the group's last decision: each holder that has come and gone without one
// moves all of them up by a place, and the first to the end. So processes that die or stall after
// each takeover keep nobody out, however long their claims last.
class Turn {
 public:
  Turn(const Pace& pace, ServerId self, Instant now) : pace_(&pace), self_(self), began_(now) {}

  // After each look at the board. `ranked` includes this process. `sync_time`: what the group's
  // majority may need for one sync. `has_waited`: for its rank, before it came to the board.
  void see(std::span<const Contender> ranked, Duration sync_time, bool has_waited, Instant now);
  // Before each look. No margin waits for a holder that is found dead, since its shards and its
  // seals would wait too. Nor was its replacement needless, even if it comes back.
  void note_deaths(absl::FunctionRef<bool(ServerId)> is_dead, Instant now);
  // This process cannot tell who is there, so the wait begins again when it can.
  void lose_sight();
  void note_settled(Epoch epoch, Instant now) {
    if (std::exchange(settled_, epoch) != epoch) settled_at_ = now;
  }
  // When this process last heard of a new seal, or began to listen.
  Instant settled_at() const { return settled_at_; }

  // Never, unless the group is overdue.
  Instant comes_at() const { return comes_at_; }
  // The longest that a takeover from a live holder may be expected to take, and be worth it. It
  // grows while the group stays overdue, and is less for each rank, so that they stay apart.
  Duration worth(Instant now) const;

 private:
  enum class State { kInOrder, kVacant, kStalled, kOutranked };
  struct Run {
    ServerId process;
    uint32_t run;
    friend bool operator==(const Run&, const Run&) = default;
  };

  static Run run_of(const Contender& any) { return {any.process, any.run}; }
  void note_holder(std::span<const Contender> ranked, const Contender& holder, Instant now);

  const Pace* pace_;
  ServerId self_;
  Instant began_;
  Epoch settled_;
  Instant settled_at_ = began_;
  State state_ = State::kInOrder;
  Instant since_ = kLongAgo;  // When the state or the holder last changed.
  int rank_ = 0;
  Instant comes_at_ = kNever;

  std::optional<Run> holder_;  // The last that was seen.
  int unproven_holders_ = 0;   // Since the last decision, and including that one.
  bool holder_ranked_first_ = false;
  Instant holder_found_dead_at_ = kNever;
  std::optional<Run> former_;  // Until it is known whether its replacement was needless.
  Instant replaced_at_ = kLongAgo;
  Duration margin_{};
};

}  // namespace tenure::pod
