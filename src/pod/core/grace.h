#pragma once

#include "pod/core/death_toll.h"

namespace tenure::pod {

// How much longer than usual a process waits for one that is silent, and why. On machines that are
// short of CPU, suspicion only makes more work. Grace can delay a failover, and never causes one.
//
//   Because                                  It waits
//   it keeps beating late itself             longer for everything: the clock is slowed down
//   it has just overslept                    until the others have had a core too
//   those it gave up on were only late       as much longer as Hindsight has learnt
//   many are dead, or have just come back    a head start longer for a speaker or a leader
//   the silent one is the hub                a third of a head start longer still
class Grace {
 public:
  class Hindsight;

  Grace(const Layout& layout, const Tuning& tuning, Clock& clock, const Cadence& cadence,
        const DeathToll& death_toll);

  // Of this process's own steps and beats, each with how late it is.
  void note_step(Duration late);
  void note_beat(Duration late);

  // Then it suspects nobody.
  bool has_just_overslept() const;
  // In a pod with a hub and rare beats: it keeps beating late, so it goes looking for nobody.
  bool is_starved() const { return clock_.is_slowed() && starves_early_; }

  // To be added to the usual waits: before anyone is called silent or dead, and before a speaker or
  // a leader is missed, or the hub.
  Duration for_anyone(const Hindsight& hindsight) const;
  Duration for_speaker(const Hindsight& hindsight) const;
  Duration for_hub(const Hindsight& hindsight) const;

 private:
  Clock& clock_;
  const Cadence& cadence_;
  const DeathToll& death_toll_;
  bool starves_early_;
  Instant overslept_at_ = kLongAgo;
  Duration lateness_{};  // Of its recent beats.
};

// What has been learnt from those who were late and yet alive. Boards and summaries are late for
// different reasons, so whoever watches either keeps its own.
class Grace::Hindsight {
 public:
  Hindsight(const Tuning& tuning, const Cadence& cadence) : tuning_(tuning), cadence_(cadence) {}

  // A speaker's summary came this late, to the hub or to another process.
  void note_late_summary(Duration late, bool at_hub);
  // A speaker was given up on, and was soon back.
  void note_false_alarm();
  void fade() { extra_ -= extra_ / 16; }

 private:
  friend class Grace;

  const Tuning& tuning_;
  const Cadence& cadence_;
  Duration extra_{};
};

}  // namespace tenure::pod
