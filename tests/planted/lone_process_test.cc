// Only one seed in some thousands with changes moves every group out of its cell, so a script sets
// the scene. The judge is the examination that ends every seed.

#include "base/planted.h"
#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

class LoneProcess : public PodMap {
 protected:
  std::string failed_check() {
    simulation_->examine();
    return harness().failure() ? harness().failure()->check : "";
  }
  void TearDown() override { planted_bug = Bug::kNone; }
};

TEST_F(LoneProcess, PassesWithItsGuard) {
  start_alone_with_an_old_map();
  EXPECT_EQ(failed_check(), "");
}

TEST_F(LoneProcess, PassesWithTheMapThatItKept) {
  start_alone_with_a_kept_map();
  EXPECT_EQ(failed_check(), "");
}

TEST_F(LoneProcess, PlantedSkipEmptyCellsIsCaught) {
  planted_bug = Bug::kSkipEmptyCells;
  start_alone_with_an_old_map();
  EXPECT_EQ(failed_check(), "stall");
}

TEST_F(LoneProcess, PlantedIgnoreKeptMapIsCaught) {
  planted_bug = Bug::kIgnoreKeptMap;
  start_alone_with_a_kept_map();
  EXPECT_EQ(failed_check(), "stall");
}

}  // namespace
}  // namespace tenure::sim
