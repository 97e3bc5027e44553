#include "pod/serving/tenures.h"

#include <gtest/gtest.h>

#include "base/planted.h"

namespace tenure::pod {
namespace {

// A shard fails over to this server and on to another, and only then does the first epoch settle.
size_t events_after_two_hops() {
  const TenureNews gain{.epoch = Epoch(5), .gained = {{.shard = 7}}};
  Tenures tenures;
  tenures.take({gain, {.epoch = Epoch(6), .lost = {7}}}, Epoch(5), /*map_version=*/1);
  tenures.take({gain}, Epoch(6), /*map_version=*/1);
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
