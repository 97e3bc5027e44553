#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

// Every server's storage daemon calls Serve.
class Served : public testing::TestWithParam<uint32_t> {
 protected:
  using DaemonRun = ServedDaemons::Run;
  using enum pod::ServeEvent::Kind;

  static constexpr ServerId kOwn{1};

  static Plan plan() {
    Plan plan = lasting_plan(1, GetParam());
    plan.shape.shards = 60 * GetParam();
    plan.shape.candidates = 3;
    plan.tuning.keepalive = true;
    plan.tuning.failback_after = {};
    plan.tuning.most_cells_without_fanout_cache = 2;
    plan.load = {};
    return plan;
  }

  Served() {
    for (const ServerId id : pod_.servers()) {
      pod_.daemon(id).stop(Trouble::kDaemonsHang);
      auto& own = daemons_.emplace_back(pod_, simulation_.auditor, simulation_.clients, id);
      runs_.push_back(&own.start_run());
    }
    let_epochs_pass(10);
    for (DaemonRun* run : runs_) seen_.push_back(run->events.size());
  }
  void TearDown() override {
    let_epochs_pass(3);
    for (const ServedDaemons& own : daemons_) EXPECT_EQ(own.complaint(), "");
    const auto& failure = harness_.failure();
    EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
  }

  // It ends early in an epoch.
  void let_epochs_pass(int count) { harness_.run_until(harness_.epoch() + count, 40ms); }
  ServedDaemons& own() { return daemons_[kOwn.value]; }
  DaemonRun& run() { return *runs_[kOwn.value]; }
  // Since the pod came to rest.
  int64_t told(pod::ServeEvent::Kind kind) {
    return std::ranges::count(std::span(run().events).subspan(seen_[kOwn.value]), kind,
                              &pod::ServeEvent::kind);
  }
  // One that has a copy of some shard of kOwn's.
  ServerId backup() { return run().held.begin()->second.set.servers.back(); }
  static int64_t copies_on(ServerId server, const DaemonRun& run) {
    return std::ranges::count_if(run.held, [&](const auto& held) {
      return std::ranges::count(held.second.set.servers, server) > 0;
    });
  }
  void move(uint32_t shard, ServerId to) {
    simulation_.clients.propose(pod_.process(ServerId(0)), harness_.epoch() + 1, {shard}, false, 0,
                                to);
    let_epochs_pass(1);
  }

  Simulation simulation_{plan()};
  Harness& harness_ = simulation_.harness;
  Pod& pod_ = simulation_.pod;
  std::deque<ServedDaemons> daemons_;
  std::vector<DaemonRun*> runs_;
  std::vector<size_t> seen_;
};

TEST_P(Served, ADeadServerLosesItsShardsAndLeavesEverySetBeforeTheNextTick) {
  const ServerId victim = backup();
  const Epoch epoch = harness_.epoch();
  pod_.process(victim).crash();
  harness_.scheduler.run_for(harness_.plan.tuning.timeout + 40ms);
  runs_[victim.value]->held.clear();
  size_t held = 0;
  for (const ServerId id : pod_.servers()) {
    if (id == victim) continue;
    DaemonRun& run = *runs_[id.value];
    EXPECT_EQ(run.dead, std::set{victim});
    held += run.held.size();
    daemons_[id.value].send(run, {.out_of_sync = {victim}});
  }
  EXPECT_EQ(held, harness_.plan.shape.shards);
  harness_.scheduler.run_for(20ms);
  for (const DaemonRun* run : runs_) EXPECT_EQ(copies_on(victim, *run), 0);
  EXPECT_EQ(harness_.epoch(), epoch);
}

TEST_P(Served, AStreamThatBreaksWithNothingLostKeepsItsTokens) {
  own().break_stream(run());
  let_epochs_pass(3);
  EXPECT_EQ(told(kGained) + told(kLost) + told(kLostAll), 0);
}

TEST_P(Served, AStreamThatLosesARequestBeginsAgainWithNewTokens) {
  const size_t held = run().held.size();
  run().is_heard = false;
  own().send(run(), {.out_of_sync = {backup()}});
  run().is_heard = true;
  own().break_stream(run());
  harness_.scheduler.run_for(100ms);
  EXPECT_EQ(told(kLostAll), 0) << "its old tokens are good until the tick";
  let_epochs_pass(1);
  EXPECT_EQ(told(kLostAll), 1);
  EXPECT_EQ(told(kGained), held);
}

TEST_P(Served, ASecondDaemonEndsTheFirstAndTakesItsShardsWithNewTokens) {
  const DaemonRun& second = own().start_run();
  let_epochs_pass(3);
  EXPECT_TRUE(run().has_stopped);
  EXPECT_FALSE(second.has_stopped);
  move(run().held.begin()->first, kOwn);
  EXPECT_GT(second.held.at(run().held.begin()->first).token, run().held.begin()->second.token);
}

TEST_P(Served, ADaemonThatDoesNotReadIsToldOnlyTheLatest) {
  const uint32_t shard = run().held.begin()->first;
  const ServerId other = backup();
  run().reads = false;
  for (int round = 0; round < 4; ++round) {
    move(shard, other);
    move(shard, kOwn);
  }
  const Epoch last = harness_.epoch();
  move(shard, kOwn);  // Only its tag changes.
  run().reads = true;
  let_epochs_pass(1);
  EXPECT_EQ(told(kLost), 1) << "that response was on its way";
  EXPECT_EQ(told(kGained), 1);
  EXPECT_EQ(run().held.at(shard).token, last);
}

