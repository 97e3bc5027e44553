// Who should lead. Everyone on a board sees much the same and ranks alike, so one contender rises.
#pragma once

#include <optional>
#include <span>

#include "pod/core/roster.h"

namespace tenure::pod {

struct Contender {
  ServerId process;
  bool fit = false;
  bool outsider = false;
  std::optional<Ballot> claim;
  uint32_t order = 0;  // Its fixed place in the line.
  bool awake = true;
  Standing standing{};
};

// The one with the highest claim, or null.
const Contender* holder_of(std::span<const Contender> contenders);

// How many rank above this one. The fit come before the unfit, members of the cell before
// outsiders, the serving before the drained and the leaving, the holder before the rest, the awake
// before the resting, and those in their fixed order.
size_t place_in_line(std::span<const Contender> contenders, const Contender& contender);

}  // namespace tenure::pod
