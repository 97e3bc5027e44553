#include "base/planted.h"
#include "sim/lossy_pod.h"

namespace tenure::sim {
namespace {

using PlantedJudge = LossyPod;

TEST_F(PlantedJudge, CountsSilenceInTime) {
  planted_bug = Bug::kSilenceInTime;
  const int unasked = unasked_verdicts();
  planted_bug = Bug::kNone;
  EXPECT_GT(unasked, 0);
}

}  // namespace
}  // namespace tenure::sim
