#include "fabric/gauges/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tenure::fabric {
namespace {

// Each doubling of the duration is split into 32 buckets.
constexpr int kFineBits = 5;
constexpr uint64_t kLongestNs = (uint64_t{1} << 36) - 1;

uint64_t clamped_ns(Duration duration) {
  return std::clamp<int64_t>(duration.count(), 0, kLongestNs);
}

size_t bucket_of(uint64_t ns) {
  const int shift = std::max(static_cast<int>(std::bit_width(ns)) - kFineBits - 1, 0);
  return (static_cast<size_t>(shift) << kFineBits) + (ns >> shift);
}

Duration middle_of(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kFineBits, 1) - 1;
  const uint64_t least = (bucket - (shift << kFineBits)) << shift;
  return Duration(least + (uint64_t{1} << shift) / 2);
}

}  // namespace

void Histogram::record(Duration duration) {
  const uint64_t ns = clamped_ns(duration);
  sum_ns_.add(ns);
  buckets_[bucket_of(ns)].add();
}

void Histogram::add(const Histogram& other) {
  sum_ns_.add(other.sum_ns_.get());
  for (size_t i = 0; i < kBuckets; ++i) buckets_[i].add(other.buckets_[i].get());
}

void Histogram::subtract(const Histogram& earlier) {
  const auto lower = [](Counter& counter, const Counter& by) {
    counter.set(counter.get() - std::min(counter.get(), by.get()));
  };
  lower(sum_ns_, earlier.sum_ns_);
  for (size_t i = 0; i < kBuckets; ++i) lower(buckets_[i], earlier.buckets_[i]);
}

uint64_t Histogram::count() const { return count_up_to(Duration::max()); }

uint64_t Histogram::count_up_to(Duration bound) const {
  uint64_t count = 0;
  for (size_t i = 0; i < kBuckets && middle_of(i) <= bound; ++i) count += buckets_[i].get();
  return count;
}

Duration Histogram::quantile(double share) const {
  const double rank = std::max(std::ceil(share * static_cast<double>(count())), 1.0);
  uint64_t seen = 0;
  for (size_t i = 0; i < kBuckets; ++i) {
    seen += buckets_[i].get();
    if (static_cast<double>(seen) >= rank) return middle_of(i);
  }
  return {};
}

}  // namespace tenure::fabric
