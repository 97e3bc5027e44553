#pragma once

#include <array>

#include "base/time.h"
#include "fabric/gauges/counter.h"

namespace tenure::fabric {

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
