// Random changes seldom leave a process behind for long, so scripts set these scenes.

#include "base/planted.h"
#include "sim/old_map_scripts.h"
#include "sim/reinstalled_scripts.h"

namespace tenure::sim {
namespace {

class PlantedOldMap : public OldMap {
 protected:
  std::string failed_check() { return harness().failure() ? harness().failure()->check : ""; }
  void TearDown() override { planted_bug = Bug::kNone; }
};

TEST_F(PlantedOldMap, GoByOldMapIsCaught) {
  planted_bug = Bug::kGoByOldMap;
  propose_at_once_to_a_leader_that_missed_the_drain();
  EXPECT_EQ(failed_check(), "candidates");
}

TEST_F(PlantedOldMap, AtOnceIgnoresListIsCaught) {
  planted_bug = Bug::kAtOnceIgnoresList;
  propose_at_once_after(pod::Reshard{.candidates = {{kShard, ids(0, 2)}}});
  EXPECT_EQ(failed_check(), "candidates");
}

class PlantedReinstalled : public Reinstalled {
 protected:
  void TearDown() override { planted_bug = Bug::kNone; }
};

TEST_F(PlantedReinstalled, AnyMapIsNewestIsCaught) {
  planted_bug = Bug::kAnyMapIsNewest;
  grow_and_stop();
  reinstall(ids(0, 7));
  pod().processes[0].call([&](pod::Node& node) {
    std::ignore = node.recover(
        {.group = moved_, .confirmed = true, .answers_for_clocks = true, .none_may_begin = true},
        [](auto) {});
  });
  run_for(2s);
  switch_on(ids(8, 12));
  run_for(2s);
  EXPECT_TRUE(harness().failure());
}

}  // namespace
}  // namespace tenure::sim
