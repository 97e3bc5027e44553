// Every time in the bench is taken on this machine's monotonic clock.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure::bench {

inline Instant now() { return std::chrono::steady_clock::now(); }

// Errs early, by the time that one reading of a clock takes, so that no tick is thought later than
// it was.
inline Instant instant_of(WallTime time) {
  Instant latest = Instant::min();
  for (int reading = 0; reading < 16; ++reading) {
    const Instant instant = now();
    latest = std::max(latest, instant + (time - std::chrono::system_clock::now()));
  }
  return latest;
}

inline double in_ms(Duration span) {
  return std::chrono::duration<double, std::milli>(span).count();
}
inline double in_us(Duration span) { return in_ms(span) * 1000; }
inline double in_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

}  // namespace tenure::bench
