#include "pod/leading/roll_call.h"

#include <algorithm>

namespace tenure::pod {

Instant RollCall::end_of(Epoch epoch) const {
  const Cadence& cadence = context_.cadence;
  const auto after_tick = [&](Duration wait) {
    return context_.clock.instant_of(context_.layout.tick_of(epoch) + wait);
  };
  const Duration length = context_.layout.shape().epoch;
  // A new leader may only just have begun to follow the pod.
  if (!context_.has_hub()) {
    return std::max(after_tick(length * 7 / 10),
                    opened_ + context_.tuning.timeout - cadence.rest());
  }
  // A hub can tell it all at once, though not promptly while half of the shards are moving.
  const Instant told = std::max(opened_ + context_.pulses(0.75),
                                std::min(opened_ + context_.pulses(3), after_tick(length / 2)));
  // A large pod needs longer for what follows the roll call, so it does not wait for stragglers.
  const Duration usual =
      reaction_time(context_.tuning) + context_.pulses(cadence.head_start() > 0ns ? 0 : 1);
  const Instant end = after_tick(std::min(usual, length * 7 / 10));
  return std::max(told, context_.tuning.is_packed ? std::min(end, packed_end_of(epoch)) : end);
}

// While many are dead, a packed machine has no time to wait. Some shards may then move an epoch
// later, which is better than missing one.
Instant RollCall::packed_end_of(Epoch epoch) const {
  const Duration dead_for = context_.death_toll.high_for();
  // Their return will make the living late.
  if (dead_for > context_.layout.shape().epoch * 3) return kLongAgo;
  const Instant tick = context_.clock.instant_of(context_.layout.tick_of(epoch));
  if (dead_for == 0ns || context_.now() - dead_for < tick) return kNever;
  // This roll call has found them, and moving their shards takes most of an epoch. That starts as
  // soon as the hub has passed on its last call.
  return std::max(tick + reaction_time(context_.tuning) - context_.cadence.head_start(),
                  context_.embargo.ends());
}

Epoch RollCall::sealable_epoch(Epoch settled) const {
  if (context_.now() < ready_at()) return Epoch(0);
  const Layout& layout = context_.layout;
  const Tuning& tuning = context_.tuning;
  WallTime until = context_.clock.time();
  if (layout.epoch_at(until) <= settled) return settled;

  // A process that died just before the tick must not be sealed in for a whole epoch more, so wait
  // until each has beaten at the tick or has timed out. But not so long as to miss the epoch.
  // Where epochs are shorter than beats, one beat has to do for several ticks.
  const Cadence& cadence = context_.cadence;
  const Duration slack = cadence.head_start() + cadence.lead() + cadence.leeway() +
                         std::max(cadence.period() - layout.shape().epoch, 0ns);
  const Epoch current = layout.epoch_at(until);
  WallTime called = context_.roster.roll_called_at() + slack;
  if (context_.embargo.holds()) called = std::min(called, layout.tick_of(current - 1));
  if (context_.now() >= end_of(current)) {
    called = until;
  } else if (context_.now() >= end_of(current - 1)) {
    called = std::max(called, layout.tick_of(current - 1));
  }
  until = std::min(until, called);
  if (settled != Epoch(0)) return layout.epoch_at(until);

  // Shards stay where they are first put, so give every server of a new pod time to start.
  const bool starting =
      until < layout.tick_of(Epoch(1)) + tuning.patience * 2 &&
      std::ranges::count(context_.roster.lives(), Life::kAlive) < layout.servers();
  return starting ? Epoch(0) : std::min(layout.epoch_at(until), Epoch(1));
}

Instant RollCall::next_chance(Epoch settled) const {
  if (context_.now() < ready_at()) return ready_at();
  const Layout& layout = context_.layout;
  const Epoch current = context_.current_epoch();
  const Instant call_ends = end_of(current);
  if (settled < current && context_.now() < call_ends) {
    return context_.embargo.holds() ? std::min(context_.embargo.ends(), call_ends) : call_ends;
  }
  return context_.clock.instant_of(layout.tick_of(std::max(settled, current) + 1));
}

}  // namespace tenure::pod
