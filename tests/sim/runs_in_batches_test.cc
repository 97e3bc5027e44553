// The storage daemons of a large pod begin their runs together, through the fan-out caches.

#include <gtest/gtest.h>

#include <set>

#include "lab/sim/simulation.h"
#include "pod/core/messages.h"

namespace tenure::sim {
namespace {

Plan plan_with_few_groups(uint32_t servers) {
  Plan plan = calm_plan(servers, servers, 5, 20 * servers);
  plan.shape.groups = pod::groups_for(servers, plan.shape.shards);
  plan.tuning = {.heartbeat = 25ms, .timeout = 125ms};
  return plan;
}

bool asks_for_pages(ByteView message) {
  for (Reader in(message); in.ok() && !in.rest().empty();) {
    pod::Item item;
    get(in, item);
    const auto* query = std::get_if<pod::Query>(&item);
    if (std::holds_alternative<pod::Subscription>(item) ||
        (query && std::holds_alternative<pod::WatchRequest>(query->request))) {
      return true;
    }
  }
  return false;
}

// Each run has a watch that names its life. RunWatchers checks their tokens, and this counts them.
class CountedRuns {
 public:
  struct Run {
    std::map<GroupId, Epoch> began;
    size_t renewed = 0;  // Tenures that were begun anew under it.
  };

  explicit CountedRuns(Plan plan) : simulation(std::move(plan)) {
    harness.run_until(Epoch(5), 0ms);
  }
  ~CountedRuns() { EXPECT_FALSE(harness.failure()) << harness.failure()->detail; }

  void begin(ServerId id, std::vector<GroupId> groups = {}) {
    const auto take = [&run = runs[id]](const pod::SharedEpochs& epochs) {
      for (const pod::SharedSettled& settled : epochs) {
        if (!run.began.try_emplace(settled->group, settled->epoch).second)
          run.renewed += settled->renewed.size();
      }
      return true;
    };
    const pod::WatchCall call{
        .groups = std::move(groups), .primary = static_cast<int32_t>(id.value), .life = 1};
    pod.process(id).call([=](pod::Node& node) { EXPECT_TRUE(node.watch(call, {take})); });
  }

  void begin_all_within(Duration span) {
    for (const ServerId id : pod.servers())
      harness.scheduler.after(harness.rng.between(0ns, span), [this, id] { begin(id); });
  }

  // By server, those with which it has connections for watches in the next epochs.
  std::vector<std::set<ServerId>> peers_in(int epochs) {
    std::vector<std::set<ServerId>> peers(harness.layout.servers());
    const auto checks = pod.hooks.sending;
    pod.hooks.sending = [&](Traffic traffic, ServerId from, ServerId to, ByteView message) {
      checks(traffic, from, to, message);
      if (traffic != Traffic::kMessage || !asks_for_pages(message)) return;
      peers[from.value].insert(to);
      peers[to.value].insert(from);
    };
    harness.run_until(harness.epoch() + epochs, 100ms);
    pod.hooks.sending = checks;
    return peers;
  }

