// A pod has been down, and one cell's memories return with one process. That process has never
// heard of the servers of other cells.

#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

class UnknownServers : public PodMap, public testing::WithParamInterface<bool> {};

TEST_P(UnknownServers, GainNoShardByASealOrAProposal) {
  Plan plan = calm_plan(1, 24, 5, 480);
  plan.shape.candidates = 3;
  plan.tuning = pod::tuning_for(24, plan.shape.epoch, 25ms, 400ms);
  plan.tuning.fails_over_early = GetParam();
  start(plan);
  run_for(2s);
  const pod::Layout& layout = harness().layout;
  const Auditor& auditor = simulation_->auditor;
  const ServerId survivor = layout.servers_in(CellId(0)).front();
  const GroupId group = layout.groups_in(CellId(0)).front();

  for (Process& process : pod().processes) process.crash();
  for (Memory& memory : pod().memories) memory.die(Death::kKilled);
  run_for(4s);
  const std::vector<ownership::Value> before = auditor.values_in_force(group);
  const Epoch last = auditor.settled(group);
  for (const ServerId id : layout.servers_in(CellId(0))) pod().memory(id).start(Back::kIntact);
  pod().process(survivor).start();

  pod::ProposeCall call{.epoch = harness().epoch() + 1};
  for (uint32_t index = 0; index < before.size(); index += 2) {
    const uint32_t shard = index * layout.groups() + group.value;
    const ServerId candidate = layout.candidates().of(shard).back();
    call.shards.push_back(shard);
    call.primaries.push_back(static_cast<int32_t>(candidate.value));
    call.tags.push_back(shard + 1);
    simulation_->clients.answer_checker().proposed({call.epoch, shard},
                                                   {call.primaries.back(), shard + 1}, false);
  }
  pod().process(survivor).call(
      [&](pod::Node& node) { ASSERT_TRUE(node.propose(call, [](const pod::Answers&) {})); });
  run_for(5s);

  ASSERT_GT(auditor.settled(group), call.epoch + 15);
  const auto is_alive_or_none = [&](int32_t primary) {
    return primary == ownership::kNoPrimary || ServerId(primary) == survivor;
  };
  for (Epoch epoch = last + 1; epoch <= auditor.settled(group); ++epoch) {
    const auto values = auditor.values_in(group, epoch);
    for (uint32_t index = 0; index < values.size(); ++index) {
      const int32_t primary = values[index].primary;
      ASSERT_TRUE(primary == before[index].primary || is_alive_or_none(primary))
          << "epoch " << epoch.value << " gives index " << index << " to server " << primary;
    }
  }
  for (const ownership::Value value : auditor.values_in_force(group)) {
    EXPECT_TRUE(is_alive_or_none(value.primary));
  }
}

INSTANTIATE_TEST_SUITE_P(FailingOverEarly, UnknownServers, testing::Bool());

}  // namespace
}  // namespace tenure::sim
