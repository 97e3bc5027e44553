#pragma once

#include "fabric/gauges/histogram.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// By nearest rank: each figure is one of the samples. Empty if there are none.
std::optional<Distribution> distribution_of(std::vector<double> samples);
// In microseconds, to within the histogram's 2%.
std::optional<Distribution> distribution_us(const fabric::Histogram& histogram);

}  // namespace tenure::bench
