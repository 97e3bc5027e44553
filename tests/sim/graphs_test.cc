#include <gmock/gmock.h>

#include "lab/sim/graphs/comparison.h"

namespace tenure::sim::graphs {
namespace {

class Graphs : public testing::Test {
 protected:
  Outcome kill(const Graph& graph, const Servers& victims) {
    Dead dead(graph.servers());
    for (const ServerId id : victims) dead[id.value] = true;
    return run_trial(layout_, graph, dead, costs_).value();
  }

  const pod::Layout layout_ = pod::Layout::make(calm_plan(1, 48, 5, 48).shape).value();
  const Costs costs_{.attach = 5ms};
  Dice dice_{1};
  const std::vector<Graph> all_{cells(layout_), ring(layout_), expander(layout_, dice_)};
};

TEST_F(Graphs, OnlyCellsLeaveAPlaceFree) {
  for (const Graph& graph : all_) {
    const size_t size = graph.name == "Cells" ? 8 : 9;
    EXPECT_THAT(graph.neighbours, testing::Each(testing::SizeIs(size))) << graph.name;
  }
}

TEST_F(Graphs, AGroupWaitsForAnAttachOnlyOnceItsLastSuccessorIsDead) {
  for (const Graph& graph : {all_[0], all_[1]}) {
    Servers victims = graph.successors_of(GroupId(20));
    const Outcome all_dead = kill(graph, victims);
    EXPECT_GT(all_dead.attaches, 0);
    EXPECT_GE(all_dead.time, costs_.attach);

    victims.pop_back();
    const Outcome one_left = kill(graph, victims);
    EXPECT_EQ(one_left.attaches, 0);
    EXPECT_LT(one_left.time, costs_.attach);
    EXPECT_EQ(all_dead.unsettled + one_left.unsettled, 0);
  }
}

TEST_F(Graphs, EveryGroupOfEveryGraphSealsAgainAndKeepsItsDecision) {
  const auto all = compare({.first_seed = 1, .last_seed = 3}, {});
  ASSERT_TRUE(all) << all.error();
  for (const Series& series : *all) {
    for (const Outcome& outcome : series.outcomes) {
      EXPECT_GT(outcome.orphans, 0) << series.graph << ", " << series.deaths;
      EXPECT_EQ(outcome.unsettled, 0) << series.graph << ", " << series.deaths;
    }
  }
}

}  // namespace
}  // namespace tenure::sim::graphs
