#include "base/clock.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

// Two clocks that agree exactly, and a thread that waits 3 ms for its core before some readings.
struct Interrupted {
  static Duration read() {
    time += 30ns + (waits >> readings++ & 1 ? 3ms : 0ms);
    return time;
  }
  static Instant monotonic() { return Instant(read()); }
  static WallTime wall() { return WallTime(read()); }

  static inline Duration time{};
  static inline int readings = 0;
  static inline uint32_t waits = 0;  // A bit for each reading.
};

Duration error_with(uint32_t waits) {
  Interrupted::readings = 0;
  Interrupted::waits = waits;
  const Now now = read_clocks<Interrupted::monotonic, Interrupted::wall>();
  return now.wall.time_since_epoch() - now.instant.time_since_epoch();
}

TEST(ReadClocks, AgreeWhereverTheThreadIsInterrupted) {
  for (uint32_t waits = 0; waits < 64; ++waits) EXPECT_EQ(error_with(waits), -30ns) << waits;
}

TEST(ReadClocks, NeverFindTheWallClockAhead) { EXPECT_LE(error_with(~0U), 0ns); }

}  // namespace
}  // namespace tenure
