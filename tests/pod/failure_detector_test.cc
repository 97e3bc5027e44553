#include "pod/liveness/failure_detector.h"

#include <gtest/gtest.h>

namespace tenure::pod {
namespace {

using enum FailureDetector::Sight;
using enum Health;

// The accused was last heard at 1000 ms. Suspicion takes 25 ms, and the timeout is 50.
class FailureDetectorTest : public testing::Test {
 protected:
  static Instant at(int ms) { return Instant(1ms * ms); }
  // The judgement at that time, after a read that was posted then too, unless said otherwise.
  Health see(FailureDetector::Sight sight, int now_ms, std::optional<int> read_ms = {}) {
    detector.see(sight, at(read_ms.value_or(now_ms)), at(now_ms));
    return detector.judge(evidence);
  }

  const Pace pace{Tuning{.heartbeat = 10ms, .timeout = 50ms}};
  FailureDetector detector{pace, at(0), at(0)};
  FailureDetector::Evidence evidence{.heard = at(1000), .ignores_probes = true};
};

TEST_F(FailureDetectorTest, SuspectsAndThenCondemns) {
  see(kClear, 0);
  EXPECT_EQ(see(kClear, 1024), kAlive);
  EXPECT_EQ(detector.next_read(evidence.heard), at(1025));
  EXPECT_EQ(see(kClear, 1025), kSuspect);
  EXPECT_EQ(detector.next_read(evidence.heard), at(1050));
  EXPECT_EQ(see(kClear, 1049), kSuspect);
  EXPECT_EQ(see(kClear, 1050), kSilent);
  EXPECT_EQ(detector.next_read(evidence.heard), kNever);
}

TEST_F(FailureDetectorTest, CountsSilenceOnlyUpToItsLastRead) {
  see(kClear, 0);
  EXPECT_EQ(see(kClear, 9000, 1010), kAlive);
}

TEST_F(FailureDetectorTest, CondemnsNobodyWhoHasNotIgnoredAProbe) {
  evidence.ignores_probes = false;
  see(kClear, 0);
  EXPECT_EQ(see(kClear, 2000), kSuspect);
  see(kDark, 2001);
  EXPECT_EQ(see(kDark, 3000), kSuspect);
}

TEST_F(FailureDetectorTest, SaysNothingWhileBlindNorUntilTheOthersCanBeBack) {
  see(kClear, 0);
  see(kBlind, 1000);
  EXPECT_EQ(see(kBlind, 2000), kAlive);
  EXPECT_EQ(see(kClear, 2001), kAlive);
  EXPECT_EQ(detector.as_of(), std::nullopt);
  EXPECT_EQ(see(kClear, 2050), kSuspect);
  EXPECT_EQ(see(kClear, 2051), kSilent);
}

TEST_F(FailureDetectorTest, AfterAPauseOfItsOwnItGivesTheOthersTimeToWakeToo) {
  see(kClear, 0);
  detector.note_pause(1s, at(1040));
  EXPECT_EQ(see(kClear, 1064), kAlive);
  detector.note_pause(5ms, at(1070));
  EXPECT_EQ(see(kClear, 1089), kSuspect);
  EXPECT_EQ(see(kClear, 1090), kSilent);
}

TEST_F(FailureDetectorTest, HoweverManyPausesExcuseOneTimeoutOfSilence) {
  see(kClear, 0);
  for (int ms = 1000; ms <= 1100; ms += 5) {
    detector.note_pause(1s, at(ms));
    EXPECT_EQ(see(kClear, ms), ms < 1075 ? kAlive : ms < 1100 ? kSuspect : kSilent) << ms;
    EXPECT_EQ(detector.as_of(), at(ms - 50));
  }
}

TEST_F(FailureDetectorTest, ARescuerJudgesByItsFirstReadButNeverBeforeTheTimeout) {
  for (const int attached_ms : {1042, 1049, 1050, 1070}) {
    FailureDetector rescuer(pace, at(1040), at(1040));
    rescuer.see(kClear, kLongAgo, at(attached_ms));
    EXPECT_EQ(rescuer.as_of(), std::nullopt);
    EXPECT_EQ(rescuer.judge(evidence), kAlive);
    rescuer.see(kClear, at(attached_ms), at(attached_ms));
    EXPECT_EQ(rescuer.as_of(), at(attached_ms));
    EXPECT_EQ(rescuer.judge(evidence), attached_ms < 1050 ? kSuspect : kSilent);
  }
}

TEST_F(FailureDetectorTest, VerdictsTakeLongerWhileOneFalseAlarmFollowsAnotherUpToALimit) {
  see(kClear, 0);
  for (int victim = 0; victim < 25; ++victim) detector.note_false_alarm(at(1000));
  EXPECT_EQ(see(kClear, 1050), kSilent);
  detector.note_false_alarm(at(1050));
  EXPECT_EQ(see(kClear, 1080), kSuspect);
  for (int ms = 1100; ms <= 5000; ++ms) detector.note_false_alarm(at(ms));
  evidence.heard = at(4800);
  EXPECT_EQ(see(kClear, 5000), kSilent);
  evidence.heard = at(6600);
  EXPECT_EQ(see(kClear, 6650), kSilent);
}

TEST_F(FailureDetectorTest, ADarkCellGetsAWholeTimeoutFromWhenItIsWatched) {
  EXPECT_EQ(see(kDark, 2000, 0), kAlive);
  EXPECT_EQ(see(kDark, 2049, 0), kSuspect);
  EXPECT_EQ(see(kDark, 2050, 0), kUnreachable);
}

TEST_F(FailureDetectorTest, AnExitNeedsNoWait) {
  evidence.has_exited = true;
  EXPECT_EQ(see(kBlind, 1000), kExited);
}

}  // namespace
}  // namespace tenure::pod
