#include "pod/serving/tenures.h"

#include <gtest/gtest.h>

namespace tenure::pod {
namespace {

TEST(ServedTenures, AreNeverToldTheSetOfALaterShardOfTheSameNumber) {
  Tenures tenures;
  std::vector<ServeEvent> events;
  uint64_t numbers = 0;
  const TenureNews gain{.kind = TenureNews::Kind::kGained, .shard = 7, .epoch = Epoch(5)};
  tenures.take({&gain, 1}, Epoch(6), /*map_version=*/1);
  tenures.tell(events, numbers, {});

  const CandidatesAnswer own{{3, {ServerId(1)}}};
  CandidatesAnswer deleted = own;
  deleted.is_vacant = true;
  CandidatesAnswer successors = own;
  successors.born = Epoch(9);
  for (const CandidatesAnswer& set : {deleted, successors}) tenures.take_set(7, Epoch(5), set);
  EXPECT_FALSE(tenures.has_news());
  tenures.take_set(7, Epoch(5), own);
  EXPECT_TRUE(tenures.has_news());
}

}  // namespace
}  // namespace tenure::pod
