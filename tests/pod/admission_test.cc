#include "pod/core/admission.h"

#include <gtest/gtest.h>

#include "base/queue_delay.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

constexpr size_t kQuery = 1000;

// A leader that is done with an epoch a fixed time, and so much for each unit of weight, after its
// tick. Its load is spread evenly over the epoch before.
class AdmissionTest : public testing::Test {
 protected:
  static constexpr int kSlices = 100;

  // Returns the weight that it takes for the next epoch.
  size_t run_epoch(size_t offered) {
    const Duration busy = fixed + per_weight * sealing;
    worst_busy = std::max(worst_busy, busy);
    size_t taken = 0;
    for (int slice = 0; slice < kSlices; ++slice) {
      if (epoch * slice / kSlices <= busy) admission.note_unfinished_epoch();
      if (admission.admit_proposals(next(), offered / kSlices) == 0ns) taken += offered / kSlices;
      pass(epoch / kSlices);
    }
    return sealing = taken;
  }
  size_t run_epochs(int count, size_t offered) {
    while (--count > 0) run_epoch(offered);
    return run_epoch(offered);
  }
  // Returns how long the first query that does not fit is told to stay away.
  Duration fill(Epoch which) {
    for (;;) {
      if (const Duration wait = admission.admit_proposals(which, kQuery); wait > 0ns) return wait;
    }
  }
  void pass(Duration time) {
    now = {now.instant + time, now.wall + time};
    clock.begin_step(now);
  }
  Epoch next() const { return layout.epoch_at(now.wall) + 1; }

  const Layout layout = Layout::make(shape_of(8)).value();
  const Duration epoch = layout.shape().epoch;
  const Tuning tuning{.timeout = 60ms, .least_quota = 16'384, .first_quota = 200'000};
  Now now{Instant(1h), layout.tick_of(Epoch(100))};
  HostClocks hosts{tuning.patience};
  Clock clock{Pace(tuning), hosts, 3, now};
  Admission admission{layout, tuning, clock};

  Duration fixed = 4ms;
  Duration per_weight = 238ns;  // So 320,000 are done by the goal, at 80 ms.
  size_t sealing = 0;
  Duration worst_busy{};
};

class Flood : public AdmissionTest, public testing::WithParamInterface<size_t> {};

