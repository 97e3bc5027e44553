// A writer may have a group hold a value for each shard in each of the coming epochs. All that
// passes over that state, or over the log that made it, must still leave every step short.

#include <gmock/gmock.h>

#include "flooded_pod.h"

namespace tenure::sim {
namespace {

class ValuesAhead : public testing::Test, public FloodedPod {
 protected:
  ValuesAhead() : FloodedPod(200ms) {
    // The dearest order for the table that holds them.
    for (uint32_t i = 0; i < kShards; ++i) shards_[i] = i * 7919 % kShards;
    fill(kEpochs);
  }

  // So many more epochs, each as soon as the pod takes it.
  void fill(uint32_t epochs) {
    for (const Epoch end = next_ + epochs; next_ < end; ++next_) {
      while (next_ > harness.epoch() + pod::kMaxTicksAhead) run_for(1ms);
      while (!propose(next_)) run_for(20ms);
    }
  }

  bool propose(Epoch epoch) {
    const pod::ProposeCall call{epoch, shards_, std::vector<int32_t>(kShards, kVia.value),
                                std::vector<uint32_t>(kShards, epoch.value), true};
    const auto answers =
        ask<pod::Answers>([&](pod::Node& node, auto done) { return node.propose(call, done); });
    return std::ranges::count(answers.outcomes, pod::Outcome::kDecided) == kShards;
  }

  // Blank if the call is rejected.
  template <typename Answer>
  Answer ask(auto how) {
    std::optional<Answer> answer;
    call([&](pod::Node& node) {
      if (!how(node, [&](Answer given) { answer = std::move(given); })) answer.emplace();
    });
    while (!answer) run_for(2ms);
    return *std::move(answer);
  }

  // The first shard of each group.
  bool can_read(Epoch epoch) {
    const pod::ReadCall call{epoch, {0, 1, 2, 3, 4, 5, 6, 7}};
    const auto answers =
        ask<pod::Answers>([&](pod::Node& node, auto done) { return node.read(call, done); });
    return std::ranges::count(answers.outcomes, pod::Outcome::kDecided) == kServers;
  }

  static constexpr uint32_t kEpochs = 30;
  std::vector<uint32_t> shards_ = std::vector<uint32_t>(kShards);
  Epoch next_ = harness.epoch() + 25;
};

TEST_F(ValuesAhead, AreTakenOverASliceAtATime) {
  leader().crash();
  take_longest_step();
  run_for(1s);
  EXPECT_LT(take_longest_step(), kMostBlocksInStep);
  EXPECT_EQ(leader().node().led_groups().size(), kServers);
}

TEST_F(ValuesAhead, GoIntoCheckpointsOneGroupAtATime) {
  take_longest_step();
  fill(160);
  EXPECT_LT(take_longest_step(), kMostBlocksInStep);
}

TEST_F(ValuesAhead, AreSearchedForALoneReadASliceAtATime) {
  fill(160);
  harness.scheduler.run_for(15s);
  leader().crash();
  harness.scheduler.run_for(2s);
  take_longest_step();
  for (const uint64_t back : {20, 160, 70, 120}) {
    const pod::ReadCall call{next_ - back, {0}};
    const auto answers =
        ask<pod::Answers>([&](pod::Node& node, auto done) { return node.read(call, done); });
    EXPECT_THAT(answers.tags, testing::ElementsAre(call.epoch.value));
  }
  EXPECT_LT(take_longest_step(), kMostBlocksInStep);
}

TEST_F(ValuesAhead, SettleOneGroupAtATimeAfterAnOutage) {
  fill(30);
  for (Memory& memory : pod.memories) memory.pause();
  harness.scheduler.run_for(15s);
  for (Memory& memory : pod.memories) memory.resume();
  take_longest_step();
  run_for(2s);
  EXPECT_TRUE(can_read(next_ - 1));
  EXPECT_LT(take_longest_step(), kMostBlocksInStep);
}

TEST_F(ValuesAhead, AreLoadedASliceAtATimeOnFullDisks) {
  fill(70);
  for (Memory& memory : pod.memories) memory.set_disk(memory::Access::kFailed);
  run_for(500ms);
  take_longest_step();
  leader().crash();
  run_for(2s);
  EXPECT_TRUE(can_read(harness.epoch() - 20));
  EXPECT_LT(take_longest_step(), kMostBlocksInStep);
}

TEST_F(ValuesAhead, AreRecoveredASliceAtATime) {
  fill(70);
  for (const uint32_t id : {0, 1, 2, 4, 5, 6}) {
    pod.memories[id].die(Death::kKilled);
    pod.memories[id].start(Back::kEmpty);
  }
  run_for(2s);
  take_longest_step();
  uint32_t recovered = 0;
  for (GroupId group; group.value < kServers; ++group) {
    call([&, group](pod::Node& node) {
      ASSERT_TRUE(node.recover({.group = group,
                                .confirmed = true,
                                .without_vouch = true,
                                .servers_in_newest_map = kServers,
                                .answers_for_clocks = true,
                                .none_may_begin = true},
                               [&](const pod::Recovery& recovery) {
                                 EXPECT_TRUE(recovery.done) << recovery.detail;
                                 ++recovered;
                               }));
    });
  }
  while (recovered < kServers) run_for(10ms);
  EXPECT_LT(take_longest_step(), kMostBlocksInStep);
}

}  // namespace
}  // namespace tenure::sim
