#include "pod/leading/succession.h"

#include <algorithm>

namespace tenure::pod {

const Contender* holder_of(std::span<const Contender> contenders) {
  const auto highest = std::ranges::max_element(contenders, {}, &Contender::claim);
  return highest != contenders.end() && highest->claim ? &*highest : nullptr;
}

size_t succession_rank(std::span<const Contender> contenders, const Contender& contender) {
  const Contender* holder = holder_of(contenders);
  const auto rank = [&](const Contender& any) {
    return std::tuple(any.fitness, any.outsider, any.standing, &any != holder, any.order,
                      any.process);
  };
  return std::ranges::count_if(
      contenders, [&](const Contender& other) { return rank(other) < rank(contender); });
}

}  // namespace tenure::pod
