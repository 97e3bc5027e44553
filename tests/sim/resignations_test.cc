#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

// Every server's storage daemon calls Serve. The shard's set is A, B and C, and A holds it.
class Resigning : public testing::Test {
 protected:
  using DaemonRun = ServedDaemons::Run;

  static constexpr uint32_t kShard = 5;
  static constexpr int kEpochsToGoHome = 20;

  static Plan plan() {
    Plan plan = lasting_plan(1, 8);
    plan.shape.shards = 64;
    plan.shape.candidates = 3;
    plan.tuning.keepalive = true;
    plan.tuning.failback_after = 100ms;
    plan.load = {};
    return plan;
  }

  explicit Resigning(const Plan& given = plan()) : simulation_(given) {
    for (const ServerId id : pod_.servers()) {
      pod_.daemon(id).stop(Trouble::kDaemonsHang);
      auto& own = daemons_.emplace_back(pod_, simulation_.auditor, simulation_.clients, id);
      runs_.push_back(&own.start_run());
    }
    let_epochs_pass(kEpochsToGoHome);
    a_ = primary();
    if (const auto& set = tenure(a_).set.servers; !set.empty()) {
      EXPECT_EQ(a_, set[0]);
      b_ = set[1];
      c_ = set[2];
    }
  }
  void TearDown() override {
    const auto& failure = harness_.failure();
    EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
  }

  // It ends early in an epoch.
  void let_epochs_pass(int count) { harness_.run_until(harness_.epoch() + count, 40ms); }
  GroupId group() const { return harness_.layout.group_of_shard(kShard); }
  ServerId primary() const {
    const auto values = simulation_.auditor.values_in_force(group());
    return ServerId(values[harness_.layout.index_of_shard(kShard)].primary);
  }
  DaemonRun& run(ServerId id) { return *runs_[id.value]; }
  const ServedDaemons::Tenure& tenure(ServerId id) { return run(id).held.at(kShard); }
  void send(ServerId id, pod::ServeRequest request) {
    daemons_[id.value].send(run(id), std::move(request));
    harness_.scheduler.run_for(10ms);
  }
  void resign(ServerId id) { send(id, {.resignations = {{kShard, tenure(id).token}}}); }
  void kill_b_and_c() {
    for (const ServerId id : {b_, c_}) pod_.process(id).crash();
    let_epochs_pass(3);
  }
  int64_t gains_since(size_t first_event, ServerId id) {
    return std::ranges::count_if(std::span(run(id).events).subspan(first_event), [](auto& event) {
      return event.kind == pod::ServeEvent::Kind::kGained && event.shard == kShard;
    });
  }

  Simulation simulation_;
  Harness& harness_ = simulation_.harness;
  Pod& pod_ = simulation_.pod;
  std::deque<ServedDaemons> daemons_;
  std::vector<DaemonRun*> runs_;
  ServerId a_, b_, c_;
};

TEST_F(Resigning, GivesThatShardToTheNextMemberBeforeTheTick) {
  const size_t held = run(a_).held.size();
  const ServedDaemons::Tenure before = tenure(a_);
  resign(a_);
  EXPECT_EQ(run(a_).held.size(), held - 1);
  EXPECT_GT(tenure(b_).token, before.token);
  EXPECT_EQ(tenure(b_).set.servers, before.set.servers);
}

TEST_F(Resigning, PassesOverEveryMemberThatHasResigned) {
  run(b_).failed = {kShard};
  resign(a_);
  let_epochs_pass(1);
  EXPECT_EQ(primary(), c_);
}

TEST_F(Resigning, NoFailbackUndoesItUnderAnyLeaderUntilTheSetChanges) {
  resign(a_);
  for (const ServerId id : pod_.servers()) {
    if (id == a_ || id == b_) continue;
    pod_.process(id).crash();
  }
  let_epochs_pass(kEpochsToGoHome);
  ASSERT_EQ(primary(), b_);
  send(b_, {.changes = {{kShard, tenure(b_).token, tenure(b_).set.version, {a_, b_}}}});
  let_epochs_pass(kEpochsToGoHome);
  EXPECT_EQ(primary(), a_);
}

TEST_F(Resigning, EndsWithTheRunOfTheDaemon) {
  resign(a_);
  let_epochs_pass(kEpochsToGoHome);
  ASSERT_EQ(primary(), b_);
  daemons_[a_.value].start_run();
  let_epochs_pass(kEpochsToGoHome);
  EXPECT_EQ(primary(), a_);
}

