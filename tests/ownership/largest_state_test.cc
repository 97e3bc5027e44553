#include <gtest/gtest.h>

#include "ownership/candidates.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

// A leader needs the last MiB of a write for other things.
constexpr size_t kMostCheckpointBytes = 31 << 20;

// The group grew by steps, and each shard got the longest list that was then allowed.
TEST(DISABLED_LargestSettledState, FitsInACheckpoint) {
  const Epoch epoch(uint64_t{1} << 28);
  Snapshot snapshot{.settled = epoch, .is_decision = true, .last_loss = Loss{Epoch(1), Epoch(2)}};
  snapshot.values.assign(kMaxShardsPerGroup, {.primary = 200, .tag = 1U << 31});
  snapshot.tenures_began.assign(kMaxShardsPerGroup, epoch);
  snapshot.set_since_loss.assign(kMaxShardsPerGroup, 1);
  for (uint32_t shards = 1; shards <= kMaxShardsPerGroup; ++shards) {
    CandidateSet& set = snapshot.sets.emplace_back(CandidateSet{.version = 200});
    const size_t longest = std::min<size_t>(kMaxCandidates, 3 * kMaxShardsPerGroup / shards);
    for (ServerId id(200); set.servers.size() < longest; ++id) set.servers.push_back(id);
  }
  Table table(1);
  ASSERT_TRUE(table.restore(encode(snapshot)));
  EXPECT_LE(table.snapshot().size(), kMostCheckpointBytes);
}

}  // namespace
}  // namespace tenure::ownership
