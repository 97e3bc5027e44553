// Storage daemons say that they keep their sets, and views take the dead out of them.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

TEST(ExcusalSeeds, AllPass) {
  const SweepOptions options{.first_seed = 1, .last_seed = 200, .kind = Kind::kExcusals};
  const Summary summary = sweep(options);
  expect_no_failure(options, summary);
  EXPECT_GT(summary.tally.at("sets that views shrank"), 100);
}

// A recovery meets a hole and is cut short. The missing record is back before the next try.
TEST(ExcusalSeeds, ARecoveryMayGoOnFromTheCheckpointOfAnEarlierTry) {
  const SweepOptions options{.first_seed = 912085, .last_seed = 912085, .kind = Kind::kExcusals};
  expect_no_failure(options, sweep(options));
}

// All daemons count as dead until the last has called, and then return together.
TEST(MixedDaemons, OneOnServeGetsItsShareWhenThePodStarts) {
  Plan plan = lasting_plan(1, 5);
  plan.shape.shards = 100;
  plan.tuning.keepalive = true;
  plan.tuning.failback_after = {};
  plan.load = {};
  Simulation simulation(plan);
  const ServerId last(4);
  simulation.pod.daemon(last).stop(Trouble::kDaemonsHang);
  simulation.harness.run_until(simulation.harness.epoch() + 3, 20ms);
  ServedDaemons own(simulation.pod, simulation.auditor, simulation.clients, last);
  const ServedDaemons::Run& run = own.start_run();
  simulation.harness.run_until(simulation.harness.epoch() + 5, 40ms);
  EXPECT_EQ(run.held.size(), 20);
}

// The parameter is the number of servers. The larger pod has fan-out caches.
class Keepers : public testing::TestWithParam<uint32_t> {
 protected:
  using DaemonRun = ServedDaemons::Run;

  static constexpr ServerId kVictim{1};

  static Plan plan(double keepers) {
    Plan plan = lasting_plan(1, GetParam());
    plan.shape.shards = 60 * GetParam();
    plan.shape.candidates = 3;
    plan.tuning.keepalive = true;
    plan.tuning.failback_after = {};
    plan.tuning.most_cells_without_fanout_cache = 2;
    plan.load = {.keepers = keepers};
    return plan;
  }

  explicit Keepers(double keepers = 1) : simulation_(plan(keepers)) {
    for (const ServerId id : pod_.servers()) {
      pod_.daemon(id).stop(Trouble::kDaemonsHang);
      auto& own = daemons_.emplace_back(pod_, simulation_.auditor, simulation_.clients, id);
      runs_.push_back(&own.start_run());
    }
    let_epochs_pass(10);
  }
  void TearDown() override {
    let_epochs_pass(3);
    for (const ServedDaemons& own : daemons_) EXPECT_EQ(own.complaint(), "");
    const auto& failure = harness_.failure();
    EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
  }

  // It ends early in an epoch.
  void let_epochs_pass(int count) { harness_.run_until(harness_.epoch() + count, 40ms); }
  void let_verdict_fall() { harness_.scheduler.run_for(harness_.plan.tuning.timeout + 40ms); }
  void kill(ServerId id) {
    pod_.process(id).crash();
    runs_[id.value]->held.clear();
  }
  // As the daemons of the other servers know them.
  int64_t sets_with(ServerId server) const {
    int64_t count = 0;
    for (const ServerId id : pod_.servers()) {
      for (const auto& [shard, tenure] : runs_[id.value]->held)
        count += id != server ? std::ranges::count(tenure.set.servers, server) : 0;
    }
    return count;
  }
  size_t shards_held() const {
    size_t held = 0;
    for (const DaemonRun* run : runs_) held += run->held.size();
    return held;
  }
  uint64_t tally(std::string_view what) const {
    const auto found = harness_.tally().find(what);
    return found == harness_.tally().end() ? 0 : found->second;
  }

  Simulation simulation_;
  Harness& harness_ = simulation_.harness;
  Pod& pod_ = simulation_.pod;
  std::deque<ServedDaemons> daemons_;
  std::vector<DaemonRun*> runs_;
};

TEST_P(Keepers, ADeadServerLeavesEverySetUnaskedBeforeTheNextTick) {
  const Epoch epoch = harness_.epoch();
  ASSERT_GT(sets_with(kVictim), 0);
  kill(kVictim);
  let_verdict_fall();
  EXPECT_EQ(sets_with(kVictim), 0);
  EXPECT_EQ(shards_held(), harness_.plan.shape.shards);
  EXPECT_EQ(harness_.epoch(), epoch);
}

TEST_P(Keepers, SoDoesOneWhoseDaemonAloneHangs) {
  runs_[kVictim.value]->is_heard = false;
  let_verdict_fall();
  EXPECT_EQ(sets_with(kVictim), 0);
  runs_[kVictim.value]->is_heard = true;
}

