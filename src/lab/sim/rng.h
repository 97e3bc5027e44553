#pragma once

#include <algorithm>
#include <bit>
#include <initializer_list>
#include <iterator>
#include <vector>

#include "base/random.h"
#include "base/time.h"

namespace tenure::sim {

// The kinds of choice that a simulation makes. Never throw twice among the arguments of one call:
// compilers evaluate them in different orders, and a seed must mean the same run under all of them.
class Rng : public Random {
 public:
  using Random::Random;

  // Both ends are included.
  uint32_t between(uint32_t least, uint32_t most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }

  // Every order of magnitude between the two is about as likely as any other.
  Duration across(Duration least, Duration most) {
    const int doublings = std::bit_width(static_cast<uint64_t>(most / least));
    const Duration floor = least * (int64_t{1} << below(doublings));
    return between(floor, std::min(floor * 2, most));
  }

  // Less than an epoch or two, or else minutes to hours. More often ahead than behind.
  Duration clock_error() {
    const Duration size = chance(0.25) ? across(1ms, 400ms) : across(2min, 10h);
    return chance(0.6) ? size : -size;
  }

  template <typename Range>
  auto among(const Range& range) {
    return *std::next(std::begin(range), below(std::size(range)));
  }
  template <typename T>
  T among(std::initializer_list<T> list) {
    return list.begin()[below(list.size())];
  }

  // In random order. All of them, if there are too few.
  template <typename T>
  std::vector<T> sample(std::vector<T> items, size_t count) {
    count = std::min(count, items.size());
    for (size_t i = 0; i < count; ++i) std::swap(items[i], items[i + below(items.size() - i)]);
    items.resize(count);
    return items;
  }
};

}  // namespace tenure::sim
