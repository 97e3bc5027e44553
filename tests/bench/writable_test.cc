#include "lab/bench/measure/writable.h"

#include <gtest/gtest.h>

#include "lab/bench/measure/core_time.h"
#include "lab/bench/measure/stalls.h"

namespace tenure::bench {
namespace {

// Server 0 leads shard 0 and is a backup of shard 1. It dies at 100 ms.
class Writable : public testing::Test {
 protected:
  Writable() {
    gain(10ms, 0, 0, 1, {0, 1});
    gain(10ms, 1, 1, 1, {1, 0});
    faults_.strikes.push_back({.at = Instant(100ms), .servers = {ServerId(0)}});
  }

  void change(Duration at, uint32_t server, uint32_t shard, uint64_t token,
              std::vector<uint32_t> set, bool is_gained = false) {
    told_.push_back({ServerId(server),
                     at,
                     {{shard, Epoch(token), is_gained, false, {set.begin(), set.end()}}}});
  }
  void gain(Duration at, uint32_t server, uint32_t shard, uint64_t token,
            std::vector<uint32_t> set) {
    change(at, server, shard, token, std::move(set), true);
  }
  void lose(Duration at, uint32_t server, uint32_t shard, uint64_t token,
            std::vector<uint32_t> set) {
    change(at, server, shard, token, std::move(set));
    told_.back().notes.back().is_lost = true;
  }
  void hear(Duration at, uint32_t server, uint32_t dead) {
    told_.push_back({ServerId(server), at, {}, {{ServerId(dead), at}}});
  }
  Unblocking unblocking(bool keep_sets = true, size_t strike = 0) {
    std::ranges::stable_sort(told_, {}, &TenureNotes::at);
    return until_writable(geometry_, told_, keep_sets, faults_, Instant(1s), violations_)
        .at(strike)
        .value();
  }
  Elapsed measure() { return unblocking().writable; }
  Stalls stalls() {
    std::ranges::stable_sort(told_, {}, &TenureNotes::at);
    return find_stalls(geometry_, told_, faults_, Instant(1s)).at(0).value();
  }

