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
    stream_.take(columns(0, epoch, entries), violations_);
  }
  void tell_early(uint64_t epoch, const Entry& entry) {
    stream_.take(Failover{columns(0, epoch, {entry})}, violations_);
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

TEST_F(OwnShards, FailoversThatTakeOrGiveAShardPass) {
  tell(2, {{0, {0, 0}}});
  tell_early(3, {0, {1, 0}});
  tell_early(4, {2, {0, 7}});
  EXPECT_EQ(violations(), 0);
}

TEST_F(OwnShards, AFailoversValueMustBeTheDecidedOne) {
  tell(2, {{0, {0, 0}}});
  tell_early(3, {0, {-1, 0}});
  EXPECT_EQ(violations_.count(Rule::kForm), 1);
  tell_early(3, {0, {0, 0}});
  EXPECT_EQ(violations(), 2);
  EXPECT_EQ(violations_.count(Rule::kAgreement), 1);
}

TEST_F(OwnShards, AFailoverBetweenOtherServersIsNotSent) {
  tell(2, {{0, {0, 0}}});
  tell_early(3, {2, {2, 0}});
  EXPECT_EQ(violations(), 1);
  EXPECT_EQ(violations_.count(Rule::kFilter), 1);
}

// Server 0 keeps shard 2 in new tenures: with a new tag in epoch 6, and with the same in epoch 7.
class Renewals : public OwnShards {
 protected:
  Renewals() {
    story_.at(1201).tell(Watched{kMeasuredWatcher, renewal_in(6)});
    story_.at(1401).tell(Watched{kMeasuredWatcher, renewal_in(7)});
    story_.at(1601).settle(8);
  }

  static pod::Settled renewal_in(uint64_t epoch) {
    pod::Settled settled = columns(0, epoch, {kRenewed});
    settled.renewed = {kRenewed.shard};
    return settled;
  }
  void tell_renewal(uint64_t epoch) { stream_.take(renewal_in(epoch), violations_); }

  static constexpr Entry kRenewed{2, {0, 0}};
};

TEST_F(Renewals, AStreamThatTellsThemPasses) {
  tell(5, {{2, {0, 8}}});
  tell_renewal(6);
  tell_renewal(7);
  tell(8);
  EXPECT_EQ(violations(), 0);
  EXPECT_EQ(unchecked_, 0);
}

TEST_F(Renewals, OneThatChangesNoValueMustBeTold) {
  tell(6, {kRenewed});
  tell(7);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Renewals, OneMustBeMarked) {
  tell(5, {{2, {0, 8}}});
  tell(6, {kRenewed});
  EXPECT_EQ(violations(), 1);
}

TEST_F(Renewals, OneThatOtherWatchersWereNotToldIsAViolation) {
  tell(7, {kRenewed});
  tell_renewal(8);
  EXPECT_EQ(violations(), 1);
}

TEST_F(Renewals, WithoutOneAnUnchangedValueIsNotListed) {
  tell(7, {kRenewed});
  tell(8, {kRenewed});
  EXPECT_EQ(violations(), 1);
}

// Shard 0 goes from server 0 to server 1 in epoch 3, and back in epoch 4.
class Fences : public OwnShards {
 protected:
  Fences() {
    tell(2, {{0, {0, 0}}});
    other_.take(columns(0, 2, {}), violations_);
    other_.take(Failover{columns(0, 3, {{0, {1, 0}}})}, violations_);
  }

  uint64_t fenced_out() {
    const OwnStream* const streams[] = {&stream_, &other_};
    check_fences(story_.geometry, streams, violations_);
    return violations_.count(Rule::kFence);
  }

  OwnStream other_{story_.geometry, ServerId(1)};
};

TEST_F(Fences, AServerThatHearsOfNeitherHopIsFencedOut) {
  EXPECT_EQ(fenced_out(), 0);  // Its stream is only behind.
  tell(3);
  tell(4);
  EXPECT_EQ(fenced_out(), 1);
}

TEST_F(Fences, TheLastFailoverAloneGivesItANewToken) {
  tell_early(4, {0, {0, 0}});
  tell(3, {{0, {1, 0}}});
  tell(4, {{0, {0, 0}}});
  EXPECT_EQ(fenced_out(), 0);
  EXPECT_EQ(stream_.beliefs().at(0).token, Epoch(4));
}

}  // namespace
}  // namespace tenure::bench
