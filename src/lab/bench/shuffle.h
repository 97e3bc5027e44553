#pragma once

#include <numeric>
#include <vector>

#include "base/random.h"

namespace tenure::bench {

// The numbers below `count`, in an order that depends on nothing but the seed.
inline std::vector<uint32_t> shuffled(uint32_t count, uint64_t seed) {
  std::vector<uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  Random random(seed);
  for (; count > 1; --count) std::swap(numbers[count - 1], numbers[random.below(count)]);
  return numbers;
}

}  // namespace tenure::bench
