#include "sim/blank_run_scripts.h"

namespace tenure::sim {
namespace {

class WaitingBlankRun : public BlankRun {
 protected:
  // The wait must end: the daemon hears of the shard once it has been given a copy.
  void expect_it_to_serve_once_it_is_named() {
    ASSERT_EQ(primary(), y_);
    ASSERT_EQ(set({x_}, y_), SetVerdict::kConflict) << "that version is older than the machine";
    ASSERT_EQ(set({x_}, y_), SetVerdict::kDecided);
    EXPECT_TRUE(run_until([&] { return run_->held.contains(kShard); }));
  }
};

TEST_F(WaitingBlankRun, HearsOfNoTenureOfTheOldMachine) {
  EXPECT_EQ(seal_before_the_map_has_come(), 0);
  expect_it_to_serve_once_it_is_named();
}

TEST_F(WaitingBlankRun, HearsOfNoValueThatWasDecidedAtOnceForTheOldMachine) {
  EXPECT_EQ(wake_before_a_value_that_was_decided_at_once(), 0);
  EXPECT_EQ(ServerId(simulation_->auditor.values_in(GroupId(0), promised_in_)[0].primary), x_)
      << "such a value is final";
  expect_it_to_serve_once_it_is_named();
}

}  // namespace
}  // namespace tenure::sim