TEST_P(Keepers, TheirOwnWordOfTheDeathCostsNoRecord) {
  kill(kVictim);
  std::set<ServerId> have_asked;
  for (const Instant end = harness_.now() + 3 * harness_.plan.tuning.timeout;
       harness_.now() < end;) {
    harness_.scheduler.run_for(20us);
    for (const ServerId id : pod_.servers()) {
      DaemonRun& run = *runs_[id.value];
      if (run.dead.contains(kVictim) && have_asked.insert(id).second)
        daemons_[id.value].send(run, {.out_of_sync = {kVictim}});
    }
  }
  EXPECT_EQ(have_asked.size(), GetParam() - 1);
  EXPECT_EQ(sets_with(kVictim), 0);
  EXPECT_EQ(tally("records of copies out of sync"), 0);
}

TEST_P(Keepers, WhereTooFewWouldStayTheirOwnWordStillDropsTheDead) {
  const ownership::ServerList set = runs_[0]->held.begin()->second.set.servers;
  std::vector<ServerId> victims;
  std::ranges::remove_copy(set, std::back_inserter(victims), ServerId(0));
  for (const ServerId id : victims) kill(id);
  let_verdict_fall();
  EXPECT_EQ(runs_[0]->held.begin()->second.set.servers.size(), 3);
  daemons_[0].send(*runs_[0], {.out_of_sync = victims});
  let_verdict_fall();
  for (const auto& [shard, tenure] : runs_[0]->held) {
    for (const ServerId id : victims) EXPECT_EQ(std::ranges::count(tenure.set.servers, id), 0);
  }
}

// Some shards have lost every copy, so the first return could cause a failover.
TEST_P(Keepers, RunsThatReturnInOneEpochAllBeginWithTheNextSeal) {
  const ownership::ServerList victims = runs_[0]->held.begin()->second.set.servers;
  for (const ServerId id : victims) kill(id);
  let_epochs_pass(10);
  ASSERT_LT(shards_held(), harness_.plan.shape.shards);
  harness_.run_until(harness_.epoch() + 1, 1ms);
  const Epoch epoch = harness_.epoch();
  for (const ServerId id : victims) {
    pod_.process(id).start();
    runs_[id.value] = &daemons_[id.value].start_run();
    harness_.scheduler.run_for(harness_.plan.shape.epoch / 5);
  }
  harness_.run_until(epoch + 1, 40ms);
  EXPECT_EQ(shards_held(), harness_.plan.shape.shards);
}

// Its storage daemon may be serving without a process.
TEST_P(Keepers, AServerThatIsPutBackLongAfterItsDeathStaysIn) {
  kill(kVictim);
  let_epochs_pass(10);
  const auto& [shard, tenure] = *runs_[0]->held.begin();
  ownership::ServerList servers = tenure.set.servers;
  servers.push_back(kVictim);
  daemons_[0].send(*runs_[0], {.changes = {{shard, tenure.token, tenure.set.version, servers}}});
  let_epochs_pass(2);
  ServerId other(2);
  while (std::ranges::count(servers, other) > 0) ++other;
  kill(other);
  let_epochs_pass(3);
  EXPECT_EQ(tenure.set.servers, servers);
}

TEST_P(Keepers, InAnAnnouncedRestartNobodyLeavesASet) {
  simulation_.human.change(pod_.process(ServerId(0)), pod::Restart{10s});
  let_epochs_pass(3);
  const int64_t before = sets_with(kVictim);
  kill(kVictim);
  let_epochs_pass(3);
  EXPECT_EQ(sets_with(kVictim), before);
  EXPECT_EQ(tally("sets that views shrank"), 0);
}

INSTANTIATE_TEST_SUITE_P(InPodsOf, Keepers, testing::Values(8, 24));

class OtherDaemons : public Keepers {
 protected:
  OtherDaemons() : Keepers(/*keepers=*/0) {}
};

TEST_P(OtherDaemons, KeepTheDeadInTheirSets) {
  const int64_t before = sets_with(kVictim);
  kill(kVictim);
  let_epochs_pass(3);
  EXPECT_GT(sets_with(kVictim), before);
  EXPECT_EQ(tally("sets that views shrank"), 0);
}

INSTANTIATE_TEST_SUITE_P(InPodsOf, OtherDaemons, testing::Values(8));

class ReturningDaemon : public OtherDaemons {};

// The failover of one server has put the next epoch in force, so the other's run begins after it.
TEST_P(ReturningDaemon, ServesAShardThatMovesToItInThatEpoch) {
  const auto [shard, tenure] = *runs_[0]->held.begin();
  const ServerId returning =
      *std::ranges::find_if(tenure.set.servers, [](ServerId id) { return id != ServerId(0); });
  ServerId other(1);
  while (std::ranges::count(tenure.set.servers, other) > 0) ++other;
  kill(returning);
  let_epochs_pass(10);
  harness_.run_until(harness_.epoch() + 1, 1ms);
  const Epoch next = harness_.epoch() + 1;
  kill(other);
  let_verdict_fall();
  pod_.process(returning).start();
  runs_[returning.value] = &daemons_[returning.value].start_run();
  simulation_.clients.propose(pod_.process(ServerId(0)), next, {shard}, /*at_once=*/false,
                              /*strays=*/0, returning);
  harness_.run_until(next, 100ms);
  EXPECT_TRUE(runs_[0]->held.contains(shard) || runs_[returning.value]->held.contains(shard));
}

INSTANTIATE_TEST_SUITE_P(DISABLED_InPodsOf, ReturningDaemon, testing::Values(8));

}  // namespace
}  // namespace tenure::sim
