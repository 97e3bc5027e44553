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

TEST_F(DaemonMonitorTest, PromptRequestsThatARestingProcessHasNotSeenAreNoLateness) {
  Tuning tuning;
  tuning.keepalive = true;
  Membership membership{layout, pace, clock, self, 1};
  DaemonRuns runs;
  DaemonMonitor daemons{layout, tuning, clock, membership, self, runs};

  KeepAliveCall request{50ms, self};
  request.is_followed_up = true;
  for (const Duration rest : {0ms, 16ms, 48ms}) {
    now = {now.instant + rest, now.wall + rest};
    clock.begin_step(now);
    ASSERT_TRUE(daemons.take(request));
  }
  daemons.note_silence();
  EXPECT_EQ(daemons.due() - clock.now(), 50ms);
}

}  // namespace
}  // namespace tenure::pod
