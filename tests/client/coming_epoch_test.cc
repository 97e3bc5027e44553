#include "client/coming_epoch.h"

#include <gtest/gtest.h>

namespace tenure::client {
namespace {

// Ten seconds after genesis, with four groups on time.
v1::StatusResponse pod_with_epochs_of(uint32_t epoch_ms) {
  v1::StatusResponse pod;
  pod.set_epoch_ms(epoch_ms);
  pod.set_genesis_unix_ns(1'000'000'000);
  pod.set_memories_time_unix_ns(11'000'000'000);
  pod.set_pod_time_unix_ns(11'000'000'000);
  for (int group = 0; group < 4; ++group) pod.add_groups()->set_led(true);
  return pod;
}

TEST(ComingEpoch, NeedsTheLeaderOfTheShardsGroupOrElseAnyLeader) {
  v1::StatusResponse pod = pod_with_epochs_of(200);
  pod.mutable_groups(1)->set_led(false);
  EXPECT_TRUE(lacks_leader(pod, std::vector<uint32_t>{4, 5}));
  EXPECT_FALSE(lacks_leader(pod, std::vector<uint32_t>{4, 6}));
  EXPECT_FALSE(lacks_leader(pod, {}));
  for (auto& group : *pod.mutable_groups()) group.set_led(false);
  EXPECT_TRUE(lacks_leader(pod, {}));
}

TEST(ComingEpoch, IsThatOfTheShardsOwnGroup) {
  v1::StatusResponse pod = pod_with_epochs_of(200);
  pod.mutable_groups(1)->set_settled_epoch(3000);
  pod.mutable_groups(1)->set_ahead_ms(590'000);
  pod.set_pod_time_unix_ns(601'000'000'000);
  pod.mutable_groups(2)->set_behind_ms(4000);
  pod.mutable_groups(3)->set_led(false);
  EXPECT_EQ(coming_epoch_in(pod, 4), 51);
  EXPECT_EQ(coming_epoch_in(pod, 5), 3002);
  EXPECT_EQ(coming_epoch_in(pod, 6), 31);
  EXPECT_EQ(coming_epoch_in(pod, 7), 3002);
  EXPECT_EQ(coming_epoch_in(pod), 3002);
}

TEST(ComingEpoch, GoesByTheClocksOfTheGroupsOwnMemories) {
  v1::StatusResponse pod = pod_with_epochs_of(200);
  pod.mutable_groups(0)->set_time_unix_ns(31'000'000'000);
  pod.mutable_groups(1)->set_time_unix_ns(7'000'000'000);
  pod.mutable_groups(1)->set_behind_ms(4000);
  EXPECT_EQ(coming_epoch_in(pod, 0), 151);
  EXPECT_EQ(coming_epoch_in(pod, 1), 31);
}

TEST(ComingEpoch, IsBeyondThoseThatARecoveryGaveUp) {
  v1::StatusResponse pod = pod_with_epochs_of(200);
  pod.mutable_groups(1)->set_settled_epoch(113);
  EXPECT_EQ(coming_epoch_in(pod, 4), 51);
  EXPECT_EQ(coming_epoch_in(pod, 5), 114);
  EXPECT_EQ(coming_epoch_in(pod), 114);
  EXPECT_FALSE(is_too_soon_to_propose(pod, {}));

  pod.mutable_groups(1)->set_settled_epoch(114);
  EXPECT_TRUE(is_too_soon_to_propose(pod, {}));
  EXPECT_TRUE(is_too_soon_to_propose(pod, std::vector<uint32_t>{4, 5}));
  EXPECT_FALSE(is_too_soon_to_propose(pod, std::vector<uint32_t>{4, 6}));
}

TEST(ComingEpoch, IsNeverSoFarAwayAsToBeRefused) {
  EXPECT_LE(coming_epoch_in(pod_with_epochs_of(1)), 10'000 + 64);
}

}  // namespace
}  // namespace tenure::client
