// After a power cut, a member that answers and does not work is as absent as a dead one.

#include <gmock/gmock.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

enum class BadDisk { kFull, kHung, kHostHangs, kFillsInTakeover, kHangsInTakeover };

class BadDiskAfterPowerCut : public testing::TestWithParam<BadDisk> {
 protected:
  static constexpr Duration kWait = 20s;

  static Plan plan() {
    Plan plan = calm_plan(1, /*servers=*/5, /*replicas=*/5, /*shards=*/1);
    plan.sync_writes = true;
    plan.tuning.replace_after = kWait;
    return plan;
  }

  void cut_power_and_spoil(std::initializer_list<uint32_t> bad) {
    run_for(1s);
    for (Process& process : pod.processes) process.crash();
    for (Memory& memory : pod.memories) memory.die(Death::kPowerCut);
    for (Memory& memory : pod.memories) memory.start(Back::kIntact);
    run_for(1s);
    if (GetParam() < BadDisk::kFillsInTakeover)
      std::ranges::for_each(bad, [&](auto id) { spoil(id); });
    const Bytes before = newest_bytes();
    for (Process& process : pod.processes) process.start();
    if (GetParam() < BadDisk::kFillsInTakeover) return;
    // All five have given their grants once the adopted record is written again.
    for (int step = 0; step < 1'000'000 && newest_bytes() == before; ++step) run_for(5us);
    std::ranges::for_each(bad, [&](auto id) { spoil(id); });
  }

  void spoil(uint32_t id) {
    Memory& memory = pod.memories[id];
    if (GetParam() == BadDisk::kHostHangs) return memory.set_hung(true);
    const bool fills = GetParam() == BadDisk::kFull || GetParam() == BadDisk::kFillsInTakeover;
    fills ? memory.set_disk(memory::Access::kFailed) : memory.slow_disk(1h);
  }

  Bytes newest_bytes() const {
    const memory::RamStore& store = pod.memories[0].store();
    return Bytes(store.view({}, memory::Region::kBuffer0)) +
           Bytes(store.view({}, memory::Region::kBuffer1));
  }

  void run_for(Duration time) { simulation.harness.scheduler.run_for(time); }
  bool is_on_time() {
    return simulation.auditor.settled(GroupId(0)) + 2 >= simulation.harness.epoch();
  }

  void TearDown() override {
    if (const auto& failure = simulation.harness.failure()) FAIL() << failure->detail;
  }

  Simulation simulation{plan()};
  Pod& pod = simulation.pod;
};

TEST_P(BadDiskAfterPowerCut, IsWaitedForAndThenDoneWithout) {
  cut_power_and_spoil({4});
  run_for(kWait - 2s);
  EXPECT_FALSE(is_on_time());
  run_for(10s);
  EXPECT_TRUE(is_on_time());

  run_for(kWait);
  const pod::PodStatus status = status_of(simulation, 1s);
  EXPECT_TRUE(status.groups.at(0).resumed_on_trust);
  ASSERT_TRUE(status.map);
  EXPECT_THAT(status.map->voting, testing::SizeIs(4));
}

// As on a machine that is short of CPU. Timeouts stretch, and no ballot lasts long.
TEST_P(BadDiskAfterPowerCut, IsDoneWithoutThoughLeadersKeepChanging) {
  cut_power_and_spoil({4});
  for (int round = 0; round < 30; ++round) {
    for (Process& process : pod.processes) {
      process.pause();
      run_for(150ms);
      process.resume();
      run_for(50ms);
    }
  }
  EXPECT_GE(simulation.auditor.settled(GroupId(0)) + 10, simulation.harness.epoch());
}

TEST_P(BadDiskAfterPowerCut, LeavesABareMajorityToResumeOnAVouch) {
  cut_power_and_spoil({3, 4});
  run_for(kWait * 2);
  EXPECT_FALSE(is_on_time());
  const auto sound = testing::IsSupersetOf({ServerId(0), ServerId(1), ServerId(2)});
  const pod::PodStatus status = status_of(simulation, 1s);
  EXPECT_THAT(status.groups.at(0).awaiting_vouch, sound);
  ASSERT_TRUE(status.map);
  EXPECT_THAT(status.map->awaiting_vouch, sound);

  pod.vouch();
  run_for(10s);
  EXPECT_TRUE(is_on_time());
  EXPECT_THAT(status_of(simulation, 1s).map.value().voting, testing::SizeIs(3));
}

INSTANTIATE_TEST_SUITE_P(Each, BadDiskAfterPowerCut,
                         testing::Values(BadDisk::kFull, BadDisk::kHung, BadDisk::kHostHangs,
                                         BadDisk::kFillsInTakeover, BadDisk::kHangsInTakeover));

}  // namespace
}  // namespace tenure::sim
