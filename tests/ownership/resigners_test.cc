#include <gtest/gtest.h>

#include "ownership/table.h"

namespace tenure::ownership {
namespace {

Table table_held_by_server_0(uint32_t shards) {
  Table table(shards);
  Seal seal{Epoch(1)};
  for (uint32_t index = 0; index < shards; ++index) seal.changes.push_back({index, {0}});
  table.apply(seal);
  return table;
}

void resign(Table& table, uint32_t first, uint32_t end, int32_t taker) {
  HandOver record{{table.settled() + 1}};
  for (uint32_t index = first; index < end; ++index) {
    record.moves.values.push_back({index, {taker}});
    record.resigned.push_back(index);
  }
  ASSERT_TRUE(table.apply(encode(Change(record))));
  table.apply(Seal{table.settled() + 1});
}

TEST(Resigners, LapseWhenTheShardGoesBackToOneOfThem) {
  Table table = table_held_by_server_0(1);
  resign(table, 0, 1, /*taker=*/1);
  resign(table, 0, 1, /*taker=*/2);
  EXPECT_EQ(table.resigners_of(0), (ServerList{ServerId(0), ServerId(1)}));
  resign(table, 0, 1, /*taker=*/0);
  EXPECT_EQ(table.resigners_of(0), ServerList{ServerId(2)});
}

TEST(Resigners, OfOneShardAreFewerThanASetCanHave) {
  Table table = table_held_by_server_0(1);
  for (int32_t taker = 1; taker < 100; ++taker) {
    resign(table, 0, 1, taker);
    EXPECT_LT(table.resigners_of(0).size(), kMaxCandidates);
  }
}

TEST(Resigners, AreLimitedAlikeInATableAndInOneThatWasRestoredFromIt) {
  constexpr uint32_t kMost = Resigners::kMost;
  Table table = table_held_by_server_0(kMost + 2);
  resign(table, 0, kMost, /*taker=*/1);
  table.apply(std::vector{NewSet{0, {ServerId(1)}}});
  Table restored = table.blank();
  ASSERT_TRUE(restored.restore(table.snapshot()));
  for (Table* each : {&table, &restored}) {
    resign(*each, kMost, kMost + 2, /*taker=*/1);
    EXPECT_EQ(each->resigners_of(0), ServerList());
    EXPECT_EQ(each->resigners_of(kMost), ServerList{ServerId(0)});
    EXPECT_EQ(each->resigners_of(kMost + 1), ServerList());
  }
}

TEST(Resigners, AHandOverOfFormat4HasNone) {
  Table table = table_held_by_server_0(1);
  Bytes old = encode(Change(HandOver{{Epoch(2), {{0, {1}}}}}));
  old.pop_back();
  ASSERT_TRUE(table.apply(old));
  EXPECT_EQ(table.in_force(0).value.primary, 1);
  EXPECT_EQ(table.resigners_of(0), ServerList());
}

}  // namespace
}  // namespace tenure::ownership
