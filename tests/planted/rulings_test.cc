// Random changes seldom fall between the steps of another, so scripts set these scenes.

#include "base/planted.h"
#include "sim/blank_run_scripts.h"
#include "sim/last_copy_scripts.h"
#include "sim/list_scripts.h"
#include "sim/removal_scripts.h"

namespace tenure::sim {
namespace {

template <typename Scene>
class PlantedIn : public Scene {
 protected:
  std::string failed_check() {
    return this->harness().failure() ? this->harness().failure()->check : "";
  }
  void TearDown() override { planted_bug = Bug::kNone; }
};

using PlantedLists = PlantedIn<Lists>;
using PlantedLostList = PlantedIn<LostList>;
using PlantedLastStep = PlantedIn<LastStep>;
using PlantedBlankRun = PlantedIn<BlankRun>;
using PlantedReplacement = PlantedIn<ReplacedServer>;
using PlantedRemoval = PlantedIn<RemovedHome>;

TEST_F(PlantedRemoval, RemoveUnfilledIsCaught) {
  planted_bug = Bug::kRemoveUnfilled;
  decide(0, pod::Remove{{kLeaver}});
  run_for(5s);
  EXPECT_EQ(failed_check(), "fewer copies");
}

TEST_F(PlantedRemoval, RemovedStaysInSetsIsCaught) {
  planted_bug = Bug::kRemovedStaysInSets;
  decide(0, pod::Remove{{kLeaver}, true});
  run_for(5s);
  EXPECT_THAT(simulation_->human.complaint(), testing::HasSubstr("server 7, which is removed"));
}

TEST_F(PlantedLists, LateListWinsIsCaught) {
  planted_bug = Bug::kLateListWins;
  send_a_list_late();
  EXPECT_EQ(failed_check(), "homes");
}

TEST_F(PlantedLists, HomesOutliveShardIsCaught) {
  planted_bug = Bug::kHomesOutliveShard;
  send_a_list_for_a_deleted_shard();
  EXPECT_EQ(failed_check(), "homes");
}

TEST_F(PlantedLists, HomesReplaceAnyIsCaught) {
  planted_bug = Bug::kHomesReplaceAny;
  send_a_list_for_former_homes();
  EXPECT_EQ(failed_check(), "homes");
}

TEST_F(PlantedLostList, ResumeWithOldListsIsCaught) {
  planted_bug = Bug::kResumeWithOldLists;
  lose_a_list();
  EXPECT_EQ(failed_check(), "recovery");
}

TEST_F(PlantedLastStep, RetireLastCopyIsCaught) {
  planted_bug = Bug::kRetireLastCopy;
  keep_only_x_just_before_the_last_step();
  run_for(1s);
  EXPECT_EQ(failed_check(), "last copy");
}

// The set does harm only if it comes after the leader's consent and before the map's last step.
TEST_F(PlantedLastStep, SetDespiteRetirementIsCaught) {
  planted_bug = Bug::kSetDespiteRetirement;
  for (Duration delay{}; delay < 200us && failed_check().empty(); delay += 20us) {
    start(plan_);
    reach_last_step();
    run_for(delay);
    ask_to_keep_only_x();
    run_for(1s);
  }
  EXPECT_EQ(failed_check(), "last copy");
}

TEST_F(PlantedReplacement, SetGainsReplacedIsCaught) {
  planted_bug = Bug::kSetGainsReplaced;
  replace_x();
  const Epoch epoch = simulation_->auditor.settled(GroupId(0));
  simulation_->primaries.set(pod().processes[0], y_, {kShard, epoch, 2, {y_, x_}});
  run_for(1s);
  EXPECT_EQ(failed_check(), "candidates");
}

TEST_F(PlantedReplacement, ReplaceBesideLoneCopyLetsTheDroppedHomeGo) {
  planted_bug = Bug::kReplaceBesideLoneCopy;
  drop_x_and_z_from_their_shard();
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
}

TEST_F(PlantedReplacement, EqualSetIsRepeatIsCaught) {
  planted_bug = Bug::kEqualSetIsRepeat;
  ask_for_the_set_that_the_replacement_has_left();
  EXPECT_EQ(failed_check(), "call");
}

TEST_F(PlantedBlankRun, HearsOfATenureOfTheOldMachine) {
  planted_bug = Bug::kBlankRunBeginsAtOnce;
  EXPECT_GT(seal_before_the_map_has_come(), 0);
}

TEST_F(PlantedBlankRun, HearsOfAValueThatWasDecidedAtOnce) {
  planted_bug = Bug::kBlankRunBeginsAtOnce;
  wake_before_a_value_that_was_decided_at_once();
  EXPECT_EQ(failed_check(), "candidates");
}

}  // namespace
}  // namespace tenure::sim
