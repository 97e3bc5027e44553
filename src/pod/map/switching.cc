#include "pod/map/switching.h"

namespace tenure::pod {
namespace {

// The map needs this long to reach every process, and the notices.
Duration notice_of_switch(const Tuning& tuning) { return tuning.patience; }

// A seal has been decided and told by then, and most of the epoch is left for the takeovers.
Duration time_for_seal(const Context& context) {
  return std::min(context.layout.shape().epoch / 8, context.tuning.timeout);
}

}  // namespace

Switch switch_to(uint16_t protocol, uint32_t format, const Context& context) {
  const Generation own = context.tuning.generation;
  if (protocol == context.protocol()) return {own};
  const Duration notice = notice_of_switch(context.tuning);
  const WallTime earliest = context.clock.time() + notice;
  const WallTime tick = context.layout.tick_of(context.layout.epoch_at(earliest) + 1);
  const bool is_far_from_tick = tick - earliest > notice;
  return {generation_after(own, protocol, format),
          is_far_from_tick ? earliest : tick + time_for_seal(context)};
}

Result<> check_may_switch(const PodMap& map) {
  if (!map.is_in_flux() && map.swaps.empty()) return {};
  return fail(
      "servers are being added, removed or replaced, or groups are moving. `tenure server list` "
      "shows which. Let that finish first");
}

Result<> begin_switch(PodMap& map, const Restart& restart) {
  if (restart.switches->generation <= map.last_switch.generation) return {};
  if (auto allowed = check_may_switch(map); !allowed) return allowed;
  // A leader that knew of neither map would take the first processes that leave for dead.
  if (map.restart_left_at(restart.at) == 0ns)
    return fail("no restart has been announced, or its time is over. Run `tenure upgrade`");
  map.last_switch = *restart.switches;
  // Its length counts from the switch.
  map.restart = {restart.at, restart.length + std::max(map.last_switch.at - restart.at, 0ns)};
  return {};
}

Instant SwitchWatch::advance() {
  const PodMap& map = context_.layout.map();
  if (leaves_at_ == kNever && is_superseded_by(map, context_)) {
    // A wrong clock may have dated it.
    const Duration longest = notice_of_switch(context_.tuning) * 2 + time_for_seal(context_);
    leaves_at_ = std::min(context_.clock.instant_of(map.last_switch.at), context_.now() + longest);
  }
  const Generation seen = memories_.newest_generation();
  if (seen <= context_.tuning.generation && context_.now() < leaves_at_) return leaves_at_;
  if (!std::exchange(has_told_, true))
    observer_.on_superseded(std::max(seen, map.last_switch.generation));
  return kNever;
}

}  // namespace tenure::pod
