// Messages are cut while the memories stay in reach, so nothing need stop and nobody need be moved.

#include <gtest/gtest.h>

#include <numeric>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

constexpr uint32_t kServers = 24;

struct Case {
  const char* name;
  std::vector<uint32_t> cells;
  std::vector<uint32_t> servers;
  bool one_way = false;
};

class CutMessages : public testing::TestWithParam<std::tuple<Case, Duration>> {
 protected:
  // Through every process. Each keeps the longest time from a tick to its news.
  void watch() {
    for (Process& process : simulation_.pod.processes) {
      const auto settled = [this, id = process.id()](const pod::SharedEpochs& epochs) {
        for (const pod::SharedSettled& settled : epochs) take(id, *settled);
        return true;
      };
      process.call([settled](pod::Node& node) { ASSERT_TRUE(node.watch({}, {settled, {}})); });
    }
  }

  void take(ServerId via, const pod::Settled& settled) {
    if (settled.epoch <= calm_through_) return;
    slowest_ = std::max(slowest_, harness_.wall() - harness_.layout.tick_of(settled.epoch));
    moves_ += settled.shards.size();
    ++settled_[via.value];
  }

  Cut cut_for(const Case& sides) const {
    Cut cut{.picked = std::vector(kServers, false), .memory = false, .one_way = sides.one_way};
    for (const uint32_t id : sides.servers) cut.picked[id] = true;
    for (const uint32_t cell : sides.cells) {
      for (const ServerId id : harness_.layout.servers_in(CellId(cell)))
        cut.picked[id.value] = true;
    }
    return cut;
  }

  // Once an epoch, every process is asked about every group.
  void expect_reads_answered_for(int epochs) {
    std::vector<uint32_t> shards(kServers);
    std::iota(shards.begin(), shards.end(), 0);
    for (int epoch = 0; epoch < epochs; ++epoch) {
      const auto decided = std::make_shared<size_t>();
      for (Process& process : simulation_.pod.processes) {
        simulation_.clients.read(process, Epoch(0), shards, [decided](const pod::Answers& answers) {
          *decided += std::ranges::count(answers.outcomes, pod::Outcome::kDecided);
        });
      }
      harness_.scheduler.run_for(harness_.plan.shape.epoch);
      EXPECT_EQ(*decided, kServers * kServers) << "in epoch " << harness_.epoch().value;
    }
  }

  Simulation simulation_{calm_plan(1, kServers, 5, kServers* kServers)};
  Harness& harness_ = simulation_.harness;
  Epoch calm_through_{5};
  Duration slowest_{};
  size_t moves_ = 0;
  std::vector<size_t> settled_ = std::vector<size_t>(kServers);
};

TEST_P(CutMessages, EveryProcessServesEveryGroupOnTime) {
  const auto& [sides, offset] = GetParam();
  const auto run_until = [&](Epoch epoch, Duration after) {
    harness_.scheduler.run_for(harness_.layout.tick_of(epoch) + after - harness_.wall());
  };
  run_until(Epoch(3), 50ms);
  watch();
  run_until(calm_through_, offset);
  const uint64_t ballots = simulation_.pod.ballots;

  const auto cut = simulation_.pod.wire.cut(cut_for(sides));
  expect_reads_answered_for(10);
  simulation_.pod.wire.heal(cut);
  expect_reads_answered_for(2);
  run_until(calm_through_ + 13, 199ms);

  EXPECT_LT(in_ms(slowest_), in_ms(harness_.plan.shape.epoch));
  EXPECT_EQ(settled_, std::vector<size_t>(kServers, 13 * kServers));
  EXPECT_EQ(moves_, 0);
  EXPECT_EQ(simulation_.pod.ballots, ballots);
  EXPECT_FALSE(harness_.failure()) << harness_.failure()->detail;
}

INSTANTIATE_TEST_SUITE_P(
    Round, CutMessages,
    testing::Combine(testing::Values(Case{"OneCell", {0}}, Case{"OneCellOneWay", {1}, {}, true},
                                     Case{"TwoCellsOneWay", {0, 2}, {}, true},
                                     Case{"ALeader", {}, {0}}, Case{"AFollower", {}, {3}},
                                     Case{"ACellAndALeader", {1}, {0}}),
                     testing::Values(30ms, 140ms, 195ms)),
    [](const auto& info) {
      return fmt::format("{}At{}ms", std::get<Case>(info.param).name,
                         std::get<Duration>(info.param) / 1ms);
    });

}  // namespace
}  // namespace tenure::sim