  const Geometry geometry_{.racks = std::vector<RackId>(3),
                           .shards = 2,
                           .groups = 1,
                           .candidates_per_shard = 2,
                           .candidates = {0, 1, 1, 0}};
  std::vector<TenureNotes> told_;
  FaultLog faults_;
  Violations violations_;
};

TEST_F(Writable, WaitsForTheNewPrimaryToDropTheOld) {
  change(150ms, 1, 1, 1, {1});
  gain(160ms, 1, 0, 2, {0, 1});
  change(170ms, 1, 0, 2, {1});
  EXPECT_EQ(measure().time, 70ms);
  EXPECT_EQ(violations_.count(), 0);
}

TEST_F(Writable, WaitsForAShardThatOnlyHadABackupThere) {
  gain(160ms, 1, 0, 2, {1});
  EXPECT_FALSE(measure().finished);
  change(230ms, 1, 1, 1, {1});
  EXPECT_EQ(measure().time, 130ms);
}

TEST_F(Writable, CountsNoChangeByAFormerPrimary) {
  gain(160ms, 1, 0, 2, {1});
  gain(50ms, 2, 1, 2, {2, 0});
  change(150ms, 1, 1, 1, {1});
  EXPECT_FALSE(measure().finished);
}

TEST_F(Writable, LeavesOutAShardWithNoLiveCopy) {
  change(20ms, 0, 0, 1, {0});
  change(150ms, 1, 1, 1, {1});
  EXPECT_EQ(measure().time, 50ms);
}

TEST_F(Writable, CountsAndTimesAShardWithNoLiveCopyApart) {
  change(20ms, 0, 0, 1, {0});
  change(150ms, 1, 1, 1, {1});
  faults_.strikes[0].undone = Instant(400ms);
  gain(600ms, 0, 0, 2, {0});
  EXPECT_EQ(unblocking().shards_without_live_copy, 1);
  EXPECT_EQ(unblocking().shards_caught_short, 1);
  EXPECT_EQ(stalls().longest.time, 50ms);
  EXPECT_EQ(stalls().longest_skipped.value().time, 500ms);
}

TEST_F(Writable, CountsAndTimesShardsWithNoMemoryMajorityApart) {
  faults_.memberships = {{kLongAgo, {{ServerId(0)}}}};
  faults_.absences = {{.memory = ServerId(0), .away = {Instant(100ms)}}};
  EXPECT_EQ(measure().time, 0ms);
  EXPECT_EQ(unblocking().shards_without_memories, 2);
  EXPECT_FALSE(stalls().longest_skipped.value().finished);
}

TEST_F(Writable, SaysThatTheUndoingStoppedTheClock) {
  change(150ms, 1, 1, 1, {1});
  faults_.strikes[0].undone = Instant(200ms);
  gain(700ms, 0, 0, 2, {0, 1});
  EXPECT_EQ(measure().time, 100ms);
  EXPECT_TRUE(measure().finished);
  EXPECT_EQ(unblocking().shards_cut_short, 1);
  EXPECT_EQ(stalls().longest.time, 600ms);
}

TEST_F(Writable, APausedPrimaryServesOnOnceItResumes) {
  faults_.strikes[0].fault.harm = scenario::Harm::kPause;
  faults_.strikes[0].undone = Instant(200ms);
  EXPECT_EQ(stalls().longest.time, 100ms);
  EXPECT_EQ(stalls().sets_full.value().time, 0ms);
}

// The pod has shrunk the sets by itself, so no daemon ever asks for that.
TEST_F(Writable, TakesSetsThatComeWithoutTheDead) {
  change(150ms, 1, 1, 1, {1});
  gain(160ms, 1, 0, 2, {1});
  EXPECT_EQ(measure().time, 60ms);
  EXPECT_EQ(stalls().longest.time, 60ms);
  EXPECT_EQ(unblocking().shards_cut_short, 0);
  EXPECT_EQ(violations_.count(), 0);
}

TEST_F(Writable, TimesTheReturnAndAStallInIt) {
  change(150ms, 1, 1, 1, {1});
  gain(160ms, 1, 0, 2, {1});
  faults_.strikes[0].undone = Instant(300ms);
  change(450ms, 1, 0, 2, {0, 1});
  EXPECT_FALSE(stalls().sets_full.value().finished);
  change(470ms, 1, 1, 1, {1, 0});
  lose(500ms, 1, 0, 2, {0, 1});
  gain(750ms, 0, 0, 3, {0, 1});
  EXPECT_EQ(stalls().sets_full.value().time, 170ms);
  EXPECT_EQ(measure().time, 60ms);
  EXPECT_EQ(stalls().longest.time, 250ms);
}

TEST_F(Writable, GivesEachPhaseByDaemonAndByShard) {
  hear(130ms, 1, 0);
  hear(900ms, 2, 0);  // No shard waited for this daemon.
  change(150ms, 1, 1, 1, {1});
  gain(160ms, 1, 0, 2, {0, 1});
  change(170ms, 1, 0, 2, {1});
  const Unblocking times = unblocking();
  EXPECT_EQ(times.heard_phase.daemons.value().last, 30ms);
  EXPECT_EQ(times.gained_phase.shards.value().count, 1);
  EXPECT_EQ(times.gained.time, 60ms);
  EXPECT_EQ(times.writable_phase.shards.value().p50, 50ms);
  EXPECT_EQ(times.writable_phase.shards.value().p90, 70ms);
  EXPECT_EQ(times.writable_phase.daemons.value().p50, 70ms);
  EXPECT_EQ(times.last_daemon, ServerId(1));
  EXPECT_EQ(times.shards_of_last_daemon, 2);
}

TEST_F(Writable, DaemonsThatKeepNoSetsNeedOnlyGain) {
  gain(160ms, 1, 0, 2, {0, 1});
  EXPECT_EQ(unblocking(/*keep_sets=*/false).gained.time, 60ms);
  EXPECT_TRUE(unblocking(/*keep_sets=*/false).writable.finished);
}

TEST(CoreTime, IsInterpolatedOnlyBetweenCloseSamples) {
  const std::vector<CoreSample> samples{{Instant(0ms), {.stolen = 0ms}},
                                        {Instant(10ms), {.stolen = 100ms}},
                                        {Instant(20ms), {.stolen = 120ms}},
                                        {Instant(9s), {.stolen = 1s}}};
  EXPECT_EQ(core_time_between(samples, Instant(5ms), Instant(15ms)).value().stolen, 60ms);
  EXPECT_FALSE(core_time_between(samples, Instant(5ms), Instant(2s)));
}

TEST_F(Writable, ATokenThatIsGivenTwiceIsAViolation) {
  gain(160ms, 1, 0, 1, {1});
  measure();
  EXPECT_EQ(violations_.count(Rule::kFence), 1);
}

}  // namespace
}  // namespace tenure::bench
