// A restart that was announced moves no shard, and its end lets shards fail over again.

#include "sim/restart_scripts.h"

namespace tenure::sim {
namespace {

class AnnouncedRestart : public Restarts {
 protected:
  int64_t held_by(ServerId server) {
    int64_t held = 0;
    for (GroupId group; group.value < harness().layout.groups(); ++group) {
      held += std::ranges::count(simulation_->auditor.values_in_force(group), server.value,
                                 &ownership::Value::primary);
    }
    return held;
  }
  std::set<ServerId> awaited() {
    std::set<ServerId> servers;
    for (const pod::GroupStatus& group : status_of(*simulation_, 500ms).groups)
      servers.insert(group.awaited_in_restart.begin(), group.awaited_in_restart.end());
    return servers;
  }
};

class RestartOfAll : public AnnouncedRestart,
                     public testing::WithParamInterface<std::tuple<uint64_t, bool, int>> {};

TEST_P(RestartOfAll, MovesNoShardRenewsEveryTenureAndLeavesAtMostASecondWithoutEpochs) {
  const auto [seed, keepalive, spread_ms] = GetParam();
  start_pod(seed, keepalive);
  ASSERT_EQ(decide(0, pod::Restart{1min}).verdict, kDecided);
  run_for(400ms);
  const Instant began = harness().now();
  restart_all(spread_ms * 1ms);
  EXPECT_LE(watch_epochs_for(spread_ms * 1ms + 2s) / 1ms, 1000);
  EXPECT_THAT(awaited(), testing::IsEmpty());
  ASSERT_EQ(decide(0, pod::Restart{}).verdict, kDecided);
  run_for(1s);
  EXPECT_EQ(moves(), 0);
  for (GroupId group; group.value < harness().layout.groups(); ++group) {
    for (uint32_t index = 0; index < harness().layout.shards_in(group); ++index) {
      ASSERT_GT(simulation_->auditor.given_at(group, index), began);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestartOfAll,
                         testing::Combine(testing::Values<uint64_t>(1, 3), testing::Bool(),
                                          testing::Values(1, 300, 3000)));

TEST_F(AnnouncedRestart, KeepsTheShardsOfAServerThatStaysAwayOnlyUntilItsTimeIsUp) {
  start_pod(1, /*keepalive=*/false);
  const ServerId away(5);
  ASSERT_EQ(decide(0, pod::Restart{3s}).verdict, kDecided);
  run_for(400ms);
  pod().process(away).exit();
  run_for(1s);
  EXPECT_THAT(awaited(), testing::ElementsAre(away));
  run_for(1s);
  EXPECT_EQ(moves(), 0);
  run_for(400ms);
  EXPECT_EQ(held_by(away), 0);
}

TEST_F(AnnouncedRestart, CanBeEndedEarly) {
  start_pod(1, /*keepalive=*/true);
  const ServerId away(5);
  ASSERT_EQ(decide(0, pod::Restart{1min}).verdict, kDecided);
  run_for(400ms);
  pod().process(away).crash();
  run_for(1s);
  ASSERT_GT(held_by(away), 0);
  ASSERT_EQ(decide(0, pod::Restart{}).verdict, kDecided);
  run_for(400ms);
  EXPECT_EQ(held_by(away), 0);
}

TEST(RestartWindow, ThatAClockFarAheadHasDatedSuspendsNothing) {
  const ownership::RestartWindow window{WallTime(24h), 1min};
  EXPECT_EQ(window.left_at(WallTime(23h)), 0ns);
  EXPECT_EQ(window.left_at(WallTime(24h - 1s)), 61s) << "clocks may differ a little";
  EXPECT_EQ(window.left_at(WallTime(25h)), 0ns);
}

}  // namespace
}  // namespace tenure::sim
