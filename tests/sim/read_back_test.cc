// What the end of a simulated run allows a drained server.

#include "lab/sim/read_back.h"

#include "sim/tenure_scripts.h"

namespace tenure::sim {
namespace {

class ReadBackOfDrained : public HandOvers {
 protected:
  void TearDown() override {}

  std::string complaint() {
    ReadBack read_back(pod_, simulation_.auditor, simulation_.clients);
    read_back.check(GroupId(0), harness_.epoch());
    read_back.await_answers();
    return harness_.failure() ? harness_.failure()->detail : "";
  }
};

TEST_F(ReadBackOfDrained, AwaitsTheHandOverThatFollowsAValueDecidedAtOnce) {
  decide_at_once(start_ + 1, kP);
  drain();
  pass_tick();
  pass_tick();
  ASSERT_EQ(read_in_force(), Told(2, kP));
  EXPECT_EQ(complaint(), "");
  EXPECT_EQ(read_in_force(), Told(3, kQ));
}

TEST_F(ReadBackOfDrained, AwaitsNoOtherHandOver) {
  drain_until_asked();
  EXPECT_TRUE(complaint().ends_with("which is drained"));
}

}  // namespace
}  // namespace tenure::sim