TEST_P(Served, AChangeOfAnOldVersionIsRefusedWithTheSetAsItIsNow) {
  const auto [shard, tenure] = *run().held.begin();
  const ownership::ServerList forced{kOwn, backup()};
  simulation_.primaries.set(pod_.process(kOwn), std::nullopt, {shard, {}, 0, forced});
  harness_.scheduler.run_for(20ms);
  for (const uint64_t version : {0, 1}) {
    const uint64_t id = own().send(run(), {.changes = {{shard, tenure.token, version, {kOwn}}}});
    harness_.scheduler.run_for(20ms);
    const pod::ServeEvent& answer = run().events.back();
    EXPECT_EQ(answer.id, id);
    EXPECT_EQ(answer.kind, version == 0 ? kRefused : kDecided);
    EXPECT_EQ(answer.set.version, version + 1);
    EXPECT_EQ(answer.set.servers, version == 0 ? forced : ownership::ServerList{kOwn});
  }
}

TEST_P(Served, AnOperatorsListAndAForcedSetAreToldAtTheNextTick) {
  const uint32_t shard = run().held.begin()->first;
  const ownership::ServerList listed{kOwn, backup()};
  pod::Reshard reshard;
  reshard.candidates.add(shard, listed);
  simulation_.human.change(pod_.process(kOwn), reshard);
  let_epochs_pass(4);
  EXPECT_EQ(run().held.at(shard).set.servers, listed);
  simulation_.primaries.set(pod_.process(kOwn), std::nullopt, {shard, {}, 0, {kOwn}});
  let_epochs_pass(1);
  EXPECT_EQ(run().held.at(shard).set.servers, ownership::ServerList{kOwn});
  EXPECT_EQ(told(kChanged), 2);
}

TEST_P(Served, OfAChangeAndAnOutOfSyncTheLaterOneCounts) {
  const uint32_t shard = run().held.begin()->first;
  const ServerId other = backup();
  const auto keep = [&] {
    const ServedDaemons::Tenure& tenure = run().held.at(shard);
    own().send(run(), {.changes = {{shard, tenure.token, tenure.set.version, {kOwn, other}}}});
  };
  const auto drop = [&] { own().send(run(), {.out_of_sync = {other}}); };
  drop();
  let_epochs_pass(1);
  keep();
  drop();
  harness_.scheduler.run_for(40ms);
  EXPECT_EQ(copies_on(other, run()), 0);
  drop();
  keep();
  let_epochs_pass(3);
  EXPECT_EQ(copies_on(other, run()), 1);
  EXPECT_EQ(told(kDecided), 2);

  const ServedDaemons::Tenure tenure = run().held.at(shard);
  drop();
  own().send(run(), {.changes = {{shard, tenure.token, tenure.set.version + 7, {kOwn, other}}}});
  let_epochs_pass(1);
  EXPECT_EQ(copies_on(other, run()), 0) << "a change that is refused overrides nothing";
}

TEST_P(Served, ACopyLeavesOnlyTheSetsOfTenuresThatWereTakenOverBefore) {
  const ServerId other = backup();
  const uint32_t shard = run().held.begin()->first;
  const Epoch old_token = run().held.at(shard).token;
  run().takes_over = false;
  move(shard, other);
  move(shard, kOwn);
  const auto copies_after = [&](pod::ServeRequest request) {
    own().send(run(), std::move(request));
    let_epochs_pass(2);
    return copies_on(other, run());
  };
  EXPECT_EQ(copies_after({.taken_over = {{shard, old_token}}, .out_of_sync = {other}}), 1);
  EXPECT_EQ(copies_after({.taken_over = {{shard, run().held.at(shard).token}}}), 1);
  EXPECT_EQ(copies_after({.out_of_sync = {other}}), 0);
}

TEST_P(Served, ADrainThatFollowsOneThatWasCalledOffAsksAgain) {
  const size_t held = run().held.size();
  run().releases = false;
  for (const bool drained : {true, false, true}) {
    simulation_.human.change(pod_.process(kOwn), pod::Drain{{kOwn}, drained});
    let_epochs_pass(drained ? 3 : 6);
  }
  EXPECT_EQ(told(kRelease), 2 * held);
}

TEST_P(Served, AnAnnouncedRestartTellsOnlyOfTheDeathsThatOutlastIt) {
  const ServerId victim = backup();
  simulation_.human.change(pod_.process(kOwn), pod::Restart{4s});
  let_epochs_pass(2);
  for (Process& process : pod_.processes) process.exit();
  for (Process& process : pod_.processes) {
    if (process.id() != victim) process.start();
    harness_.scheduler.run_for(30ms);
  }
  let_epochs_pass(3);
  EXPECT_EQ(told(kDead), 0);
  harness_.scheduler.run_for(4s);
  EXPECT_EQ(told(kDead), 1);
  EXPECT_EQ(run().dead, std::set{victim});
}

TEST_P(Served, AChangeOutlastsTheLeaderThatItWasSentTo) {
  const auto leader_of = [&](uint32_t shard) {
    return &*std::ranges::find_if(pod_.processes, [&](const Process& process) {
      return std::ranges::count(process.node().led_groups(), harness_.layout.group_of_shard(shard),
                                &pod::GroupStatus::id) > 0;
    });
  };
  const auto [shard, tenure] = *std::ranges::find_if(
      run().held, [&](const auto& held) { return leader_of(held.first)->id() != kOwn; });
  leader_of(shard)->crash();
  own().send(run(), {.changes = {{shard, tenure.token, 0, {kOwn}}}});
  let_epochs_pass(2);
  EXPECT_EQ(told(kDecided), 1);
}

// The larger has fan-out caches.
INSTANTIATE_TEST_SUITE_P(Servers, Served, testing::Values(16, 40));

}  // namespace
}  // namespace tenure::sim
