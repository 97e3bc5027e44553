#include "lab/bench/measure/writable.h"

#include <gtest/gtest.h>

namespace tenure::bench {
namespace {

// Server 0 leads shard 0 and is a backup of shard 1. It dies at 100 ms.
class Writable : public testing::Test {
 protected:
  Writable() {
    gain(10ms, 0, 0, 1, {0, 1});
    gain(10ms, 1, 1, 1, {1, 0});
    faults_.strikes.push_back({.at = Instant(100ms), .servers = {ServerId(0)}});
  }

  void change(Duration at, uint32_t server, uint32_t shard, uint64_t token,
              std::vector<uint32_t> set, bool is_gained = false) {
    told_.push_back({ServerId(server),
                     at,
                     {{shard, Epoch(token), is_gained, false, {set.begin(), set.end()}}}});
  }
  void gain(Duration at, uint32_t server, uint32_t shard, uint64_t token,
            std::vector<uint32_t> set) {
    change(at, server, shard, token, std::move(set), true);
  }
  Elapsed measure() {
    const Geometry geometry{.racks = std::vector<RackId>(3), .shards = 2, .groups = 1};
    return until_writable(geometry, told_, faults_, Instant(1s), violations_).at(0).value();
  }

  std::vector<TenureNotes> told_;
  FaultLog faults_;
  Violations violations_;
};

TEST_F(Writable, WaitsForTheNewPrimaryToDropTheOld) {
  change(150ms, 1, 1, 1, {1});
  gain(160ms, 1, 0, 2, {0, 1});
  change(170ms, 1, 0, 2, {1});
  EXPECT_EQ(measure().time, 70ms);
  EXPECT_EQ(violations_.count(), 0);
}

TEST_F(Writable, WaitsForAShardThatOnlyHadABackupThere) {
  gain(160ms, 1, 0, 2, {1});
  EXPECT_FALSE(measure().finished);
  change(230ms, 1, 1, 1, {1});
  EXPECT_EQ(measure().time, 130ms);
}

TEST_F(Writable, CountsNoChangeByAFormerPrimary) {
  gain(160ms, 1, 0, 2, {1});
  gain(50ms, 2, 1, 2, {2, 0});
  change(150ms, 1, 1, 1, {1});
  EXPECT_FALSE(measure().finished);
}

TEST_F(Writable, LeavesOutAShardWithNoLiveCopy) {
  change(20ms, 0, 0, 1, {0});
  change(150ms, 1, 1, 1, {1});
  EXPECT_EQ(measure().time, 50ms);
}

TEST_F(Writable, ATokenThatIsGivenTwiceIsAViolation) {
  gain(160ms, 1, 0, 1, {1});
  measure();
  EXPECT_EQ(violations_.count(Rule::kFence), 1);
}

}  // namespace
}  // namespace tenure::bench
