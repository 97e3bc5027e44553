#include "lab/bench/check/own_shards.h"

#include <gtest/gtest.h>

#include "bench/story.h"

namespace tenure::bench {
namespace {

// In group 0, server 0 loses shard 0 in epoch 3, gains shard 2 in epoch 4, and has its tag changed
// in epoch 5. The stream is server 0's.
class OwnShards : public testing::Test {
 protected:
  OwnShards() {
    story_.at(401).settle(2);
    story_.at(601).settle(3, {{0, {1, 0}}});
    story_.at(801).settle(4, {{2, {0, 7}}});
    story_.at(1001).settle(5, {{2, {0, 8}}});
  }

  void tell(uint64_t epoch, const std::vector<Entry>& entries = {}) {
    pod::Settled settled{GroupId(0), Epoch(epoch)};
    for (const auto& [shard, value] : entries) {
      settled.shards.push_back(shard);
      settled.primaries.push_back(value.primary);
      settled.tags.push_back(value.tag);
    }
    stream_.take(settled, violations_);
  }

  uint64_t violations() {
    const History& history = story_.checker.group(GroupId(0)).history();
    const OwnStream* const streams[] = {&stream_};
    unchecked_ = check_own_streams(story_.geometry, GroupId(0), history, streams, violations_);
    return violations_.count();
  }

  Story story_;
  OwnStream stream_{story_.geometry, ServerId(0)};
  Violations violations_;
  uint64_t unchecked_ = 0;
};

TEST_F(OwnShards, AStreamThatTellsJustWhatConcernsItsServerPasses) {
  tell(2, {{0, {0, 0}}});
  tell(3, {{0, {1, 0}}});
  tell(4, {{2, {0, 7}}});
  tell(5, {{2, {0, 8}}});
  EXPECT_EQ(violations(), 0);
  EXPECT_EQ(unchecked_, 0);
}

TEST_F(OwnShards, AFirstListingMustBeComplete) {
  tell(2);
  EXPECT_EQ(violations(), 1);
}

TEST_F(OwnShards, ALossMustBeTold) {
  tell(2, {{0, {0, 0}}});
  tell(3);
  EXPECT_EQ(violations(), 1);
}

TEST_F(OwnShards, AGainMustBeToldInItsOwnEpoch) {
  tell(3);
  tell(4);
  tell(5, {{2, {0, 7}}, {2, {0, 8}}});
  EXPECT_EQ(violations(), 1);
}

TEST_F(OwnShards, AValueMustBeTheDecidedOne) {
  tell(4, {{2, {0, 8}}});
  EXPECT_EQ(violations(), 1);
}

TEST_F(OwnShards, GapsAndRepeatsAreViolations) {
  tell(3);
  tell(3);
  tell(5);
  EXPECT_EQ(violations_.count(Rule::kWatchOrder), 2);
}

TEST_F(OwnShards, WhatLiesBeyondTheHistoryIsCountedAsUnchecked) {
  tell(6, {{2, {0, 8}}});
  EXPECT_EQ(violations(), 0);
  EXPECT_EQ(unchecked_, 1);
}

}  // namespace
}  // namespace tenure::bench
