#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace tenure::fabric {

// A number that one thread changes, and that any thread or program may read meanwhile.
class Counter {
 public:
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }
  void set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  void add(uint64_t amount = 1) { set(get() + amount); }
  void raise_to(uint64_t value) {
    if (value > get()) set(value);
  }

 private:
  std::atomic<uint64_t> value_{0};
};

// Durations of up to a minute, to within 2%. One thread records, as with a Counter.
class Histogram {
 public:
  void record(Duration duration);
  void add(const Histogram& other);
  // Leaves what was recorded since `earlier` was added up.
  void subtract(const Histogram& earlier);

  uint64_t count() const;
  uint64_t count_up_to(Duration bound) const;
  Duration sum() const { return Duration(sum_ns_.get()); }
  // The middle of the bucket that holds it. 0.5 is the median and 1 the maximum. Zero if empty.
  Duration quantile(double share) const;

 private:
  static constexpr size_t kBuckets = 1024;

  Counter sum_ns_;
  std::array<Counter, kBuckets> buckets_;
};

}  // namespace tenure::fabric
