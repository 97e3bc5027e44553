#pragma once

#include <map>

#include "pod/calls.h"
#include "pod/core/clock.h"
#include "pod/layout.h"

namespace tenure::pod {

// Decides what work a process takes on, so that its seals stay on time (journal/admission.md).
//
// As a leader it has a quota of proposals for each epoch, and one of reads. They are in
// weight, which is roughly entries. They grow while its seals and beats are early, and shrink when
// those are late.
//
// Work that no write waits for gives way to a fault: sets that grow, checkpoints and old epochs.
// It stops at the first suspicion, so that it has drained when the verdict comes.
class Admission {
 public:
  Admission(const Layout& layout, const Tuning& tuning, const Clock& clock);

  // For how long the process has left calls or messages waiting after every step.
  void note_queue_delay(Duration length) { queue_delay_ = length; }
  // A seal that is due, or an answer to one of its proposers, is not out yet or only just.
  void note_unfinished_epoch();
  void note_beat(Duration late);
  // Whether the process is at work in other cells than its own. It may then carry the whole pod.
  void note_rescuing(bool is_rescuing) { is_rescuing_ = is_rescuing; }
  bool is_rescuing() const { return is_rescuing_; }

  // These yield zero for "go ahead", and otherwise how long the caller should stay away.
  Duration admit_call() const;
  Duration admit_proposals(Epoch epoch, size_t weight);
  Duration admit_at_once(size_t weight);
  Duration admit_reads(size_t weight);
  // Whether a modest caller's request may go ahead, though one of those has said no.
  bool admit_modest(Modesty modesty, size_t weight);
  // Whether to take on so many changes that only add copies. Few are in hand at a time, since a
  // seal or a failover may have to wait behind all of them. While seals are late, few are taken in
  // an epoch. Those that are taken must be answered.
  bool admit_growths(GroupId group, size_t sets);
  void note_growths_answered(GroupId group, size_t sets);
  // Whether this is the part of the epoch in which heavy work is unlikely to be in a seal's way.
  bool has_slack() const;

  // Whether the thread itself is what the process lacks: a fault has it, or its beats run late.
  bool is_short_of_time() const;

  // A group is deciding while it replays its log, or has a seal or a failover in flight. The groups
  // share one thread, so long listings and checkpoints wait until none is.
  void note_deciding(GroupId group);
  void note_decided(GroupId group) { deciding_.erase(group); }
  void note_rush();
  // One that has been at it for a timeout is waiting for its memories, and not for the thread.
  bool is_any_deciding() const;
  // When any of that work was last begun.
  Instant rushed_at() const { return rushed_at_; }
  // Reads take a third of the thread of a process that carries a whole pod, so they wait too.
  bool holds_reads() const;

  void note_suspicion() { prolong_fault(); }
  void note_death();
  // For a timeout after a suspicion, and after a death until this process has neither decided nor
  // listed anything for as long. A timeout counts as 125 ms at most. That lasts no longer than a
  // call's patience, and takes at most half of the time while faults keep coming.
  bool is_in_fault() const { return clock_.now() < fault_ends_; }

 private:
  struct Quota {
    size_t least;
    size_t first;
    size_t current = first;  // Of the last epoch to have ticked.
    std::map<Epoch, size_t> used;

    size_t used_in(Epoch epoch) const;
  };

  struct Growths {
    size_t sets = 0;
    Instant last_taken;
  };

  void prolong_fault();
  Duration admit(Quota& quota, Epoch epoch, size_t weight);
  void follow_clock();
  Duration since_tick() const;
  Duration goal() const;
  size_t next(const Quota& quota) const;

  const Layout& layout_;
  const Tuning& tuning_;
  const Clock& clock_;
  Quota proposals_;
  Quota reads_;
  std::map<Modesty, size_t> modest_used_;  // Since the last tick.
  Duration queue_delay_{};
  bool is_rescuing_ = false;
  // The last epoch to have ticked, and the worst lateness since.
  Epoch current_;
  Duration seals_late_{};
  Duration beats_late_{};
  Duration seals_were_late_{};  // These two are of the epoch before.
  Duration beats_were_late_{};
  std::map<GroupId, Instant> deciding_;
  Instant rushed_at_ = kLongAgo;
  std::map<GroupId, Growths> growths_;  // Taken, and not yet answered.
  size_t growths_since_tick_ = 0;
  Instant fault_ends_ = kLongAgo;
  bool has_fault_a_death_ = false;
  // By then, other work will have had as much time as faults have taken from it.
  Instant faults_repaid_at_ = kLongAgo;
};

}  // namespace tenure::pod
