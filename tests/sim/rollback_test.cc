// Memories come back from old copies, which no host can tell from sound disks.

#include "lab/sim/rollback.h"

#include "pod/core/messages.h"
#include "sim/pod_map_scripts.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

TEST(Rollbacks, EndInARecoveryOnEverySeed) {
  const SweepOptions options{.first_seed = 1, .last_seed = 200, .kind = Kind::kRollbacks};
  expect_no_failure(options, sweep(options));
}

TEST(Rollbacks, ASeedThatOnceFailedPasses) {
  const SweepOptions options{
      .first_seed = 941142699, .last_seed = 941142699, .kind = Kind::kRollbacks};
  expect_no_failure(options, sweep(options));
}

using RollbackAsAMapIsDecided = PodMap;

TEST_F(RollbackAsAMapIsDecided, LeavesAProcessThatKnowsOfIt) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    start(with_rollback(calm_plan(seed, 8, 3, 8)));
    for (Memory& memory : pod().memories) memory.copy_disk();
    run_for(200ms);
    ask(7, pod::Drain{ids(6, 6)});
    while (simulation_->map_auditor.newest_version() == 0 && harness().now() < Instant(5s))
      run_for(10us);
    Rollback(*simulation_).put_copies_back(/*logs_stay=*/false);
    ASSERT_FALSE(harness().failure()) << seed << ": " << harness().failure()->detail;
    EXPECT_GE(map().version, 1);
  }
}

using StartInALargePod = PodMap;

TEST_F(StartInALargePod, AsksItsCellMatesAndFewOthersHowFarTheLogsAreDecided) {
  start(calm_plan(1, 200, 5, 200));
  const ServerId restarted(100);
  std::set<ServerId> asked;
  pod().hooks.sending = [&](Traffic, ServerId from, ServerId to, ByteView message) {
    const auto item = from == restarted ? decode<pod::Item>(message) : std::nullopt;
    if (item && std::holds_alternative<pod::WatermarkRequest>(*item)) asked.insert(to);
  };
  pod().process(restarted).crash();
  pod().process(restarted).start();
  run_for(500ms);
  pod().hooks.sending = [](auto&&...) {};
  for (const ServerId mate : harness().layout.servers_in(harness().layout.cell_of(restarted))) {
    EXPECT_EQ(asked.contains(mate), mate != restarted);
  }
  EXPECT_LT(asked.size(), 100);
}

class OldCopies : public PodMap {
 protected:
  void start_and_copy(uint32_t servers) { start_and_copy(calm_plan(1, servers, 5, servers)); }
  void start_and_copy(Plan plan) {
    plan.sync_writes = true;
    plan.tuning.rollbacks = 1;
    plan.tuning.replace_after = 2s;
    start(std::move(plan));
    harness().run_until(Epoch(5), 50ms);
    for (Memory& memory : pod().memories) memory.copy_disk();
  }
  void stop_memories() {
    for (Memory& memory : pod().memories) memory.die(Death::kShutDown);
  }
  void start_memories(const std::vector<ServerId>& servers, Back back) {
    for (const ServerId id : servers) pod().memory(id).start(back);
  }
  void roll_back() {
    stop_memories();
    start_memories(pod().servers(), Back::kOld);
  }
  void restart_processes(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) pod().process(id).crash();
    for (const ServerId id : servers) pod().process(id).start();
  }
  pod::GroupStatus status() { return status_of(*simulation_, 1s).groups.at(kGroup.value); }
  // The examination recovers whatever asks for that, and then reads the history back.
  void expect_recovery() {
    run_for(1s);
    EXPECT_TRUE(status().needs_recovery);
    EXPECT_THAT(status().trouble, HasSubstr("gone back to old copies"));
    expect_progress(*simulation_);
    EXPECT_GT(simulation_->auditor.lost_through(kGroup), Epoch());
  }

  static constexpr GroupId kGroup{0};
};

TEST_F(OldCopies, AreRefusedByTheProcessesThatRanOn) {
  start_and_copy(5);
  run_for(1s);
  roll_back();
  expect_recovery();
}

// The leader has yet to miss the others, so it gives that copy what it lacks, from its own log.
TEST_F(OldCopies, LoseNothingIfTheLeaderHasRefilledTheFirstThatAnswered) {
  Plan plan = calm_plan(1, 5, 5, 5);
  plan.tuning.timeout = 1s;
  start_and_copy(std::move(plan));
  run_for(1s);
  roll_back();
  for (const ServerId id : ids(1, 4)) pod().memory(id).pause();
  run_for(300ms);
  for (const ServerId id : ids(1, 4)) pod().memory(id).resume();
  run_for(1s);
  EXPECT_TRUE(status().led);
  expect_progress(*simulation_);
  EXPECT_EQ(simulation_->auditor.lost_through(kGroup), Epoch());
}

