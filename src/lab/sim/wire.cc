#include "lab/sim/wire.h"

#include <algorithm>

namespace tenure::sim {
namespace {

bool is_memory(Traffic traffic) {
  return traffic == Traffic::kRequest || traffic == Traffic::kReply;
}

}  // namespace

bool Wire::severed(Traffic traffic, ServerId from, ServerId to) const {
  return std::any_of(cuts_.begin(), cuts_.end(), [&](const Cut& cut) {
    const auto picked = [&](ServerId id) {
      return id.value < cut.picked.size() && cut.picked[id.value];
    };
    return (is_memory(traffic) ? cut.memory : cut.messages) && picked(from) != picked(to) &&
           (picked(from) || !cut.one_way);
  });
}

Wire::Fate Wire::decide(Traffic traffic, ServerId from, ServerId to) {
  const Weather& weather = stage_.plan.weather;
  Dice& dice = stage_.dice;
  const uint64_t link = uint64_t{from.value} << 32 | to.value << 2 | static_cast<int>(traffic);
  stage_.absorb(link);
  if (severed(traffic, from, to)) return {};
  if (stormy_ && dice.chance(weather.loss)) {
    stage_.count("weather: lost");
    return {};
  }

  const Duration usual = is_memory(traffic) ? weather.memory_delay : weather.message_delay;
  Instant arrives = stage_.now() + dice.between(usual / 2, usual) + lateness_[from.value];
  const auto straggle = [&] { return dice.across(usual, 3 * stage_.plan.tuning.timeout); };
  bool in_order = traffic != Traffic::kSignal;
  if (stormy_ && dice.chance(weather.stragglers)) {
    stage_.count(weather.overtaking ? "weather: reordered" : "weather: late");
    arrives += straggle();
    in_order &= !weather.overtaking;
  }
  if (in_order) {
    Instant& last = last_arrival_[link];
    last = arrives = std::max(arrives, last);
  }

  if (!stormy_ || !dice.chance(weather.repeats)) return {arrives};
  stage_.count("weather: repeated");
  return {arrives, arrives + straggle()};
}

}  // namespace tenure::sim
