// Shards come to rest under a cut that lasts, however it runs.

#include <gtest/gtest.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// Two cells of six.
class LastingCut : public testing::Test {
 protected:
  using Ids = std::initializer_list<uint32_t>;

  static Plan plan() {
    Plan plan = calm_plan(1, 12, 5, 480);
    plan.shape.candidates = 3;
    plan.tuning = pod::tuning_for(12, plan.shape.epoch);
    plan.load = {};
    return plan;
  }

  LastingCut() { run_for(1s); }

  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  void cut(Ids picked, Ids from, bool one_way = false) {
    Cut cut{.picked = std::vector(pod.processes.size(), false), .one_way = one_way};
    for (const uint32_t id : picked) cut.picked[id] = true;
    for (const uint32_t id : from) cut.only_from.emplace_back(id);
    pod.wire.cut(std::move(cut));
  }
  std::vector<std::vector<ownership::Value>> values() {
    std::vector<std::vector<ownership::Value>> all;
    for (GroupId group; group.value < simulation.harness.layout.groups(); ++group) {
      all.push_back(simulation.auditor.values_in_force(group));
    }
    return all;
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

  Simulation simulation{plan()};
  Pod& pod = simulation.pod;
};

TEST_F(LastingCut, BetweenTwoCellsLetsShardsRest) {
  cut({0, 1, 2, 3, 4, 5}, {});
  expect_rest();
}

using DISABLED_PartialCut = LastingCut;

TEST_F(DISABLED_PartialCut, OfOneWayBetweenTwoCellsLetsShardsRest) {
  cut({0, 1, 2, 3, 4, 5}, {}, /*one_way=*/true);
  expect_rest();
}

TEST_F(DISABLED_PartialCut, OfManyPairsLetsShardsRest) {
  cut({0, 1, 3, 6, 8, 10, 11}, {4, 5, 7, 9});
  cut({1, 5}, {0, 2, 3, 4, 7, 8, 9, 10, 11});
  pod.memories[7].die(Death::kKilled);
  pod.memories[6].set_hung(true);
  expect_rest();
}

}  // namespace
}  // namespace tenure::sim
