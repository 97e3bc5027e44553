// Where many servers share a core, the work of a failover keeps the survivors' daemons waiting.

#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

class DaemonOnAFullMachine : public CellsOfEight {
 protected:
  static Plan crowded() {
    Plan crowded = plan(2 * kServersInCell);
    crowded.tuning = {.heartbeat = 52ms, .timeout = 260ms};
    crowded.tuning.keepalive = true;
    return crowded;
  }
  DaemonOnAFullMachine() : CellsOfEight(crowded()) { run_for(3s); }

  bool has_shards(ServerId server) {
    return std::ranges::any_of(harness.layout.groups_in(CellId(0)), [&](GroupId group) {
      return std::ranges::count(simulation.auditor.values_in_force(group),
                                static_cast<int32_t>(server.value), &ownership::Value::primary) > 0;
    });
  }
  bool keeps_shards_in_stall_of(Duration length) {
    const ServerId own(3);
    EXPECT_TRUE(has_shards(own));
    pod.daemon(own).stop(Trouble::kDaemonsHang);
    run_for(length);
    const bool has_kept = has_shards(own);
    pod.daemon(own).undo(Trouble::kDaemonsHang);
    return has_kept;
  }

  const Duration timeout = harness.plan.tuning.timeout;  // It is the daemon's ttl too.
};

TEST_F(DaemonOnAFullMachine, IsGivenLongerJustAfterADeath) {
  crash({ServerId(12)});
  run_for(timeout * 2);
  EXPECT_TRUE(keeps_shards_in_stall_of(timeout * 3 / 2));
}

TEST_F(DaemonOnAFullMachine, IsStillFoundThenIfItHangs) {
  crash({ServerId(12)});
  run_for(timeout * 2);
  EXPECT_FALSE(keeps_shards_in_stall_of(timeout * 5 / 2));
}

TEST_F(DaemonOnAFullMachine, IsGivenNoLongerOnceTheFailoverIsOver) {
  crash({ServerId(12)});
  run_for(3s);
  EXPECT_FALSE(keeps_shards_in_stall_of(timeout * 3 / 2));
}

}  // namespace
}  // namespace tenure::sim
