#pragma once

#include <optional>

#include "pod/core/pace.h"
#include "pod/health.h"

namespace tenure::pod {

// The rules by which one process judges the processes of one cell. Monitor gathers the evidence,
// and it or Rescue may hold a verdict back across a cut.
//
// Silence proves something only to one who would have heard. So it is counted up to the last read
// of the cell's board, and not up to now, and a process that has lost sight of the board says
// nothing against anyone. The exception is a cell whose memories are gone too, which would
// otherwise keep its shards for ever. Either way the accused must also have ignored a probe, so a
// death takes silence on two separate paths. Or it takes no silence at all: a kernel's word will
// do. Where every answer is late, so is every sign of life, and a verdict takes `Pace::hung`.
class FailureDetector {
 public:
  enum class Sight {
    kBlind,  // It reaches too few of the cell's memories, and the fault may be its own.
    kDark,   // They do not answer, though others do, and promptly.
    kLate,   // They have long been answering, but later than the timeout.
    kClear,
  };

  struct Evidence {
    Instant heard;  // Its last sign of life, from anywhere.
    bool ignores_probes = false;
    bool has_exited = false;
  };

  // A process that has just started has been blind for ever. A rescuer has not: it is here because
  // it has watched the cell fall silent.
  FailureDetector(const Pace& pace, Instant now, Instant blind_since);

  // `read_at`: when the last read of the board that was answered had been posted.
  void see(Sight sight, Instant read_at, Instant now);

  // It has seen only a part of the board, and is about to see more.
  void note_wider_sight(Instant now) { warm_up(pace_.timeout, now); }
  // This process has been kept from running. If that was its whole machine, so have the others.
  void note_pause(Duration length, Instant now);
  // Some process that was suspected, or found dead, had only stalled. While that keeps happening,
  // verdicts take longer, as with Lifeguard's local health. One alone changes nothing.
  void note_false_alarm(Instant now);
  // A restart is work for everyone, and so a warning of stalls. Sixteen count as a false alarm.
  void note_restart(Instant now);

  bool can_judge() const { return sight_ != Sight::kBlind; }
  Health judge(const Evidence& evidence) const;
  // Every beat before this moment has been seen, as far as any can be. Empty if it is too soon.
  std::optional<Instant> as_of() const;
  // When a read could first change a judgement of one who was heard then, and stays silent.
  Instant next_read(Instant heard) const;

 private:
  // Whatever blinded it may have kept the others from the board too, so they get as long again.
  void warm_up(Duration blind_for, Instant now);
  // After a pause the others get time to wake too. But however many pauses follow each other, they
  // excuse no more than one timeout of silence, or a process that keeps stalling would never act.
  Instant counted_until(Instant seen_until, Duration time_to_wake) const;
  void count_false_alarms(double more, Instant now);
  double false_alarms(Instant now) const;

  const Pace pace_;
  const Instant began_;
  Sight sight_ = Sight::kBlind;
  Instant since_;  // When the sight became what it is.
  Instant may_suspect_at_ = kNever;
  Instant may_condemn_at_ = kNever;
  Instant read_at_ = kLongAgo;
  Instant woke_at_ = kLongAgo;
  Instant read_before_pauses_ = kLongAgo;
  Instant now_;
  Instant false_alarm_at_ = kLongAgo;
  Instant counted_at_ = kLongAgo;
  double false_alarms_ = 0;           // As of then. The count fades.
  Duration timeout_ = pace_.timeout;  // Stretched by them, as of now_.
};

}  // namespace tenure::pod
