// Who should lead. Everyone on a board sees much the same and ranks alike, so one contender rises.
#pragma once

#include <optional>
#include <span>

#include "pod/core/routes.h"

namespace tenure::pod {

struct Contender {
  ServerId process;
  Fitness fitness{};
  bool outsider = false;
  std::optional<Ballot> claim;
  uint32_t order = 0;  // Its fixed place in the succession order.
  Standing standing{};
  uint32_t incarnation = 0;
};

// The one with the highest claim, or null.
const Contender* holder_of(std::span<const Contender> contenders);

// How many rank above this one. The fitter come first, then members of the cell before outsiders,
// the serving before the drained and the leaving, the holder before the rest, and those in their
// fixed order.
size_t succession_rank(std::span<const Contender> contenders, const Contender& contender);

}  // namespace tenure::pod
