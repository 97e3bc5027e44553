#include "base/planted.h"
#include "sim/tenure_scripts.h"

namespace tenure::sim {
namespace {

TEST_F(HandOvers, PlantedWaitForEverIsCaught) {
  planted_bug = Bug::kHandOverWaitsForEver;
  EXPECT_EQ(never_release(), Told(2, kP));
  planted_bug = Bug::kNone;
}

TEST_F(HandOvers, PlantedReleasedShardStaysIsCaught) {
  planted_bug = Bug::kReleasedShardStays;
  EXPECT_EQ(release_after_the_drain_is_undone(), Told(1, kP));
  planted_bug = Bug::kNone;
}

// The auditor must fail these runs.
template <typename Script>
class AuditedTenures : public Script {
 protected:
  void TearDown() override {
    planted_bug = Bug::kNone;
    ASSERT_TRUE(this->harness_.failure());
    EXPECT_EQ(this->harness_.failure()->check, check_);
  }

  std::string check_ = "candidates";
};
using AuditedHandOvers = AuditedTenures<HandOvers>;
using AuditedCopiesOutOfSync = AuditedTenures<CopiesOutOfSync>;

TEST_F(AuditedHandOvers, PlantedReleaseOfOldTenureIsCaught) {
  planted_bug = Bug::kReleaseOfOldTenure;
  check_ = "hand-over";
  release_again_in_the_next_tenure();
}

TEST_F(AuditedCopiesOutOfSync, PlantedAnyVersionIsCaught) {
  planted_bug = Bug::kOutOfSyncAnyVersion;
  repeat_after_the_copy_is_back();
}

TEST_F(AuditedCopiesOutOfSync, PlantedInOldTenureIsCaught) {
  planted_bug = Bug::kOutOfSyncInOldTenure;
  send_after_a_restart();
}

TEST_F(AuditedCopiesOutOfSync, PlantedUnjudgedIsCaught) {
  planted_bug = Bug::kOutOfSyncUnjudged;
  drop_a_server_that_is_named_ahead();
  pass_tick();
  pass_tick();
}

}  // namespace
}  // namespace tenure::sim
