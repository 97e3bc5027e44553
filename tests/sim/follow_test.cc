// Followers of records: what they cost, and where they can resume.

#include <gtest/gtest.h>

#include <set>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

// With fan-out caches, or without.
class Following : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint32_t kServers = 16;

  void start(uint32_t shards, uint32_t moves_per_epoch = 0) {
    Plan plan = calm_plan(1, kServers, 5, shards);
    plan.load.moves_per_epoch = moves_per_epoch;
    plan.load.calls_per_epoch = 1;
    plan.tuning.checkpoint_bytes = 0;
    if (GetParam()) plan.tuning.most_cells_without_fanout_cache = 0;
    simulation_.emplace(plan);
    run_epochs(3);
    if (moves_per_epoch > 0) simulation_->clients.start_load();
  }

  RecordFollower& follow(uint32_t via) {
    RecordFollower& follower = followers_.emplace_back(simulation_->pod, simulation_->auditor,
                                                       simulation_->clients, false);
    follower.move_to(process(via));
    return follower;
  }

  // It ends in the middle of an epoch.
  void run_epochs(uint64_t epochs) {
    Harness& harness = simulation_->harness;
    harness.run_until(harness.epoch() + epochs, harness.plan.shape.epoch / 2);
  }

  // The bytes of all messages between processes while this runs.
  uint64_t bytes_for(const std::function<void()>& action) {
    uint64_t bytes = 0;
    simulation_->pod.hooks.sending = [&](Traffic traffic, ServerId, ServerId, ByteView message) {
      if (traffic == Traffic::kMessage) bytes += message.size();
    };
    action();
    simulation_->pod.hooks.sending = [](auto&&...) {};
    return bytes;
  }

  bool is_current(const RecordFollower& follower) {
    for (GroupId group; group.value < kServers; ++group) {
      const ownership::Table& table = follower.of(group).table();
      if (table.settled() != simulation_->auditor.settled(group)) return false;
      uint32_t index = 0;
      for (const ownership::Value value : simulation_->auditor.values_in_force(group)) {
        if (table.in_force(index++).value != value) return false;
      }
    }
    return true;
  }

  Process& process(uint32_t id) { return simulation_->pod.processes[id]; }
  consensus::Position checkpoint() {
    return simulation_->auditor.log_oracle(GroupId(0)).last_decided().record.checkpoint;
  }

  void TearDown() override {
    const auto& failure = simulation_->harness.failure();
    EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
  }

  std::optional<Simulation> simulation_;
  std::deque<RecordFollower> followers_;
};

INSTANTIATE_TEST_SUITE_P(, Following, testing::Bool());

TEST_P(Following, NeedsNoRowsAgainAcrossCheckpointsServersAndLeaders) {
  start(64, 40);
  RecordFollower& follower = follow(3);
  const consensus::Position first = checkpoint();
  for (uint32_t round = 0; round < 15; ++round) {
    run_epochs(1);
    ASSERT_TRUE(is_current(follower)) << round;
    if (round % 5 == 2) process(round / 5).crash();
    follower.move_to(process(3 + round % 13));
  }
  EXPECT_GT(checkpoint(), first);
  EXPECT_EQ(follower.tables_taken(), kServers);
}

TEST_P(Following, OneThatIsLateForACheckpointGetsRecordsAndOneFarBehindGetsRows) {
  start(64, 40);
  RecordFollower& follower = follow(3);
  const auto sleep_through = [&](uint64_t epochs) {
    follower.hold(true);
    run_epochs(epochs);
    follower.hold(false);
    run_epochs(2);
    EXPECT_TRUE(is_current(follower));
  };
  run_epochs(1);
  const consensus::Position first = checkpoint();
  for (int round = 0; round < 3; ++round) sleep_through(3);
  EXPECT_GT(checkpoint(), first);
  EXPECT_EQ(follower.tables_taken(), kServers);
  sleep_through(30);
  EXPECT_GT(follower.tables_taken(), kServers);
}

