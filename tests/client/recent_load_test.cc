#include "client/recent_load.h"

#include <gtest/gtest.h>

namespace tenure::client {
namespace {

Duration delay_after_ten_seconds(size_t entries_per_epoch, Duration then_idle = {}) {
  RecentLoad recent_load;
  Instant now(1h);
  for (int epoch = 0; epoch < 50; ++epoch) recent_load.add(entries_per_epoch, now += 200ms);
  return recent_load.delay(now + then_idle);
}

TEST(RecentLoad, OfAnOrdinaryClientHardlyDelaysItsFailover) {
  EXPECT_LT(delay_after_ten_seconds(2500), 3ms);
}

TEST(RecentLoad, OfAHeavyClientGivesItsServerTimeUntilTheLoadEnds) {
  EXPECT_GT(delay_after_ten_seconds(60'000), 50ms);
  EXPECT_LT(delay_after_ten_seconds(60'000, 5s), 1ms);
}

}  // namespace
}  // namespace tenure::client
