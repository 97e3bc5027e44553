#include "pod/core/page.h"

#include <gmock/gmock.h>

#include "pod/core/group_set.h"

namespace tenure::pod {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

GroupSet set_of(std::initializer_list<uint32_t> groups) {
  GroupSet set;
  for (const uint32_t group : groups) set.add(GroupId(group));
  return set;
}

TEST(GroupSet, WorksAcrossWordsOfDifferentLengths) {
  EXPECT_THAT((set_of({1, 63, 64, 200}) & set_of({63, 64})).list(),
              ElementsAre(GroupId(63), GroupId(64)));
  EXPECT_THAT((set_of({1, 200}) - set_of({1})).list(), ElementsAre(GroupId(200)));
  EXPECT_TRUE((set_of({200}) & set_of({1})).empty());
  EXPECT_TRUE(set_of({63}).fits(64));
  EXPECT_FALSE(set_of({64}).fits(64));
  EXPECT_TRUE(set_of({1, 200}).meets(set_of({1})));
  EXPECT_FALSE(set_of({200}).meets(set_of({8})));
  EXPECT_TRUE(set_of({1}).is_within(set_of({1, 200})));
  EXPECT_FALSE(set_of({1, 200}).is_within(set_of({1})));
}

// The pod has 5 groups, so index i of group 2 is shard 5 * i + 2.
class PageTest : public testing::Test {
 protected:
  // In epoch 7, index 900 goes from server 1 to 2, index 3 from 1 to none, and index 4 is renewed.
  // Then a failover gives index 900 to server 3.
  static Bytes write(bool has_shares) {
    PageWriter page(has_shares);
    page.begin_listing(Epoch(6));
    page.begin_listing(Epoch(7));
    for (const int32_t server : {2, 1}) page.add(server, 900, {2, UINT32_MAX});
    for (const int32_t server : {-1, 1}) page.add(server, 3, {});
    for (const int32_t server : {4, 4}) page.add(server, 4, {4}, true);
    page.begin_listing(Epoch(9), 5);
    for (const int32_t server : {3, 2}) page.add(server, 900, {3});
    return page.finish();
  }

  const Page::Expansion& expand(Page& page, std::optional<int32_t> primary) {
    return page.expand(layout_, primary, effort_);
  }

  const Layout layout_ =
      Layout::make({.racks = {RackId(0), RackId(1), RackId(2), RackId(3), RackId(4)}}).value();
  size_t effort_ = 0;
};

TEST_F(PageTest, APageOfValuesListsEachShardOnce) {
  Page page(GroupId(2), write(false));
  const auto& [epochs, failovers] = expand(page, std::nullopt);
  ASSERT_EQ(epochs.size(), 1);
  EXPECT_EQ(epochs[0]->epoch, Epoch(7));
  EXPECT_THAT(epochs[0]->shards, ElementsAre(4502, 17, 22));
  EXPECT_THAT(epochs[0]->primaries, ElementsAre(2, -1, 4));
  EXPECT_THAT(epochs[0]->tags, ElementsAre(UINT32_MAX, 0, 0));
  EXPECT_THAT(epochs[0]->renewed, ElementsAre(22));
  ASSERT_EQ(failovers.size(), 1);
  EXPECT_EQ(failovers[0]->epoch, Epoch(9));
  EXPECT_EQ(failovers[0]->number, 5);
  EXPECT_THAT(failovers[0]->shards, ElementsAre(4502));
}

TEST_F(PageTest, AShareHasWhatItsServerGainsOrLosesThroughAnyNumberOfCaches) {
  Page all(GroupId(2), write(true));
  Page of_cell(GroupId(2), all.part_for(std::array{0, 1, 2}));
  Page own(GroupId(2), of_cell.part_for(std::array{2}));
  for (Page* page : {&all, &of_cell, &own}) {
    EXPECT_THAT(expand(*page, 2).epochs.at(0)->shards, ElementsAre(4502));
    EXPECT_THAT(expand(*page, 2).failovers.at(0)->primaries, ElementsAre(3));
  }
  EXPECT_THAT(expand(of_cell, 1).epochs.at(0)->shards, ElementsAre(4502, 17));
  EXPECT_THAT(expand(of_cell, 1).failovers, IsEmpty());
  EXPECT_THAT(expand(all, -1).epochs.at(0)->shards, ElementsAre(17));
  EXPECT_THAT(all.part_for(std::array{0}), IsEmpty());
}

TEST_F(PageTest, ReadersShareOneExpansion) {
  Page page(GroupId(2), write(true));
  const SharedSettled first = expand(page, 1).epochs.at(0);
  const size_t effort = effort_;
  EXPECT_EQ(expand(page, 1).epochs.at(0), first);
  EXPECT_EQ(effort_, effort);
}

TEST_F(PageTest, AListingThatIsCutShortIsDropped) {
  const Bytes whole = write(false);
  for (size_t size = 0; size < whole.size(); ++size) {
    Page page(GroupId(2), whole.substr(0, size));
    const auto& [epochs, failovers] = expand(page, std::nullopt);
    EXPECT_THAT(failovers, IsEmpty());
    for (const SharedSettled& settled : epochs) EXPECT_EQ(settled->shards.size(), 3);
  }
}

}  // namespace
}  // namespace tenure::pod