TEST_F(Resigning, WithNoLiveMemberTheTenureGoesOnUntilOneReturns) {
  kill_b_and_c();
  const Epoch token = tenure(a_).token;
  resign(a_);
  let_epochs_pass(10);
  EXPECT_EQ(tenure(a_).token, token);
  pod_.process(c_).start();
  let_epochs_pass(10);
  EXPECT_EQ(primary(), c_);
}

TEST_F(Resigning, ATakeoverWithdrawsIt) {
  kill_b_and_c();
  const Epoch token = tenure(a_).token;
  resign(a_);
  send(a_, {.taken_over = {{kShard, token}}});
  pod_.process(c_).start();
  let_epochs_pass(10);
  EXPECT_EQ(tenure(a_).token, token);
}

TEST_F(Resigning, DoesNotGiveTheShardToADrainedServer) {
  simulation_.human.change(pod_.process(a_), pod::Drain{.servers = {b_}, .drained = true});
  let_epochs_pass(10);
  ASSERT_FALSE(harness_.layout.is_serving(b_));
  resign(a_);
  EXPECT_EQ(primary(), c_);
}

TEST_F(Resigning, IfEveryDiskHasFailedEachIsTriedAfterAPauseUntilOneHeals) {
  for (const ServerId id : {a_, b_, c_}) run(id).failed = {kShard};
  const size_t seen = run(a_).events.size();
  resign(a_);
  const Duration pause = pod::Pace(harness_.plan.tuning).between_resignations;
  harness_.scheduler.run_for(pause * 20);
  EXPECT_GE(gains_since(seen, a_), 3);
  EXPECT_LE(gains_since(seen, a_), 20);
  run(c_).failed.clear();
  harness_.scheduler.run_for(pause * 5 + 1s);
  const Epoch token = tenure(c_).token;
  let_epochs_pass(kEpochsToGoHome);
  EXPECT_EQ(tenure(c_).token, token);
}

TEST_F(Resigning, OneOfAnEarlierTenureDoesNothing) {
  const Epoch old = tenure(a_).token;
  runs_[a_.value] = &daemons_[a_.value].start_run();
  let_epochs_pass(kEpochsToGoHome);
  const Epoch token = tenure(a_).token;
  send(a_, {.resignations = {{kShard, old}}});
  let_epochs_pass(10);
  EXPECT_EQ(tenure(a_).token, token);
}

// The shard's homes are C, B and A, and nothing goes home by itself.
class MovingOneShard : public Resigning {
 protected:
  MovingOneShard() : Resigning(without_failback(plan())) {
    pod::Reshard reshard;
    reshard.candidates.add(kShard, ownership::ServerList{c_, b_, a_});
    simulation_.human.change(pod_.process(a_), reshard);
    let_epochs_pass(10);
  }
  static Plan without_failback(Plan plan) {
    plan.tuning.failback_after = {};
    return plan;
  }
  void send_home() {
    pod_.process(a_).call([](pod::Node& node) {
      EXPECT_TRUE(node.rebalance({.confirmed = true, .shard = kShard}, [](const auto&) {}));
    });
    let_epochs_pass(1);
  }
};

TEST_F(MovingOneShard, WaitsForItsReleaseEvenIfAClientHasPlacedIt) {
  simulation_.clients.propose(pod_.process(a_), harness_.epoch() + 1, {kShard}, false, 0, a_);
  let_epochs_pass(2);
  run(a_).releases = false;
  send_home();
  let_epochs_pass(1);
  ASSERT_EQ(primary(), a_);
  EXPECT_EQ(run(a_).events.back().kind, pod::ServeEvent::Kind::kRelease);
  send(a_, {.releases = {{kShard, tenure(a_).token}}});
  EXPECT_EQ(primary(), c_);
}

TEST_F(MovingOneShard, GoesAheadWithoutAReleaseThoughItIsAskedForAgainAndAgain) {
  run(a_).releases = false;
  for (int tries = 0; tries < 10; ++tries) send_home();
  EXPECT_EQ(primary(), c_);
}

TEST_F(MovingOneShard, DoesNothingWhileTheFirstHomeIsNotInTheSet) {
  send(a_, {.changes = {{kShard, tenure(a_).token, tenure(a_).set.version, {a_, b_}}}});
  const Epoch token = tenure(a_).token;
  for (int tries = 0; tries < 10; ++tries) send_home();
  EXPECT_EQ(tenure(a_).token, token);
}

TEST_F(MovingOneShard, AResignationFollowsTheOrderOfTheHomes) {
  resign(a_);
  EXPECT_EQ(primary(), c_);
}

TEST_F(MovingOneShard, ADrainFollowsTheOrderOfTheHomes) {
  simulation_.human.change(pod_.process(b_), pod::Drain{.servers = {a_}, .drained = true});
  let_epochs_pass(10);
  EXPECT_EQ(primary(), c_);
}

