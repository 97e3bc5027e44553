#include "pod/deciding/tenure_pages.h"

#include <gtest/gtest.h>

#include "fabric/frame.h"
#include "pod/core/tenure_news.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

size_t bytes_of_page_after(int changes_of_one_set) {
  const Layout layout = Layout::make(shape_of(5)).value();
  ownership::Table table(1);
  table.apply(ownership::Seal{Epoch(1), {{0, {2}}}});
  for (int count = 0; count < changes_of_one_set; ++count)
    table.apply(std::vector{ownership::NewSet{0, {ServerId(2), ServerId(count % 2)}}});
  table.apply(ownership::Seal{Epoch(2)});
  Page shares(GroupId(0), {});
  uint64_t effort = 0;
  return tenures_in(shares, {}, Topic::changes(Epoch(2)), Topic::changes(Epoch(3)), layout, table,
                    effort)
      .size();
}

TEST(PageOfTenures, HasASetOnceHoweverOftenItHasChanged) {
  EXPECT_GT(bytes_of_page_after(1), 0);
  EXPECT_EQ(bytes_of_page_after(100), bytes_of_page_after(1));
}

// A page ends with the epoch in which it passes 32,768 entries. So at most it has those, and every
// shard once more as gained, as lost and as changed.
TEST(PageOfTenures, AtItsLargestFitsInAFrame) {
  constexpr size_t kRows = ownership::kMaxShardsPerGroup + (1 << 15);
  constexpr size_t kRestOfDelivery = 4 << 20;
  const Epoch last(uint64_t{1} << 41);  // Seventy years of the shortest epochs.
  const CandidatesAnswer set{
      {1 << 27, ownership::ServerList(ownership::kMaxCandidates, ServerId(kMaxServers - 1))},
      last,
      true,
      last};
  const size_t bytes_of_row = encode(TenureNews::Gain{UINT32_MAX, true, set}).size() +
                              encode(uint32_t{UINT32_MAX}).size() +
                              encode(TenureNews::Set{UINT32_MAX, last, set}).size();
  EXPECT_LE(kRows * bytes_of_row + kRestOfDelivery, fabric::kMaxFrameBytes);
}

}  // namespace
}  // namespace tenure::pod
