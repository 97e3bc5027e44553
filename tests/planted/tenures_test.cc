#include "pod/serving/tenures.h"

#include <gtest/gtest.h>

#include "base/planted.h"

namespace tenure::pod {
namespace {

// A shard fails over to this server and on to another, and only then does the first epoch settle.
size_t events_after_two_hops() {
  const TenureNews gain{.kind = TenureNews::Kind::kGained, .shard = 7, .epoch = Epoch(5)};
  const TenureNews loss{.kind = TenureNews::Kind::kLost, .shard = 7, .epoch = Epoch(6)};
  Tenures tenures;
  tenures.take(std::vector{gain, loss}, Epoch(5), /*map_version=*/1);
  tenures.take(std::vector{gain}, Epoch(6), /*map_version=*/1);
  std::vector<ServeEvent> events;
  uint64_t numbers = 0;
  tenures.tell(events, numbers, {});
  return events.size();
}

TEST(UnguardedTenures, ALateSealGivesBackAShardThatHasMovedOn) {
  EXPECT_EQ(events_after_two_hops(), 0);
  planted_bug = Bug::kServeLastNewsWins;
  EXPECT_EQ(events_after_two_hops(), 1);
  planted_bug = Bug::kNone;
}

}  // namespace
}  // namespace tenure::pod
