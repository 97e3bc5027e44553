#include "base/planted.h"
#include "sim/drain_scripts.h"

namespace tenure::sim {
namespace {

TEST_F(Drains, DrainByStaleStatusIsCaught) {
  planted_bug = Bug::kDrainByStaleStatus;
  EXPECT_EQ(drain_both_copies_as_rivals(), 2);
  planted_bug = Bug::kNone;
}

}  // namespace
}  // namespace tenure::sim
