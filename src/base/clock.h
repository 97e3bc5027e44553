// This machine's clocks. Not for the protocol, which is told the time.
#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.h"

namespace tenure {

inline Instant clock_now() { return std::chrono::steady_clock::now(); }
inline WallTime wall_now() { return std::chrono::system_clock::now(); }

// For how long the calling thread has run.
inline Duration thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Both clocks at one moment. A thread that loses its core between two readings would otherwise find
// the wall clock ahead by as long as it waited. What error is left makes the wall clock seem
// behind.
template <auto kMonotonic = clock_now, auto kWall = wall_now>
Now read_clocks() {
  constexpr Duration kUninterrupted = 20us;
  constexpr int kMostTries = 8;
  Now now{kMonotonic()};
  for (int tries = 0; tries < kMostTries; ++tries) {
    const Instant before = now.instant;
    now.wall = kWall();
    now.instant = kMonotonic();
    if (now.instant - before <= kUninterrupted) break;
  }
  return now;
}

// Errs early, by the time that one reading of a clock takes, so that no tick is thought later than
// it was.
inline Instant instant_of(WallTime time) {
  Instant latest = Instant::min();
  for (int reading = 0; reading < 16; ++reading) {
    const Instant instant = clock_now();
    latest = std::max(latest, instant + (time - wall_now()));
  }
  return latest;
}

}  // namespace tenure