  Simulation simulation;
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
  std::map<ServerId, Run> runs;
};

class RunsOfAllServers : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Small, RunsOfAllServers, testing::Values(200));
INSTANTIATE_TEST_SUITE_P(Thousand, RunsOfAllServers, testing::Values(1000));

TEST_P(RunsOfAllServers, BeginAtTheNextTickOverTheConnectionsThatFollowingNeeds) {
  CountedRuns counted(plan_with_few_groups(GetParam()));
  const pod::Layout& layout = counted.harness.layout;
  const Epoch next = counted.harness.epoch() + 1;
  counted.begin_all_within(layout.shape().epoch / 2);
  const auto to_begin = counted.peers_in(1);
  const auto to_follow = counted.peers_in(3);

  size_t busy = 0;
  for (const ServerId id : counted.pod.servers()) {
    ASSERT_EQ(counted.runs[id].began.size(), layout.groups()) << "server " << id.value;
    for (const auto& [group, epoch] : counted.runs[id].began) ASSERT_EQ(epoch, next);
    const std::set<ServerId>& peers = to_begin[id.value];
    EXPECT_TRUE(std::ranges::includes(to_follow[id.value], peers)) << "server " << id.value;
    // Only a slice's cache has a peer in every cell. A cell's leader has its mates and the slices.
    const bool leads = layout.servers_in(layout.cell_of(id)).front() == id;
    busy += peers.size() > (leads ? 2 * pod::kCellSize + 4 : 1);
    EXPECT_LE(peers.size(), layout.cells());
  }
  EXPECT_LE(busy * (busy - 1), layout.cells()) << "there are more than the slices' caches";
}

// With uneven delays, many subscriptions cross the deliveries that answer them.
TEST(RunsInBatches, EachBeginsOnceThoughSubscriptionsCrossTheirDeliveries) {
  CountedRuns counted(plan_with_few_groups(104));
  for (const ServerId id : counted.pod.servers()) counted.pod.wire.degrade(id, {.jitter = 8ms});
  counted.begin_all_within(1s);
  counted.harness.scheduler.run_for(2s);
  for (const auto& [id, run] : counted.runs) {
    EXPECT_EQ(run.began.size(), counted.harness.layout.groups()) << "server " << id.value;
    EXPECT_EQ(run.renewed, 0) << "server " << id.value;
  }
}

TEST(RunsInBatches, ARunBeginsOnlyInTheGroupsThatItNames) {
  CountedRuns counted(plan_with_few_groups(104));
  const auto mates = counted.harness.layout.servers_in(CellId(3));
  std::vector<GroupId> even, odd;
  for (GroupId group; group.value < counted.harness.layout.groups(); ++group)
    (group.value % 2 == 0 ? even : odd).push_back(group);
  counted.begin(mates[1], even);
  counted.harness.run_until(counted.harness.epoch() + 2, 50ms);
  // The first uses up the caches' turns, so that the next two share a batch.
  counted.begin(mates[3]);
  counted.harness.scheduler.run_for(5ms);
  counted.begin(mates[1], odd);
  counted.begin(mates[2]);
  counted.harness.scheduler.run_for(1s);
  EXPECT_EQ(counted.runs[mates[1]].began.size(), counted.harness.layout.groups());
  EXPECT_EQ(counted.runs[mates[1]].renewed, 0);
}

// RunWatchers fails the simulation if two runs of a server are told of one epoch.
TEST(RunsInBatches, TwoShareNoTokenThoughCachesAndLeadersDie) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Plan plan = plan_with_few_groups(40);
    plan.seed = seed;
    plan.shape.groups = 3;
    plan.tuning.most_cells_without_fanout_cache = 0;
    Simulation simulation(plan);
    Harness& harness = simulation.harness;
    harness.run_until(Epoch(5), 0ms);
    std::deque<RunWatchers> servers;
    for (const ServerId id : simulation.pod.servers())
      servers.emplace_back(simulation.pod, simulation.auditor, id).start_runs_at_random();
    for (int fault = 0; fault < 10; ++fault) {
      const auto victims = harness.rng.sample(simulation.pod.servers(), 6);
      for (const ServerId id : victims) simulation.pod.process(id).crash();
      harness.scheduler.run_for(harness.rng.between(1ms, 300ms));
      for (const ServerId id : victims) simulation.pod.process(id).start();
    }
    // By then every earlier run has reached its process, so these are the newest.
    harness.scheduler.run_for(2s);
    std::ranges::for_each(servers, &RunWatchers::start_run);
    harness.run_until(harness.epoch() + 3, 100ms);
    ASSERT_FALSE(harness.failure()) << harness.failure()->detail;
    for (const RunWatchers& runs : servers) EXPECT_EQ(runs.reached(GroupId(2)), harness.epoch());
  }
}

}  // namespace
}  // namespace tenure::sim
