#include "lab/bench/measure/distribution.h"

#include <algorithm>

#include "base/time.h"

namespace tenure::bench {

std::optional<Distribution> distribution_of(std::vector<double> samples) {
  if (samples.empty()) return std::nullopt;
  std::ranges::sort(samples);
  const auto percentile = [&](size_t p) { return samples[(samples.size() * p + 99) / 100 - 1]; };
  return Distribution{.p50 = percentile(50), .p99 = percentile(99), .max = samples.back()};
}

std::optional<Distribution> distribution_us(const fabric::Histogram& histogram) {
  if (histogram.count() == 0) return std::nullopt;
  const auto quantile = [&](double share) { return in_us(histogram.quantile(share)); };
  return Distribution{.p50 = quantile(0.5), .p99 = quantile(0.99), .max = quantile(1)};
}

}  // namespace tenure::bench
