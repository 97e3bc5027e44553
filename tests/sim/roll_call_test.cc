#include "sim/last_copy_scripts.h"

namespace tenure::sim {
namespace {

using RollCalls = LastCopies;

// Z's daemon is asked, and hangs. Slow disks then leave it time to come back before the removal
// learns of Z's drain, and looks again.
TEST_F(RollCalls, WaitForNoDaemonWhoseServerHasBeenDrainedMeanwhile) {
  plan_.tuning.keepalive = true;
  plan_.sync_writes = true;
  for (Duration hang = 100ms; hang <= 500ms && !HasFailure(); hang += 100ms) {
    SetUp();
    run_for(1s);
    for (Memory& memory : pod().memories) memory.slow_disk(40ms);
    pod().daemon(z_).stop(Trouble::kDaemonsHang);
    ask(0, pod::Drain{{z_}});
    const auto removal = ask(0, pod::Remove{{x_}});
    run_for(hang);
    pod().daemon(z_).undo(Trouble::kDaemonsHang);
    ASSERT_TRUE(run_until([&] { return removal->has_value(); })) << hang / 1ms;
    EXPECT_EQ(removal->value().verdict, kDecided) << removal->value().reason;
    TearDown();
  }
}

}  // namespace
}  // namespace tenure::sim
