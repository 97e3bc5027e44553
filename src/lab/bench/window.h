#pragma once

#include "lab/bench/geometry.h"

namespace tenure::bench {

// The measured part of a run.
struct Window {
  Epoch first;
  uint64_t epochs = 0;
  Instant start;  // The tick of `first`.
  Instant end;

  // Takes in every tick from that of `first` until `length` has passed.
  static Window of(const Geometry& geometry, Epoch first, Duration length) {
    const auto epochs = static_cast<uint64_t>((length + geometry.epoch - 1ns) / geometry.epoch);
    return {first, epochs, geometry.tick_of(first), geometry.tick_of(first) + length};
  }

  Epoch last() const { return first + epochs - 1; }
  bool has(Epoch epoch) const { return epoch >= first && epoch - first < epochs; }
};

}  // namespace tenure::bench
