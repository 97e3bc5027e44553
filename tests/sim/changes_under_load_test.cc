// Every kind of change, under load, with the process that runs it dying on the way.

#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

struct LoadedChange {
  const char* name;
  pod::Change change;
  bool (*is_done)(const pod::Layout& layout);
};

class ChangeUnderLoad : public PodMap, public testing::WithParamInterface<LoadedChange> {
 protected:
  void run_on_time(Duration time) {
    const Instant end = harness().now() + time;
    ASSERT_TRUE(run_until([&] {
      for (GroupId group; group.value < harness().layout.groups(); ++group) {
        EXPECT_GE(simulation_->auditor.settled(group) + 1, harness().epoch()) << group.value;
      }
      return HasFailure() || harness().now() >= end;
    }));
  }
};

TEST_P(ChangeUnderLoad, MissesNoEpochThoughItsProcessDies) {
  for (const Duration death : {0us, 100us, 200us, 400us, 800us, 3000us, 30'000us, 200'000us}) {
    SCOPED_TRACE(fmt::format("after {} us", death / 1us));
    start(calm_plan(death / 1us, 16, 5, 160));
    simulation_->clients.start_load();
    // Process 0 is the reconciler and a leader too.
    const auto answer = ask(0, GetParam().change);
    run_for(death);
    pod().processes[0].crash();
    // An operator who had no answer asks another.
    if (!*answer) ask(1, GetParam().change);
    run_on_time(1s);
    finish_on_time();
    EXPECT_TRUE(GetParam().is_done(harness().layout));
    simulation_->examine();
    TearDown();
  }
}

INSTANTIATE_TEST_SUITE_P(
    Each, ChangeUnderLoad,
    testing::Values(
        LoadedChange{"Add", newcomers(8),
                     [](const pod::Layout& layout) {
                       return layout.servers() == 24 && !layout.groups_in(CellId(2)).empty();
                     }},
        LoadedChange{"Remove", pod::Remove{ids(8, 15)},
                     [](const pod::Layout& layout) { return layout.is_removed(ServerId(15)); }},
        LoadedChange{"Replace", pod::Replace{ServerId(9), "elsewhere"},
                     [](const pod::Layout& layout) {
                       return layout.map().servers[9].address == "elsewhere";
                     }},
        LoadedChange{"Drain", pod::Drain{ids(8, 9)},
                     [](const pod::Layout& layout) {
                       return layout.map().standing_of(ServerId(8)) == pod::Standing::kDrained;
                     }},
        LoadedChange{"Reshard", pod::Reshard{200, {{170, ids(3, 5)}}},
                     [](const pod::Layout& layout) { return layout.shape().shards == 200; }}),
    [](const auto& info) { return info.param.name; });

TEST_F(PodMap, ListsThatComeBackToBackStopNoEpochOfAGroupOnSlowerDisks) {
  Plan plan = calm_plan(1, 64, 5, 640);
  plan.sync_writes = true;
  start(plan);
  for (Memory& memory : pod().memories) memory.slow_disk(5ms);
  const pod::Layout& layout = harness().layout;
  for (const ServerId id : layout.servers_in(CellId(7))) pod().memories[id.value].slow_disk(100ms);
  const GroupId slow = layout.groups_in(CellId(7)).front();
  const uint32_t shard = layout.shard_at(layout.groups_in(CellId(0)).front(), 0);

  const Instant end = harness().now() + 3s;
  for (uint32_t turn = 0; harness().now() < end; ++turn) {
    ASSERT_EQ(decide(0, pod::Reshard{0, {{shard, ids(turn % 2, 3)}}}).verdict, kDecided);
    ASSERT_GE(simulation_->auditor.settled(slow) + 5, harness().epoch());
  }
}

TEST_F(PodMap, ListsThatComeBackToBackLetARemovalFinish) {
  Plan plan = calm_plan(1, 8, 5, 16);
  plan.sync_writes = true;
  start(plan);
  for (Memory& memory : pod().memories) memory.slow_disk(5ms);
  ASSERT_EQ(decide(0, pod::Remove{ids(7, 7)}).verdict, kDecided);
  const Instant end = harness().now() + 10s;
  for (uint32_t turn = 0; !harness().layout.is_removed(ServerId(7)); ++turn) {
    ASSERT_LT(harness().now(), end);
    const auto answer = ask(0, pod::Reshard{0, {{0, ids(turn % 2, 3)}}});
    while (!*answer && !harness().failure()) run_for(10us);
    ASSERT_EQ(answer->value_or(pod::Changed{}).verdict, kDecided);
  }
}

}  // namespace
}  // namespace tenure::sim