class UnservedTenures : public Resigning {
 protected:
  pod::Unserved told() { return pod_.process(b_).node().unserved(); }
  void gain_without_takeover() {
    run(b_).takes_over = false;
    resign(a_);
    harness_.scheduler.run_for(pod::kLateTakeover);
    ASSERT_EQ(told().not_taken_over.count, 0);
    let_epochs_pass(3);
    ASSERT_EQ(told().not_taken_over.count, 1);
    EXPECT_EQ(told().not_taken_over.example, kShard);
  }
};

TEST_F(UnservedTenures, AreCountedUntilTheDaemonReportsATakeover) {
  gain_without_takeover();
  send(b_, {.taken_over = {{kShard, tenure(b_).token}}});
  EXPECT_EQ(told().not_taken_over.count, 0);
}

TEST_F(UnservedTenures, AreCountedUntilAChangeOfTheSetIsDecided) {
  gain_without_takeover();
  const ServedDaemons::Tenure held = tenure(b_);
  send(b_, {.changes = {{kShard, held.token, held.set.version + 1, held.set.servers}}});
  EXPECT_EQ(told().not_taken_over.count, 1);
  send(b_, {.changes = {{kShard, held.token, held.set.version, held.set.servers}}});
  EXPECT_EQ(told().not_taken_over.count, 0);
}

TEST_F(UnservedTenures, AreCountedAsResignedOnceTheyAreUntilTheyMove) {
  gain_without_takeover();
  for (const ServerId id : {a_, c_}) pod_.process(id).crash();
  let_epochs_pass(3);
  resign(b_);
  EXPECT_EQ(told().not_taken_over.count, 0);
  EXPECT_EQ(told().resigned.count, 1);
  EXPECT_EQ(told().resigned.example, kShard);
  pod_.process(c_).start();
  let_epochs_pass(10);
  EXPECT_EQ(told().resigned.count, 0);
}

class ResigningWhereFailoversWaitForTicks : public Resigning {
 protected:
  ResigningWhereFailoversWaitForTicks() : Resigning(with_ticks(plan())) {}
  static Plan with_ticks(Plan plan) {
    plan.tuning.fails_over_early = false;
    return plan;
  }
};

TEST_F(ResigningWhereFailoversWaitForTicks, MovesTheShardForGood) {
  resign(a_);
  let_epochs_pass(kEpochsToGoHome);
  EXPECT_TRUE(run(b_).held.contains(kShard));
  EXPECT_FALSE(run(a_).held.contains(kShard));
}

TEST_F(ResigningWhereFailoversWaitForTicks, WaitsForNoValueThatWasDecidedFarAhead) {
  const Epoch promised = harness_.epoch() + 60;
  simulation_.clients.propose(pod_.process(a_), promised, {kShard}, /*at_once=*/true, /*strays=*/0,
                              a_);
  let_epochs_pass(1);
  ASSERT_TRUE(simulation_.auditor.is_decided_ahead(kShard));
  resign(a_);
  let_epochs_pass(3);
  EXPECT_EQ(primary(), b_);
}

class ResigningWithoutCandidates : public Resigning {
 protected:
  ResigningWithoutCandidates() : Resigning(without_candidates(plan())) {}
  static Plan without_candidates(Plan plan) {
    plan.shape.candidates = 0;
    return plan;
  }
};

using UnservedWithoutCandidates = ResigningWithoutCandidates;

TEST_F(UnservedWithoutCandidates, AreCountedOnlyOnceTheDaemonHasReportedATakeover) {
  DaemonRun& silent = daemons_[a_.value].start_run();
  silent.takes_over = false;
  runs_[a_.value] = &silent;
  harness_.scheduler.run_for(pod::kLateTakeover * 3);
  EXPECT_EQ(pod_.process(a_).node().unserved().not_taken_over.count, 0);
  ASSERT_GT(silent.held.size(), 1);
  const auto& [shard, held] = *silent.held.begin();
  send(a_, {.taken_over = {{shard, held.token}}});
  EXPECT_EQ(pod_.process(a_).node().unserved().not_taken_over.count, silent.held.size() - 1);
}

TEST_F(ResigningWithoutCandidates, FindsTheOneServerThatCanServe) {
  const ServerId sound((a_.value + 1) % pod_.servers().size());
  for (const ServerId id : pod_.servers()) {
    if (id != sound) run(id).failed = {kShard};
  }
  resign(a_);
  let_epochs_pass(kEpochsToGoHome);
  const Epoch token = tenure(sound).token;
  let_epochs_pass(kEpochsToGoHome);
  EXPECT_EQ(tenure(sound).token, token);
}

}  // namespace
}  // namespace tenure::sim