TEST_F(OldCopies, AreRefusedOneByOneOnceTheLeaderHasSteppedDown) {
  start_and_copy(5);
  run_for(1s);
  stop_memories();
  for (const ServerId id : pod().servers()) {
    run_for(500ms);
    pod().memory(id).start(Back::kOld);
  }
  expect_recovery();
}

TEST_F(OldCopies, AreRefusedIfTheyLackOneValueOfAnEpochThatHasNotSettled) {
  start_and_copy(5);
  simulation_->clients.propose(pod().processes[4], Epoch(7), {0}, /*at_once=*/true, 0, ServerId(3));
  run_for(5ms);
  roll_back();
  expect_recovery();
}

// The leader dies before it has told anyone but the process that took the call.
TEST_F(OldCopies, AreRefusedIfOnlyAProcessOfAnotherCellHasReportedMore) {
  start_and_copy(16);
  const auto own_cell = harness().layout.servers_in(harness().layout.cell_of(kGroup));
  ASSERT_EQ(std::ranges::count(own_cell, ServerId(15)), 0);
  run_for(1ms);
  simulation_->clients.propose(pod().processes[15], Epoch(7), {0}, /*at_once=*/true, 0,
                               ServerId(3));
  run_for(2ms);
  ASSERT_TRUE(simulation_->auditor.is_decided_ahead(0));
  roll_back();
  restart_processes(ids(0, 14));
  expect_recovery();
}

TEST_F(OldCopies, AreRefusedThoughTheOnlyProcessThatKnowsStallsForLongerThanTheTimeout) {
  start_and_copy(5);
  run_for(1s);
  pod().processes[4].pause();
  roll_back();
  restart_processes(ids(0, 3));
  run_for(200ms);
  pod().processes[4].resume();
  expect_recovery();
}

// No host and no quorum can tell these from the memories that they replace, so there is no inquiry.
class OldCopiesWithWitnesses : public OldCopies, public testing::WithParamInterface<Duration> {};

TEST_P(OldCopiesWithWitnesses, AreRefusedIfOneProcessHasRunOn) {
  start_and_copy(5);
  run_for(1s);
  pod().processes[4].pause();
  stop_memories();
  for (Memory& memory : pod().memories) memory.put_back_copy_with_witness();
  start_memories(pod().servers(), Back::kIntact);
  restart_processes(ids(0, 3));
  run_for(GetParam());
  pod().processes[4].resume();
  expect_recovery();
}

