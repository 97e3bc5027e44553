#pragma once

#include <cmath>

#include "base/time.h"

namespace tenure::client {

// How much later than usual a server may be because of all that this client has lately asked of it.
// Leaving a server that is merely busy would make the next one do all of that again.
class RecentLoad {
 public:
  void add(size_t entries, Instant now) {
    entries_ = entries_at(now) + static_cast<double>(entries);
    noted_at_ = now;
  }
  Duration delay(Instant now) const {
    return std::chrono::duration_cast<Duration>(entries_at(now) * kDelayPerEntry);
  }

 private:
  static constexpr std::chrono::duration<double> kFadesIn = 1s;
  static constexpr Duration kDelayPerEntry = 200ns;

  double entries_at(Instant now) const { return entries_ * std::exp((noted_at_ - now) / kFadesIn); }

  double entries_ = 0;
  Instant noted_at_;
};

}  // namespace tenure::client
