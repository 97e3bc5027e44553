#include "pod/core/daemon_monitor.h"

#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

using DaemonMonitorTest = PassingTime;

TEST_F(DaemonMonitorTest, APauseAfterARequestThatWasYetToBeTakenIsNoSilence) {
  Tuning tuning;
  tuning.keepalive = true;
  Membership membership{layout, pace, clock, self, 1};
  DaemonRuns runs;
  DaemonMonitor daemons{layout, tuning, clock, membership, self, runs};

  const Instant arrival = now.instant;
  now = {now.instant + 90ms, now.wall + 90ms};
  clock.begin_step(now, {80ms, arrival + 10ms, now.instant});
  KeepAliveCall request{50ms, self};
  request.age = now.instant - arrival;
  ASSERT_TRUE(daemons.take(request));
  // It has been silent for 10 ms of the process's time, and is suspected after 25.
  EXPECT_EQ(daemons.due() - clock.now(), 15ms);
}

}  // namespace
}  // namespace tenure::pod