TEST_P(OldCopiesWithWitnesses, AreRefusedIfOnlyAnotherCellHasRunOn) {
  start_and_copy(16);
  run_for(3s);
  const auto mates = harness().layout.servers_in(CellId(0));
  const std::vector<ServerId> home(mates.begin(), mates.end());
  for (const ServerId id : harness().layout.servers_in(CellId(1))) pod().process(id).pause();
  for (const ServerId id : home) {
    pod().memory(id).die(Death::kShutDown);
    pod().memory(id).put_back_copy_with_witness();
  }
  start_memories(home, Back::kIntact);
  restart_processes(home);
  run_for(GetParam());
  for (const ServerId id : harness().layout.servers_in(CellId(1))) pod().process(id).resume();
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(Stalls, OldCopiesWithWitnesses, testing::Values(0ms, 200ms));

TEST_F(OldCopies, AreRefusedIfOnlyTheLogsShowMore) {
  start_and_copy(5);
  run_for(1s);
  stop_memories();
  pod().memory(ServerId(2)).update_logs_of_copy();
  start_memories(pod().servers(), Back::kOld);
  restart_processes(pod().servers());
  expect_recovery();
}

TEST_F(OldCopies, AreRefusedIfALogShowsMoreOnlyBeyondAHole) {
  start_and_copy(5);
  const memory::Space space(kGroup.value);
  const uint64_t end = pod().memory(ServerId(2)).store().size(space, memory::Region::kLog);
  run_for(4s);
  stop_memories();
  pod().memory(ServerId(2)).update_logs_of_copy();
  start_memories(pod().servers(), Back::kOld);
  for (uint64_t offset = end; offset < end + 100; ++offset) {
    pod().memory(ServerId(2)).rot({space, memory::Region::kLog, offset});
  }
  restart_processes(pod().servers());
  run_for(1s);
  EXPECT_THAT(status().trouble, HasSubstr("gone back to old copies"));
}

TEST_F(OldCopies, OfAMajorityLoseNothingOnceTheLastSoundDiskIsBack) {
  start_and_copy(5);
  run_for(1s);
  stop_memories();
  start_memories(ids(0, 3), Back::kOld);
  run_for(3s);
  EXPECT_FALSE(status().needs_recovery);
  EXPECT_THAT(status().trouble, HasSubstr("Bring back those that do not answer, with empty disks"));
  start_memories(ids(4, 4), Back::kIntact);
  expect_progress(*simulation_);
  EXPECT_EQ(simulation_->auditor.lost_through(kGroup), Epoch());
}

TEST_F(OldCopies, OfAMajorityAreRecoveredOnceTheLastDiskIsReplaced) {
  start_and_copy(5);
  run_for(1s);
  stop_memories();
  start_memories(ids(0, 3), Back::kOld);
  start_memories(ids(4, 4), Back::kEmpty);
  run_for(3s);
  expect_recovery();
}

TEST_F(OldCopies, OfTheMapsLogDecideNoVersionAgain) {
  start_and_copy(5);
  ASSERT_EQ(decide(0, pod::Drain{{ServerId(1)}}).verdict, kDecided);
  run_for(1s);
  roll_back();
  run_for(1s);
  std::optional<pod::Changed> refused;
  pod().processes[0].call([&](pod::Node& node) {
    std::ignore =
        node.change({.change = pod::Drain{{ServerId(2)}}, .made_on = node.layout().map().version},
                    [&](auto given) { refused = given; });
  });
  ASSERT_TRUE(run_until([&] { return refused.has_value(); }));
  EXPECT_THAT(refused->reason, HasSubstr("--restart-map"));
  ASSERT_EQ(decide(0, pod::Drain{{ServerId(2)}}).verdict, kDecided);
  EXPECT_TRUE(harness().map_was_restarted);
  expect_recovery();
  EXPECT_EQ(map().standing_of(ServerId(1)), pod::Standing::kDrained);
}

// A call that names an unknown shard is refused for good only by the newest map.
TEST_F(OldCopies, OfTheMapsLogPassNoOldMapOffAsTheNewest) {
  start_and_copy(5);
  ASSERT_EQ(decide(0, pod::Reshard{.shards = 10}).verdict, kDecided);
  ASSERT_EQ(decide(0, pod::Reshard{.shards = 20}).verdict, kDecided);
  run_for(1s);
  stop_memories();
  for (Memory& memory : pod().memories) memory.update_logs_of_copy();
  start_memories(pod().servers(), Back::kOld);
  for (Process& process : pod().processes) process.empty_disk();
  restart_processes(pod().servers());
  std::optional<pod::Rejection> told;
  pod().processes[4].call([&](pod::Node& node) {
    node.confirm({pod::Rejection::Kind::kBeyondMap}, [&](auto given) { told = given; });
  });
  ASSERT_TRUE(run_until([&] { return told.has_value(); }));
  EXPECT_EQ(told->kind, pod::Rejection::Kind::kBeyondMap);
}

// That process sleeps through the recovery, and then tells the others of the old branch.
TEST_F(OldCopies, NeedOneRecoveryThoughAPeerKnowsOnlyTheLongerOldBranch) {
  start_and_copy(5);
  run_for(20s);
  pod().processes[0].pause();
  roll_back();
  run_for(1s);
  pod().processes[4].call([this](pod::Node& node) {
    std::ignore = node.recover(pod().with_word({kGroup, true}, node), [](const auto&) {});
  });
  ASSERT_TRUE(run_until([&] { return simulation_->auditor.lost_through(kGroup) != Epoch(); }));
  const Epoch lost = simulation_->auditor.lost_through(kGroup);
  run_for(1s);
  stop_memories();
  restart_processes(ids(1, 4));
  pod().processes[0].resume();
  start_memories(pod().servers(), Back::kIntact);
  expect_progress(*simulation_);
  EXPECT_EQ(simulation_->auditor.lost_through(kGroup), lost);
}

TEST_F(OldCopies, AreNotSuspectedForAWatermarkThatIsDamaged) {
  start_and_copy(5);
  const pod::GroupWatermark damaged{kGroup, {.mark = 1 << 30}, 12345};
  for (Process& process : pod().processes) {
    process.receive(ServerId(1), encode(pod::Item(pod::WatermarkNews{0, {damaged}})));
  }
  run_for(1s);
  EXPECT_TRUE(status().led);
}

TEST_F(OldCopies, AreNotAskedAboutInAnOrdinaryTakeover) {
  start_and_copy(5);
  size_t requests = 0;
  pod().hooks.sending = [&](Traffic, ServerId, ServerId, ByteView message) {
    const auto item = decode<pod::Item>(message);
    requests += item && std::holds_alternative<pod::WatermarkRequest>(*item);
  };
  pod().process(status().leader.value()).crash();
  run_for(1s);
  EXPECT_TRUE(status().led);
  EXPECT_EQ(requests, 0);
  stop_memories();
  start_memories(pod().servers(), Back::kIntact);
  run_for(1s);
  EXPECT_TRUE(status().led);
  EXPECT_GT(requests, 0);
}

}  // namespace
}  // namespace tenure::sim
