#include "server/colocation/tuning.h"

#include <gtest/gtest.h>

namespace tenure::server {
namespace {

TEST(ChosenTuning, HasFiveBeatsOrMoreInATimeoutHoweverCrowdedTheMachine) {
  for (const uint32_t servers : {5, 48, 256, 1000}) {
    for (const uint32_t cores : {2, 8, 32}) {
      const pod::Tuning tuning = choose_tuning(servers, cores, 200ms);
      EXPECT_GE(tuning.timeout, tuning.heartbeat * 5) << servers << " on " << cores;
    }
  }
  EXPECT_EQ(choose_tuning(48, 32, 200ms).timeout, 56ms);
}

}  // namespace
}  // namespace tenure::server
