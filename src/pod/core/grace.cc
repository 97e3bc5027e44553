#include "pod/core/grace.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// The shards of the dead, and then their return, are work that makes the living late.
constexpr Duration kReturnLasts = 3s;
// One late speaker among many says little about the rest.
constexpr int kLateSpeakersToBelieve = 8;

}  // namespace

Grace::Grace(const Layout& layout, const Tuning& tuning, Clock& clock, const Cadence& cadence,
             const DeathToll& death_toll)
    : clock_(clock),
      cadence_(cadence),
      death_toll_(death_toll),
      starves_early_(needs_hub(layout.cells(), tuning) && cadence.beats_are_rare()) {}

// The whole machine may have overslept, and where beats are rare the others then seem silent.
void Grace::note_step(Duration late) {
  if (!cadence_.beats_are_rare() || late <= cadence_.pulse() * 3 / 2) return;
  // Not twice in a row, or one that is always late would never suspect anyone.
  if (clock_.now() > overslept_at_ + cadence_.period() * 2) overslept_at_ = clock_.now();
}

bool Grace::has_just_overslept() const {
  return clock_.now() < overslept_at_ + cadence_.pulse() * 3;
}

void Grace::note_beat(Duration late) {
  // A hub is starved, and speakers are given up on, long before rare beats are a quarter late.
  const Duration harmless =
      starves_early_ ? cadence_.stagger() + cadence_.pulse() / 3 : cadence_.period() / 4;
  const Duration unit = starves_early_ ? cadence_.pulse() * 2 : cadence_.period();
  const auto beyond_harmless = [&] { return std::max(lateness_ - harmless, 0ns); };
  // One long pause counts for little, but lateness that lasts adds up fast.
  const Duration most = unit + (starves_early_ ? beyond_harmless() : lateness_) * 4;
  lateness_ += (std::clamp(late, 0ns, most) - lateness_) / 8;
  clock_.slow_down(1 + beyond_harmless() / (unit * 1.0) * 4);
}

Duration Grace::for_anyone(const Hindsight& hindsight) const { return hindsight.extra_; }

// A pod with a head start has that long to spare.
Duration Grace::for_speaker(const Hindsight& hindsight) const {
  const bool is_shaken = death_toll_.was_high_within(kReturnLasts);
  return std::max(for_anyone(hindsight), is_shaken ? cadence_.head_start() : 0ns);
}

// A hub's summary comes a pulse later when a beat is missing, and everyone would suspect it at
// once.
Duration Grace::for_hub(const Hindsight& hindsight) const {
  return for_speaker(hindsight) + cadence_.head_start() / 3;
}

void Grace::Hindsight::note_late_summary(Duration late, bool at_hub) {
  if (late <= extra_ || late > tuning_.timeout) return;
  extra_ += (std::min(late, cadence_.pulse() * 4) - extra_) / (at_hub ? kLateSpeakersToBelieve : 1);
}

// All that is known is that the wait was too short.
void Grace::Hindsight::note_false_alarm() {
  extra_ = std::min(extra_ * 2 + cadence_.pulse() / 4, tuning_.timeout * 2);
}

}  // namespace tenure::pod