TEST_P(Flood, MakesNoEpochLateAndGetsWhatTheLeaderCanDo) {
  run_epochs(20, 320'000 * GetParam());
  for (int more = 0; more < 20; ++more) EXPECT_NEAR(run_epoch(320'000 * GetParam()), 320e3, 48e3);
  EXPECT_LT(worst_busy, epoch / 2);
}

INSTANTIATE_TEST_SUITE_P(TimesTheCeiling, Flood, testing::Values(2, 4, 10));

TEST_F(AdmissionTest, NoCrowdOfOneRoleUsesUpTheReserveOfAnother) {
  for (const Modesty role : {Modesty::kOfReader, Modesty::kOfWriter, Modesty::kOfAdmin}) {
    size_t taken = 0;
    while (admission.admit_modest(role, kQuery)) taken += kQuery;
    EXPECT_GT(taken, 0U);
    EXPECT_LT(taken, tuning.least_quota / 2);
  }
  pass(epoch);
  EXPECT_TRUE(admission.admit_modest(Modesty::kOfReader, kQuery));
}

TEST_F(AdmissionTest, ALoadThatTheLeaderCanCarryIsSoonTakenWhole) {
  per_weight = 50ns;
  EXPECT_EQ(run_epochs(8, 1'000'000), 1'000'000);
}

TEST_F(AdmissionTest, ALeaderThatGrowsSlowTakesLessAndRecovers) {
  run_epochs(20, 1'000'000);
  per_weight *= 4;
  EXPECT_NEAR(run_epochs(6, 1'000'000), 80e3, 20e3);
  per_weight /= 4;
  EXPECT_GT(run_epochs(12, 1'000'000), 280'000);
}

TEST_F(AdmissionTest, ALightLoadIsTakenHoweverLateTheSealsAre) {
  fixed = epoch;
  EXPECT_EQ(run_epochs(20, 16'000), 16'000);
  fixed = 4ms;
  EXPECT_EQ(run_epoch(190'000), 190'000) << "lateness that was not the load's doing was remembered";
}

TEST_F(AdmissionTest, OneFailoverRefusesNothingOfALoadWithRoomToSpare) {
  run_epochs(5, 60'000);
  fixed = 110ms;
  EXPECT_EQ(run_epoch(60'000), 60'000);
  fixed = 4ms;
  for (int more = 0; more < 5; ++more) EXPECT_EQ(run_epoch(60'000), 60'000);
}

TEST_F(AdmissionTest, LateBeatsShrinkTheQuotaThoughSealsAreEarly) {
  per_weight = 0ns;
  run_epoch(200'000);
  admission.note_beat(tuning.timeout / 2);
  EXPECT_NEAR(run_epoch(200'000), 100e3, 4e3);
}

TEST_F(AdmissionTest, AFullEpochTurnsProposersAwayUntilTheTickAndLeavesRoomInOthers) {
  pass(30ms);
  EXPECT_EQ(fill(next()), epoch - 30ms);
  EXPECT_EQ(admission.admit_proposals(next() + 1, kQuery), 0ns);
  EXPECT_EQ(admission.admit_reads(kQuery), 0ns);
}

TEST_F(AdmissionTest, OnALateLeaderAFloodOfReadsIsCutButNotAFewLargeOnes) {
  size_t taken = 0;
  for (int late = 0; late < 10; ++late, pass(epoch)) {
    admission.note_beat(tuning.timeout);
    for (taken = 0; admission.admit_reads(kQuery) == 0ns;) taken += kQuery;
  }
  EXPECT_LT(taken, 70'000);
  admission.note_beat(tuning.timeout);
  for (int query = 0; query < 48; ++query) EXPECT_EQ(admission.admit_reads(8192), 0ns);
  EXPECT_EQ(admission.admit_proposals(next(), kQuery), 0ns);
}

TEST_F(AdmissionTest, AFloodIsPacedWhileAHeavyEpochIsSealed) {
  fill(next());
  pass(epoch + 10ms);
  EXPECT_EQ(fill(next()), 70ms);
  pass(epoch / 2);
  EXPECT_EQ(admission.admit_proposals(next(), kQuery), 0ns);
}

TEST_F(AdmissionTest, SlackLiesBetweenOneSealAndTheNextHoweverLateTheyAre) {
  fixed = epoch;
  run_epochs(2, 1000);
  admission.note_beat(0ns);
  EXPECT_FALSE(admission.has_slack());
  pass(epoch * 6 / 10);
  EXPECT_TRUE(admission.has_slack());
  pass(epoch * 3 / 10);
  EXPECT_FALSE(admission.has_slack());
}

TEST_F(AdmissionTest, ABacklogRefusesEverythingButAPauseDoesNot) {
  QueueDelay queue_delay;
  const auto step = [&](Duration length, bool caught_up) {
    pass(length);
    queue_delay.note(now.instant, caught_up);
    admission.note_queue_delay(queue_delay.length());
  };
  step(10s, false);
  EXPECT_EQ(admission.admit_call(), 0ns);
  for (int count = 0; count < 60; ++count) step(1ms, false);
  EXPECT_GT(admission.admit_call(), 0ns);
  EXPECT_GT(admission.admit_proposals(next(), 1), 0ns);
  step(1ms, true);
  EXPECT_EQ(admission.admit_call(), 0ns);
}

TEST_F(AdmissionTest, TakesFewGrowthsAtATimeWhateverTheirGroups) {
  EXPECT_TRUE(admission.admit_growths(GroupId(0), 1024));
  EXPECT_TRUE(admission.admit_growths(GroupId(1), 1024));
  EXPECT_FALSE(admission.admit_growths(GroupId(2), 1));
  admission.note_growths_answered(GroupId(0), 1024);
  EXPECT_TRUE(admission.admit_growths(GroupId(2), 1024));
  // Groups that never answer keep no other waiting.
  pass(tuning.timeout);
  EXPECT_TRUE(admission.admit_growths(GroupId(3), 1024));
}

TEST_F(AdmissionTest, AFaultLastsWhileItMakesWorkAndLeavesNoSlack) {
  pass(epoch / 2);
  admission.note_beat(0ns);
  ASSERT_TRUE(admission.has_slack());
  admission.note_death();
  EXPECT_FALSE(admission.has_slack());
  for (int turn = 0; turn < 10; ++turn) {
    pass(tuning.timeout - 1ms);
    EXPECT_FALSE(admission.admit_growths(GroupId(0), 1));
    admission.note_rush();
  }
  pass(tuning.timeout);
  admission.note_rush();
  EXPECT_TRUE(admission.admit_growths(GroupId(0), 1));
}

// A crowded pod has suspects all the time, and they must leave the bucket full for a death.
TEST_F(AdmissionTest, NoWorkProlongsAMereSuspicion) {
  admission.note_suspicion();
  pass(tuning.timeout - 1ms);
  admission.note_rush();
  EXPECT_TRUE(admission.is_in_fault());
  pass(1ms);
  EXPECT_FALSE(admission.is_in_fault());
}

TEST_F(AdmissionTest, TakesFewGrowthsInAnEpochWhileSealsAreLate) {
  const auto growths_after_seal_of = [&](Duration late) {
    pass(late);
    admission.note_unfinished_epoch();
    size_t taken = 0;
    for (; taken < 100'000 && admission.admit_growths(GroupId(0), 1024); taken += 1024)
      admission.note_growths_answered(GroupId(0), 1024);
    pass(epoch - late);
    return taken;
  };
  EXPECT_GE(growths_after_seal_of(10ms), 100'000);
  EXPECT_EQ(growths_after_seal_of(150ms), 4096);
  EXPECT_EQ(growths_after_seal_of(10ms), 4096);
  EXPECT_GE(growths_after_seal_of(10ms), 100'000);
}

TEST_F(AdmissionTest, FaultsThatNeverEndLeaveHalfOfTheTime) {
  Duration calm{};
  for (Duration passed{}; passed < 10s; passed += 1ms) {
    if (passed % 10ms == 0ns) admission.note_death();
    if (!admission.is_in_fault()) calm += 1ms;
    pass(1ms);
  }
  EXPECT_GT(calm, 4400ms);
  EXPECT_LT(calm, 5s);
}

}  // namespace
}  // namespace tenure::pod
