#include "pod/core/failover_cache.h"

#include <gmock/gmock.h>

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
}

class FailoverCacheTest : public testing::Test {
 protected:
  // Shard 10 goes from server 1 to 2, and shard 11 from server 1 to 3.
  static Failover failover(uint32_t group, uint32_t number) {
    return {GroupId(group), Epoch(5), number, {10, 11}, {2, 3}, {0, 0}, {{0, 1}, {1, 1}}};
  }

  std::vector<uint32_t> shards_for(std::vector<int32_t> primaries, FailoverCursor& reader,
                                   size_t most_effort = SIZE_MAX) {
    std::vector<uint32_t> shards;
    size_t effort = 0;
    for (const auto& part : cache.read(set_of({0, 1}), primaries, reader, effort, most_effort)) {
      shards.insert(shards.end(), part->shards.begin(), part->shards.end());
    }
    return shards;
  }

  FailoverCache cache{2};
  FailoverCursor cursor;
};

TEST_F(FailoverCacheTest, AFilterPassesWhatItsServerGainsOrHasHad) {
  cache.add({failover(0, 0)});
  std::array<FailoverCursor, 4> readers;
  EXPECT_THAT(shards_for({1}, readers[0]), ElementsAre(10, 11));
  EXPECT_THAT(shards_for({3}, readers[1]), ElementsAre(11));
  EXPECT_THAT(shards_for({4}, readers[2]), IsEmpty());
  EXPECT_THAT(shards_for({1, 3}, readers[3]), ElementsAre(10, 11));
}

TEST_F(FailoverCacheTest, WhatPassedAFilterPassesItAgainInTheNextCache) {
  FailoverCache upstream(2);
  upstream.add({failover(0, 0)});
  size_t effort = 0;
  cache.add(upstream.read(GroupId(0), std::array{1}, 0, effort));
  EXPECT_THAT(shards_for({1}, cursor), ElementsAre(10, 11));
}

TEST_F(FailoverCacheTest, AReaderGetsEachOnceAndGoesOnWhereItsEffortEnded) {
  cache.add({failover(0, 0), failover(1, 0)});
  EXPECT_FALSE(cache.add({failover(0, 0)}));
  EXPECT_THAT(shards_for({2}, cursor, 1), ElementsAre(10));
  EXPECT_TRUE(cache.has_news(set_of({0, 1}), cursor));
  EXPECT_THAT(shards_for({2}, cursor), ElementsAre(10));
  EXPECT_FALSE(cache.has_news(set_of({0, 1}), cursor));
  EXPECT_THAT(shards_for({2}, cursor), IsEmpty());
}

TEST_F(FailoverCacheTest, DropsWhatAPeerHasGarbled) {
  Failover uneven = failover(0, 0);
  uneven.tags.pop_back();
  Failover astray = failover(0, 0);
  astray.predecessors[0].entry = 2;
  EXPECT_FALSE(cache.add({uneven, astray, failover(2, 0), failover(0, UINT32_MAX)}));
  EXPECT_EQ(cache.entries(), 0);
}

TEST_F(FailoverCacheTest, ForgetsByGroup) {
  cache.add({failover(0, 0), failover(0, 1), failover(1, 0)});
  cache.forget(set_of({0}));
  EXPECT_EQ(cache.next_of(GroupId(0)), 0);
  EXPECT_EQ(cache.next_of(GroupId(1)), 1);
  EXPECT_EQ(cache.entries(), 2);
}

}  // namespace
}  // namespace tenure::pod
