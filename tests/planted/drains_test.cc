#include "base/planted.h"
#include "sim/drain_scripts.h"
#include "sim/restart_scripts.h"

namespace tenure::sim {
namespace {

TEST_F(Drains, DrainByStaleStatusIsCaught) {
  planted_bug = Bug::kDrainByStaleStatus;
  EXPECT_EQ(drain_both_copies_as_rivals(), 2);
  planted_bug = Bug::kNone;
}

TEST_F(Restarts, RestartMovesShardsIsCaught) {
  planted_bug = Bug::kRestartMovesShards;
  start_pod(1, /*keepalive=*/false);
  EXPECT_EQ(decide(0, pod::Restart{1min}).verdict, kDecided);
  run_for(400ms);
  restart_all(300ms);
  run_for(2s);
  EXPECT_GT(moves(), 0);
  planted_bug = Bug::kNone;
}

}  // namespace
}  // namespace tenure::sim
