#pragma once

#include <chrono>

namespace tenure {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// On a machine's monotonic clock. It means nothing to another machine.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::sys_time<Duration>;

inline constexpr Instant kNever = Instant::max();
// Before anything happened, yet safe to subtract from.
inline constexpr Instant kLongAgo{-24h * 365};

constexpr double in_seconds(Duration span) { return span / 1.0s; }
constexpr double in_ms(Duration span) { return span / 1.0ms; }
constexpr double in_us(Duration span) { return span / 1.0us; }

// Both clocks, read together. The protocol is told the time and never asks for it.
struct Now {
  Instant instant;
  WallTime wall;
};

}  // namespace tenure
