// Shards come to rest under a cut that lasts, however it runs.

#include <gtest/gtest.h>

#include "pod/core/pace.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// Two cells of six.
class LastingCut : public testing::Test {
 protected:
  using Ids = std::initializer_list<uint32_t>;

  static Plan plan(uint64_t seed) {
    Plan plan = calm_plan(seed, 12, 5, 480);
    plan.shape.candidates = 3;
    plan.tuning = pod::tuning_for(12, plan.shape.epoch);
    plan.load = {};
    return plan;
  }

  explicit LastingCut(uint64_t seed = 1) : simulation(plan(seed)) { run_for(1s); }

  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  void cut(Ids picked, Ids from, bool one_way = false) {
    Cut cut{.picked = std::vector(pod.processes.size(), false), .one_way = one_way};
    for (const uint32_t id : picked) cut.picked[id] = true;
    for (const uint32_t id : from) cut.only_from.emplace_back(id);
    pod.wire.cut(std::move(cut));
  }
  void cut_many_pairs() {
    cut({0, 1, 3, 6, 8, 10, 11}, {4, 5, 7, 9});
    cut({1, 5}, {0, 2, 3, 4, 7, 8, 9, 10, 11});
    pod.memories[7].die(Death::kKilled);
    pod.memories[6].set_hung(true);
  }
  std::vector<std::vector<ownership::Value>> values() {
    std::vector<std::vector<ownership::Value>> all;
    for (GroupId group; group.value < simulation.harness.layout.groups(); ++group) {
      all.push_back(simulation.auditor.values_in_force(group));
    }
    return all;
  }
  int shards_of(ServerId server) {
    int shards = 0;
    for (const auto& group : values()) {
      shards += std::ranges::count(group, int32_t(server.value), &ownership::Value::primary);
    }
    return shards;
  }
  // Those of which it is no candidate are rejected.
  void give_shards_to(ServerId server) {
    const ownership::Value value{.primary = int32_t(server.value), .tag = 1};
    const Epoch epoch = simulation.harness.epoch() + 3;
    for (uint32_t shard = 0; shard < 100; ++shard) {
      simulation.clients.answer_checker().proposed({epoch, shard}, value, true);
      pod.processes[2].call([=](pod::Node& node) {
        std::ignore = node.propose({epoch, {shard}, {value.primary}, {value.tag}}, [](auto) {});
      });
    }
  }
  void expect_rest() {
    run_for(10s);
    int moves = 0;
    for (int look = 0; look < 200; ++look) {
      const auto before = values();
      run_for(100ms);
      moves += values() != before;
    }
    EXPECT_EQ(moves, 0);
    EXPECT_FALSE(simulation.harness.failure()) << simulation.harness.failure()->detail;
  }

  Simulation simulation;
  Pod& pod = simulation.pod;
};

TEST_F(LastingCut, BetweenTwoCellsLetsShardsRest) {
  cut({0, 1, 2, 3, 4, 5}, {});
  expect_rest();
}

using PartialCut = LastingCut;

TEST_F(PartialCut, OfOneWayBetweenTwoCellsLetsShardsRest) {
  cut({0, 1, 2, 3, 4, 5}, {}, /*one_way=*/true);
  expect_rest();
}

TEST_F(PartialCut, OfManyPairsLetsShardsRest) {
  cut_many_pairs();
  expect_rest();
}

TEST_F(PartialCut, LeavesAServerItsShardsOnlyWhileItLives) {
  cut_many_pairs();
  run_for(10s);
  const ServerId cut_off(7);
  give_shards_to(cut_off);
  run_for(5s);
  ASSERT_GT(shards_of(cut_off), 0);
  pod.process(cut_off).crash();
  run_for(pod::Pace(simulation.harness.plan.tuning).oldest_row() + 1s);
  EXPECT_EQ(shards_of(cut_off), 0);
  EXPECT_FALSE(simulation.harness.failure()) << simulation.harness.failure()->detail;
}

// With this seed and moment, the signs that a passing suspicion draws get no further than cell 0.
class LaterPartialCut : public LastingCut {
 protected:
  LaterPartialCut() : LastingCut(9) { run_for(296ms); }
};

TEST_F(LaterPartialCut, OfManyPairsLetsShardsRest) {
  cut_many_pairs();
  expect_rest();
}

}  // namespace
}  // namespace tenure::sim