TEST_P(Following, ACalmEpochCostsByTheGroupAndNotByTheShard) {
  start(16'000);
  const uint64_t unfollowed = bytes_for([&] { run_epochs(1); });
  const RecordFollower& follower = follow(3);
  run_epochs(2);
  EXPECT_LT(bytes_for([&] { run_epochs(1); }), unfollowed + kServers * 400);
  EXPECT_TRUE(is_current(follower));
}

TEST_P(Following, AFailoverCostsByTheServerAndNotByTheShard) {
  const auto bytes_with = [&](uint32_t shards) {
    followers_.clear();
    start(shards);
    const RecordFollower& follower = follow(3);
    run_epochs(1);
    const uint64_t bytes = bytes_for([&] {
      for (uint32_t id = 0; id < kServers; id += 2) process(id).crash();
      run_epochs(1);
    });
    EXPECT_TRUE(is_current(follower));
    EXPECT_EQ(follower.of(GroupId(0)).table().held_in_force(0), 0);
    EXPECT_EQ(follower.tables_taken(), kServers);
    return bytes;
  };
  const uint64_t few = bytes_with(640);
  EXPECT_LT(bytes_with(64'000), few * 11 / 10);
}

// A fan-out cache paces records and listings apart, which would hide the leader's order.
using FollowingLeaders = Following;
INSTANTIATE_TEST_SUITE_P(, FollowingLeaders, testing::Values(false));

TEST_P(FollowingLeaders, AProcessFailsAllItsGroupsOverBeforeItListsTheMovesOfAny) {
  constexpr uint32_t kGroupsInCell = 8;
  start(kServers * 70'000);
  const RecordFollower& follower = follow(1);
  const auto groups_failed_over = [&] {
    uint32_t groups = 0;
    for (GroupId group; group.value < kGroupsInCell; ++group) {
      groups += follower.of(group).table().held_in_force(0) == 0;
    }
    return groups;
  };
  std::optional<uint32_t> at_first_listing;
  pod::WatchCall call{.early = true};
  for (GroupId group; group.value < kGroupsInCell; ++group) call.groups.push_back(group);
  const auto note = [&](const pod::SharedFailovers&) {
    if (!at_first_listing) at_first_listing = groups_failed_over();
    return true;
  };
  process(1).call([&](pod::Node& node) {
    ASSERT_TRUE(node.watch(call, {.settled = [](const auto&) { return true; }, .failovers = note}));
  });
  run_epochs(2);
  for (uint32_t id = 0; id < kServers; ++id) {
    if (id != 1) process(id).crash();
  }
  run_epochs(2);
  EXPECT_EQ(at_first_listing, kGroupsInCell);
}

TEST_P(Following, ACrowdThatChangesServersCostsThePodWhatOneFollowerDoes) {
  start(1600);
  follow(3);
  const auto move_all_to = [&](uint32_t via) {
    run_epochs(3);
    return bytes_for([&] {
      for (RecordFollower& follower : followers_) follower.move_to(process(via));
      run_epochs(1);
    });
  };
  const uint64_t alone = move_all_to(4);
  while (followers_.size() < 50) follow(4);
  EXPECT_LT(move_all_to(3), alone * 3 / 2);
  for (const RecordFollower& follower : followers_) {
    EXPECT_TRUE(is_current(follower));
    EXPECT_EQ(follower.tables_taken(), kServers);
  }
}

TEST_P(Following, ACursorThatIsNotOfTheLogIsAnsweredWithRows) {
  start(64);
  const RecordFollower& follower = follow(3);
  run_epochs(1);
  const ownership::Cursor real = follower.of(GroupId(0)).cursor();
  const std::vector<ownership::Cursor> cursors{{real.epoch, real.position - 1, real.branch},
                                               {real.epoch, UINT64_MAX, real.branch},
                                               {real.epoch, real.position, real.branch + 1},
                                               {Epoch(1), 5, 0}};
  std::vector<std::vector<bool>> had_rows(cursors.size());
  process(4).call([&](pod::Node& node) {
    for (size_t i = 0; i < cursors.size(); ++i) {
      const auto take = [&had_rows, i](const pod::SharedRecords& batch) {
        had_rows[i].push_back(!decode<ownership::Records>(*batch.at(0))->rows.empty());
        return true;
      };
      ASSERT_TRUE(node.follow({{GroupId(0)}, {cursors[i]}}, {.records = take}));
    }
    EXPECT_FALSE(node.follow({{GroupId(0)}, {real, real}}, {}));
    EXPECT_FALSE(node.follow({{GroupId(kServers)}}, {}));
  });
  run_epochs(2);
  for (const std::vector<bool>& answers : had_rows) {
    ASSERT_GE(answers.size(), 2);
    EXPECT_TRUE(answers.front());
    EXPECT_EQ(std::count(answers.begin(), answers.end(), true), 1);
  }
}

// As its own fan-out cache, it must not wait for a ration that its watches have used up.
TEST_P(Following, TheLastProcessBeginsManyKindsOfWatchAtOnce) {
  start(64);
  for (uint32_t id = 1; id < kServers; ++id) process(id).crash();
  run_epochs(3);
  std::set<int32_t> told;
  process(0).call([&](pod::Node& node) {
    for (int32_t primary = 0; primary < 8; ++primary) {
      const auto take = [&told, primary](const pod::SharedEpochs&) {
        told.insert(primary);
        return true;
      };
      ASSERT_TRUE(node.watch({.primary = primary}, {take}));
    }
  });
  run_epochs(3);
  EXPECT_EQ(told.size(), 8);
}

TEST_P(Following, AWatcherThatIsFullIsFetchedOnlyPartOfALargeTable) {
  constexpr uint32_t kShards = 1'200'000;
  start(kShards);
  size_t told = 0;
  bool has_room = false;
  pod::CallId watch;
  const auto take = [&](const pod::SharedEpochs& epochs) {
    for (const pod::SharedSettled& one : epochs) told += one->shards.size();
    return has_room;
  };
  process(3).call([&](pod::Node& node) { watch = node.watch({}, {take}).value(); });
  run_epochs(1);
  EXPECT_GT(told, 0);
  EXPECT_LT(told, kShards / 2);
  has_room = true;
  process(3).call([&](pod::Node& node) { node.resume(watch); });
  run_epochs(1);
  EXPECT_EQ(told, kShards);
}

TEST_P(Following, ACrowdBeginsOnlyAsFastAsItsListingsAreSentAndDelaysNoRunningWatch) {
  constexpr size_t kShards = 1600;
  constexpr size_t kCrowd = 200;
  start(kShards);
  size_t posted = 0;
  size_t sent = 0;
  Epoch reached;
  const auto is_behind = [&] { return posted - sent > 4 * kShards; };
  const auto note = [&](const pod::SharedEpochs& epochs) {
    reached = epochs.back()->epoch;
    return true;
  };
  const auto post = [&](const pod::SharedEpochs& epochs) {
    for (const pod::SharedSettled& one : epochs) posted += one->shards.size();
    return true;
  };
  const auto watch = [&](const pod::WatchSink& sink) {
    process(3).call([sink](pod::Node& node) { ASSERT_TRUE(node.watch({}, sink)); });
  };
  watch({.settled = note, .is_behind = is_behind});
  run_epochs(1);
  for (size_t i = 0; i < kCrowd; ++i) watch({.settled = post, .is_behind = is_behind});
  run_epochs(2);
  EXPECT_LE(posted, 5 * kShards);
  EXPECT_EQ(reached, simulation_->harness.epoch());
  for (size_t round = 0; round < kCrowd; ++round) {
    sent = posted;
    simulation_->harness.scheduler.run_for(2ms);
  }
  EXPECT_EQ(posted, kCrowd * kShards);
}

}  // namespace
}  // namespace tenure::sim
