#include "client/burden.h"

#include <gtest/gtest.h>

namespace tenure::client {
namespace {

Duration delay_after_ten_seconds(size_t entries_per_epoch, Duration then_idle = {}) {
  Burden burden;
  Instant now(1h);
  for (int epoch = 0; epoch < 50; ++epoch) burden.add(entries_per_epoch, now += 200ms);
  return burden.delay(now + then_idle);
}

TEST(Burden, OfAnOrdinaryClientHardlyDelaysItsFailover) {
  EXPECT_LT(delay_after_ten_seconds(2500), 3ms);
}

TEST(Burden, OfAHeavyClientGivesItsServerTimeUntilTheLoadEnds) {
  EXPECT_GT(delay_after_ten_seconds(60'000), 50ms);
  EXPECT_LT(delay_after_ten_seconds(60'000, 5s), 1ms);
}

}  // namespace
}  // namespace tenure::client
