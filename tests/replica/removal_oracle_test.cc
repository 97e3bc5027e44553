// The oracle may excuse the removal of a last good copy only by lost disks that the pod cannot see.
#include <gtest/gtest.h>

#include "lab/sim/replica_oracle.h"

namespace tenure::sim {
namespace {

// One write is answered on three members. Two of them then lose their disks.
class RemovalOfALastGoodCopy : public testing::Test {
 protected:
  RemovalOfALastGoodCopy() {
    const ReplicaOracle::OpenCall open = oracle_.begin(0, 0, /*is_write=*/true);
    const WriteList written{open.call.write};
    for (const ServerId id : all_) disks_[id.value][0].lists[0] = written;
    oracle_.answer(open, written, all_, all_.size(), all_);
    for (const ServerId id : {first_, second_}) {
      oracle_.note_bad_disk(0, id, StoredCopy(), all_);
      disks_[id.value][0] = {};
    }
  }

  void remove_from(const replica::Servers& set) {
    ASSERT_FALSE(harness_.failure());
    oracle_.forget_dropped_disks([&](uint32_t) { return set; });
    oracle_.note_removal(0, leaver_, /*others=*/2);
  }

  const ServerId leaver_{0};
  const ServerId first_{1};
  const ServerId second_{2};
  const replica::Servers all_{leaver_, first_, second_};
  Harness harness_{calm_plan(1, 3, 3, 6)};
  std::vector<ReplicaOracle::Disk> disks_{3, ReplicaOracle::Disk(harness_.plan.shape.shards)};
  ReplicaOracle oracle_{harness_, disks_};
};

TEST_F(RemovalOfALastGoodCopy, IsExcusedIfTheSetStillHadBothLostDisks) {
  remove_from(all_);
  EXPECT_FALSE(harness_.failure());
  EXPECT_TRUE(oracle_.is_beyond_help(0));
}

TEST_F(RemovalOfALastGoodCopy, FailsTheRunIfTheSetHadDroppedOneBefore) {
  remove_from({leaver_, first_});
  EXPECT_TRUE(harness_.failure());
  EXPECT_FALSE(oracle_.is_beyond_help(0));
}

}  // namespace
}  // namespace tenure::sim
