#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "bench/story.h"
#include "lab/bench/measure/distribution.h"
#include "lab/bench/measure/repairs.h"

namespace tenure::bench {
namespace {

class Measures : public ::testing::Test, protected Story {
 protected:
  using Story::Story;

  // Unchanged, each 1 ms after its tick.
  void settle_on_time(uint64_t first, uint64_t last) {
    for (uint64_t epoch = first; epoch <= last; ++epoch) at(epoch * 200 + 1).settle(epoch);
  }
  Duration failover() { return finish().faults.at(0).failover.value().time; }
};

TEST_F(Measures, AnEpochSettlesWithItsLastGroup) {
  at(403).watch(0, 2);
  at(409).watch(1, 2);
  at(800).settle(3);
  at(1001).settle(4);
  settle(5);
  const Report report = finish();
  ASSERT_EQ(report.epochs.size(), 4);
  EXPECT_EQ(report.epochs[0].settle->time, 9ms);
  EXPECT_FALSE(report.epochs[1].missed);  // Exactly one epoch.
  EXPECT_TRUE(report.epochs[2].missed);
  EXPECT_EQ(report.missed_epochs(), 1);
  EXPECT_EQ(report.settle_ms()->max, 201);
  EXPECT_DOUBLE_EQ(report.instances_per_second, 20);
}

TEST_F(Measures, ASlowWatcherSettlesNothing) {
  watch(0, 1, {{0, {0, 0}}, {2, {2, 0}}}, 1);
  at(401).watch(0, 2, {}, 1);
  at(450).settle(2);
  EXPECT_EQ(finish().epochs[0].settle->time, 50ms);
}

TEST_F(Measures, AnEpochThatNeverComesIsMissed) {
  settle_on_time(2, 4);
  at(1001).watch(0, 5);
  const Report report = at(4000).finish();
  EXPECT_EQ(report.missed_epochs(), 1);
  EXPECT_EQ(report.unfinished(), 1);
  EXPECT_EQ(report.settle_ms()->max, 3000);
  EXPECT_DOUBLE_EQ(report.instances_per_second, 14 / 0.8);
}

TEST_F(Measures, CatchingUpAfterTheEndLowersTheRate) {
  settle_on_time(2, 4);
  at(2000).settle(5);
  EXPECT_DOUBLE_EQ(finish().instances_per_second, 10);
}

TEST_F(Measures, OnlyAGroupWithoutItsMajorityIsLeftOut) {
  memory_away(0, 450, 5000);
  memory_away(1, 605, 5000);
  at(402).settle(2);
  at(603).settle(3);  // In before the majority went.
  at(807).watch(1, 4);
  const Report report = at(1500).finish();
  EXPECT_EQ(report.epochs[1].shards_left_out, 0);
  EXPECT_EQ(report.epochs[2].shards_left_out, 2);
  EXPECT_EQ(report.epochs[2].settle->time, 7ms);
  EXPECT_EQ(report.shards_left_out(), 2);
  EXPECT_EQ(report.missed_epochs(), 1);  // Group 1 owed epoch 5.
}

TEST_F(Measures, ALaterOutageDoesNotExcuseAMissedEpoch) {
  for (const uint32_t memory : {1, 2}) memory_away(memory, 650, 5000);
  const Report report = at(1500).finish();
  EXPECT_TRUE(report.epochs[0].missed);
  EXPECT_FALSE(report.epochs[1].settle);
  EXPECT_EQ(report.missed_epochs(), 1);
}

TEST_F(Measures, FailoverLastsUntilTheLastShardHasALivePrimary) {
  at(395).kill({0, 1});
  at(402).settle(2, {{0, {-1, 0}}});  // Shard 0 has no live candidate, but shard 1 has.
  at(603).watch(0, 3);
  at(610).watch(1, 3, {{1, {2, 0}}});
  EXPECT_EQ(failover(), 215ms);
}

TEST_F(Measures, NoPrimaryIsNoAnswerWhileACandidateLives) {
  at(395).kill({0});
  at(402).settle(2, {{0, {-1, 0}}});
  at(602).settle(3, {{0, {1, 0}}});
  EXPECT_EQ(failover(), 207ms);
}

TEST_F(Measures, AMoveToADeadServerProlongsFailover) {
  at(300).propose(2, 3, {0, 7}, true);
  at(395).kill({0});
  at(402).watch(1, 2, {{3, {0, 7}}});
  at(403).watch(0, 2, {{0, {1, 0}}});
  at(604).settle(3, {{3, {3, 0}}});
  EXPECT_EQ(failover(), 209ms);
}

TEST_F(Measures, FailoverEndsIfThePrimaryComesBack) {
  at(300).kill({0});
  at(360).revive({0});
  EXPECT_EQ(failover(), 60ms);
}

TEST_F(Measures, AFailoverThatNeverEndsLastsTheWholeRun) {
  at(300).kill({0});
  settle_on_time(2, 5);
  const Report report = at(9300).finish();
  EXPECT_EQ(report.failover_ms()->max, 9000);
  EXPECT_EQ(report.unfinished(), 1);
}

TEST_F(Measures, FailoverDoesNotWaitForAGroupWithoutItsMajority) {
  for (const uint32_t memory : {0, 1}) memory_away(memory, 300, 5000);
  at(300).kill({0, 3});
  at(300).revive({0});
  at(310).kill({2});
  at(405).watch(1, 2, {{3, {0, 0}}});
  at(2000);
  EXPECT_EQ(failover(), 105ms);
}

TEST_F(Measures, WithoutAFailoverMessageBothTimesAreTheSame) {
  at(300).kill({0});
  at(402).settle(2, {{0, {1, 0}}});
  const Report report = finish();
  EXPECT_EQ(report.failover_ms()->max, 102);
  EXPECT_EQ(report.failover_at_tick_ms()->max, 102);
  EXPECT_EQ(report.most_epochs_ahead, 0);
}

TEST_F(Measures, AFailoverMessageEndsOneTimeAndASettledTheOther) {
  at(300).kill({0});
  at(340).fail_over(2, 0, {1, 0}, 1);  // A slow watcher's.
  at(355).fail_over(2, 0, {1, 0});
  at(360).fail_over(2, 0, {1, 0});
  at(402).settle(2, {{0, {1, 0}}});
  const Report report = finish();
  EXPECT_EQ(report.failover_ms()->max, 55);
  EXPECT_EQ(report.failover_at_tick_ms()->max, 102);
  EXPECT_EQ(report.shards_failed_over(), 1);
  EXPECT_EQ(report.most_epochs_ahead, 1);
  EXPECT_EQ(report.needless_failovers, 0);
}

TEST_F(Measures, TheHighestEpochWinsInWhateverOrderTheyCome) {
  at(300).kill({1, 2});
  at(310).revive({1});
  at(350).fail_over(3, 1, {1, 0});
  at(351).fail_over(2, 1, {2, 0});  // To a dead server.
  at(401).watch(1, 2, {{1, {2, 0}}});
  at(420).fail_over(2, 2, {3, 0});
  at(430).watch(0, 2, {{2, {3, 0}}});
  at(603).settle(3, {{1, {1, 0}}});
  const Report report = finish();
  EXPECT_EQ(report.failover_ms()->max, 120);
  EXPECT_EQ(report.failover_at_tick_ms()->max, 303);
  EXPECT_EQ(report.most_epochs_ahead, 2);
}

TEST_F(Measures, ProposalsThatLoseToAFailoverArePreempted) {
  at(250).propose(2, 1, {2, 7});
  at(255).kill({0});
  at(280).fail_over(2, 0, {1, 0});
  at(290).propose(2, 0, {1, 8});
  at(390).propose(2, 0, {1, 9});
  propose(2, 2, {3, 10});  // It is merely late.
  at(401).settle(2, {{0, {1, 0}}, {1, {2, 7}}});
  const Report report = finish();
  EXPECT_EQ(report.moves_preempted, 2);
  EXPECT_DOUBLE_EQ(*report.moves_on_time, 0.5);
}

TEST_F(Measures, AFailoverMessageIsNeedlessWhoeverGetsTheShard) {
  at(250).propose(2, 1, {2, 7});
  at(280).fail_over(2, 1, {2, 7});
  fail_over(2, 0, {0, 0});
  at(401).settle(2, {{1, {2, 7}}});
  EXPECT_EQ(finish().needless_failovers, 2);
}

TEST_F(Measures, ShardsWithoutAPrimaryAreCountedInEachEpoch) {
  at(300).kill({0, 1, 2});
  at(401).settle(2, {{0, {-1, 0}}});
  at(601).settle(3, {{1, {-1, 0}}});
  at(801).settle(4, {{0, {0, 0}}});
  const Report report = finish();
  EXPECT_EQ(report.shards_without_primary(), 2);
  EXPECT_EQ(report.epochs[2].shards_without_primary, 1);
}

TEST_F(Measures, ACutHasNoFailoverTime) {
  faults.strikes.push_back({.fault = {.harm = scenario::Harm::kCut}, .servers = {ServerId(0)}});
  EXPECT_FALSE(finish().failover_ms());
}

TEST_F(Measures, OnlyAFailoverFromAnUntouchedServerIsNeedless) {
  at(300).kill({0});
  at(350).revive({0});
  propose(2, 2, {3, 7});
  at(401).settle(2, {{0, {1, 0}}, {1, {2, 0}}, {2, {3, 7}}});
  const Report report = finish();
  EXPECT_EQ(report.needless_failovers, 1);
  EXPECT_EQ(report.first_needless_failover, "epoch 2 took shard 1 from server 1");
  EXPECT_EQ(report.epochs[0].shards_failed_over, 2);
}

Geometry with_failback(Geometry geometry) {
  geometry.failback_after = 1s;
  return geometry;
}

class WithFailback : public Measures {
 protected:
  WithFailback() : Measures(with_failback(tiny_pod())) {}
};

TEST_F(WithFailback, GoingHomeIsCountedApartIfItKeepsTheRules) {
  at(250).propose(2, 1, {2, 7});
  at(300).kill({0, 2});
  at(310).revive({0, 2});
  at(401).settle(2, {{0, {1, 0}}, {1, {2, 7}}, {2, {3, 0}}});
  at(601).settle(3, {{2, {2, 0}}});  // Too soon.
  meter.set_window(Window::of(geometry, Epoch(2), 10s));
  settle_on_time(4, 9);
  at(2001).settle(10, {{0, {0, 0}}, {1, {1, 0}}, {3, {0, 0}}});  // Home, a client's, and away.
  const Report report = finish();
  EXPECT_EQ(report.shards_gone_home, 1);
  EXPECT_EQ(report.needless_failovers, 3);
}

TEST_F(WithFailback, AMoveHomeMayArriveAfterTheHomeHasRestartedAgain) {
  meter.set_window(Window::of(geometry, Epoch(2), 10s));
  at(300).kill({0});
  at(401).settle(2, {{0, {1, 0}}});
  at(410).revive({0});
  settle_on_time(3, 9);
  at(2010).kill({0});
  at(2100).revive({0});
  at(2150).settle(10, {{0, {0, 0}}});
  const Report report = finish();
  EXPECT_EQ(report.shards_gone_home, 1);
  EXPECT_EQ(report.needless_failovers, 0);
}

Geometry with_hand_overs(bool has_candidates) {
  Geometry geometry = with_failback(tiny_pod());
  geometry.has_hand_overs = true;
  if (has_candidates) return geometry;
  geometry.candidates_per_shard = 0;
  geometry.candidates.clear();
  return geometry;
}

// Shard 0 is away from home. The parameter says whether shards have candidates.
class WithHandOvers : public Measures, public ::testing::WithParamInterface<bool> {
 protected:
  WithHandOvers() : Measures(with_hand_overs(GetParam())) {
    meter.set_window(Window::of(geometry, Epoch(2), 10s));
    at(300).kill({0});
    at(401).settle(2, {{0, {GetParam() ? 1 : 2, 0}}});
    at(410).revive({0});
    settle_on_time(3, 9);
  }
};
INSTANTIATE_TEST_SUITE_P(, WithHandOvers, ::testing::Bool());

TEST_P(WithHandOvers, ANeedlessFailoverDoesNotPassForOne) {
  at(1900).fail_over(10, 0, {0, 0});  // Home.
  fail_over(10, 1, {1, 0});           // A new token for a healthy server.
  fail_over(10, 3, {0, 7});           // From a healthy server, by a client's proposal.
  at(2001).settle(10, {{0, {0, 0}}, {1, {1, 0}}, {3, {0, 7}}});
  const Report report = finish();
  EXPECT_EQ(report.shards_gone_home, 1);
  EXPECT_EQ(report.needless_failovers, 2);
}

TEST_P(WithHandOvers, OneIsFoundWhereverItsEpochListsIt) {
  at(1900).fail_over(10, 0, {0, 0});
  at(2001).settle(10, {{2, {3, 7}}, {0, {0, 0}}});
  EXPECT_EQ(finish().needless_failovers, 0);
}

// Server 2 holds shard 2, whose home it is, and shard 0, whose home is server 0.
class AwayFromHome : public Measures {
 protected:
  static Geometry pod() {
    Geometry geometry = with_hand_overs(true);
    geometry.candidates[1] = 2;
    return geometry;
  }
  explicit AwayFromHome(Geometry given = pod()) : Measures(std::move(given)) {
    meter.set_window(Window::of(geometry, Epoch(2), 10s));
    at(300).kill({0});
    at(401).settle(2, {{0, {geometry.candidates[1], 0}}});
    at(410).revive({0});
    settle_on_time(3, 9);
  }
  void expect_counts(uint64_t called_off, uint64_t needless) {
    const Report report = finish();
    EXPECT_EQ(report.moves_home_called_off, called_off);
    EXPECT_EQ(report.needless_failovers, needless);
  }
};

TEST_F(AwayFromHome, ANewTokenWithoutAnyCauseIsNeedless) {
  at(1900).fail_over(10, 0, {2, 0});
  at(2001).settle(10, {{0, {2, 0}}});
  expect_counts(0, 1);
}

TEST_F(AwayFromHome, ADeathOfTheHomeCallsOffOneMoveOnly) {
  at(1850).kill({0});
  for (const uint64_t epoch : {10, 11, 12}) {
    fail_over(epoch, 0, {2, 0});
    settle_on_time(epoch, epoch);
  }
  expect_counts(1, 2);
}

TEST_F(AwayFromHome, NoMoveIsCalledOffWhileTheHomeIsLongDead) {
  at(1850).kill({0});
  settle_on_time(10, 19);
  at(3850).kill({3});
  fail_over(20, 0, {2, 0});
  settle_on_time(20, 20);
  expect_counts(0, 1);
}

TEST_F(AwayFromHome, AShardThatIsReleasedInVainHasNotFailedOver) {
  at(1850).kill({3});  // It may have led the group.
  at(1900).fail_over(10, 0, {2, 0});
  at(2001).settle(10, {{0, {2, 0}}});
  expect_counts(1, 0);
}

TEST_F(AwayFromHome, NewTokensForAllThatAHealthyServerHoldsAreNeedless) {
  at(1900).fail_over(10, 0, {2, 0});
  fail_over(10, 2, {2, 0});
  at(2001).settle(10, {{0, {2, 0}}, {2, {2, 0}}});
  expect_counts(0, 2);
}

TEST_F(AwayFromHome, AClientThatNamesThePrimaryCallsOffOneMoveOnly) {
  at(2001).settle(10, {{0, {2, 7}}});
  for (const uint64_t epoch : {11, 12}) {
    fail_over(epoch, 0, {2, 7});
    settle_on_time(epoch, epoch);
  }
  expect_counts(1, 1);
}

class OnlyShardAwayFromHome : public AwayFromHome {
 protected:
  OnlyShardAwayFromHome() : AwayFromHome(with_hand_overs(true)) {}
};

TEST_F(OnlyShardAwayFromHome, GetsANewTokenRightlyOnlyIfItsHomeHasDied) {
  at(1900).fail_over(10, 0, {1, 0});
  settle_on_time(10, 10);
  at(2050).kill({0});
  at(2100).fail_over(11, 0, {1, 0});
  settle_on_time(11, 11);
  expect_counts(1, 1);
}

TEST_F(Measures, AFaultLongAgoExcusesNoFailover) {
  meter.set_window(Window::of(geometry, Epoch(2), 10s));
  at(300).kill({0});
  at(350).revive({0});
  settle_on_time(2, 9);
  at(2001).settle(10, {{0, {1, 0}}});
  EXPECT_EQ(finish().needless_failovers, 1);
}

TEST_F(Measures, AGroupThatStoodStillMayRenewOnlyTheTokensOfServersThatRestartedMeanwhile) {
  meter.set_window(Window::of(geometry, Epoch(2), 10s));
  at(300).kill({0});
  at(350).revive({0});
  for (uint64_t epoch = 2; epoch <= 20; ++epoch) at(4001).settle(epoch, {});
  at(4002).fail_over(21, 0, {0, 0});
  fail_over(21, 1, {1, 0});
  settle_on_time(21, 30);
  at(6050).fail_over(31, 0, {0, 0});
  settle_on_time(31, 31);
  const Report report = finish();
  EXPECT_EQ(report.needless_failovers, 2);
  EXPECT_EQ(report.first_needless_failover, "epoch 31 took shard 0 from server 0");
}

TEST_F(Measures, MovesOnTimeCountsInstancesWithATimelyMoveToALiveServer) {
  at(250).propose(2, 0, {1, 7});  // Loses to a rival, so the instance still has a client's value.
  at(260).propose(2, 0, {0, 8});
  at(300).propose(2, 3, {0, 9});   // Lost.
  at(300).propose(2, 2, {2, 10});  // Its server dies.
  at(301).propose(2, 1, {1, 11});  // Too late to count, though it wins.
  at(310).kill({2});
  at(320).revive({2});
  at(401).settle(2, {{0, {0, 8}}, {1, {1, 11}}});
  at(450).propose(3, 0, {1, 12});  // Never settled.
  const Report report = finish();
  EXPECT_DOUBLE_EQ(*report.moves_on_time, 1.0 / 3);
  EXPECT_DOUBLE_EQ(report.moves_per_second, 2 / 0.8);
}

TEST_F(Measures, TheJsonHasEveryPromisedKeyAndNullForWhatWasNotMeasured) {
  settle_on_time(2, 5);
  const auto json = nlohmann::json::parse(to_json(finish()));
  for (const char* key :
       {"scenario", "seed", "cores", "epochs", "violations", "missed_epochs", "settle_ms",
        "shards_left_out", "needless_failovers", "instances_per_second", "moves_per_second",
        "faults", "timeout_ms", "heartbeat_ms", "shards_failed_over", "moves_preempted",
        "most_epochs_ahead", "shards_without_primary"}) {
    EXPECT_FALSE(json.at(key).is_null()) << key;
  }
  for (const char* key :
       {"failover_ms", "failover_at_tick_ms", "moves_on_time", "reads_answered", "propose_us",
        "read_us", "commit_us", "memory_op_us", "message_us", "max_remote_accessors", "ballots",
        "permission_changes", "stale_writes_refused", "torn_records_seen", "repair_ms", "cpu_cores",
        "rss_mb", "history_bytes_per_epoch"}) {
    EXPECT_TRUE(json.at(key).is_null()) << key;
  }
  EXPECT_EQ(json["settle_ms"], nlohmann::json::parse(R"({"p50": 1, "p99": 1, "max": 1})"));
}

TEST_F(Measures, ThePageEscapesWhatTheScenarioSays) {
  Report report = finish();
  report.scenario = "<script>";
  EXPECT_EQ(to_html(report).find("<script"), std::string::npos);
}

TEST(Distribution, TakesTheNearestRank) {
  std::vector<double> samples(200);
  std::iota(samples.rbegin(), samples.rend(), 1);
  const Distribution all = distribution_of(samples).value();
  EXPECT_EQ(std::tuple(all.p50, all.p99, all.max), std::tuple(100, 198, 200));
  EXPECT_EQ(distribution_of({1, 9})->p99, 9);
}

TEST(Repairs, OneThatNeverFinishesLastsUntilTheEndAndExcusesItsCopy) {
  const FaultLog log{.absences = {{ServerId(0), {at_ms(0), at_ms(100)}, Loss::kData, true},
                                  {ServerId(1), {at_ms(0), at_ms(100)}, Loss::kData, true},
                                  {ServerId(2), {at_ms(0), at_ms(100)}, Loss::kNothing, false}}};
  const Mended mended = {{0, at_ms(150)}};
  const std::vector<Elapsed> times = repair_times(log, mended, at_ms(900));
  ASSERT_EQ(times.size(), 2);
  EXPECT_EQ(times[0].time, 50ms);
  EXPECT_EQ(times[1].time, 800ms);
  EXPECT_FALSE(times[1].finished);
  EXPECT_EQ(still_lacking(log, mended), std::vector{ServerId(1)});
}

}  // namespace
}  // namespace tenure::bench
