#include "ownership/candidate_store.h"

#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "ownership/packed.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

using Source = CandidateStore::Source;
using testing::ElementsAre;
using testing::ElementsAreArray;

std::vector<ServerId> servers(std::initializer_list<uint32_t> ids) {
  return {ids.begin(), ids.end()};
}

TEST(CandidateStore, ASetOutranksEveryListAndAListOnlyEarlierOnes) {
  CandidateStore store;
  store.put_list(3, 7, servers({1, 2}));
  store.put_list(3, 6, servers({4}));
  store.put_list(3, 7, servers({4}));
  EXPECT_THAT(store.servers_of(3), ElementsAreArray(servers({1, 2})));
  EXPECT_EQ(store.version_of(3), 0);
  store.put_list(3, 8, {});
  EXPECT_EQ(store.source_of(3), Source::kList);
  EXPECT_TRUE(store.servers_of(3).empty());
  store.put_set(3, 1, servers({5}));
  store.put_list(3, 9, servers({4}));
  EXPECT_THAT(store.servers_of(3), ElementsAre(ServerId(5)));
  EXPECT_EQ(store.source_of(2), Source::kDrawn);
  EXPECT_EQ(store.source_of(4), Source::kDrawn);
}

TEST(CandidateStore, AgreesWithAPlainMapThroughChangesAndCheckpoints) {
  struct Plain {
    Source source{};
    uint64_t number = 0;
    std::vector<ServerId> servers;
  };
  constexpr uint32_t kShards = 40;
  Random random(1);
  CandidateStore store;
  std::map<uint32_t, Plain> plain;
  for (int step = 0; step < 20'000; ++step) {
    const uint32_t index = random.below(kShards);
    std::vector<ServerId> list(random.below(kMaxCandidates + 1));
    for (ServerId& id : list) id = ServerId(random.below(kMaxServers));
    Plain& expected = plain[index];
    if (index % 2 == 0 && random.below(10) == 0) {
      expected = {Source::kSet, store.version_of(index) + 1, list};
      store.put_set(index, expected.number, list);
    } else {
      const uint64_t ticket = (uint64_t{1} << 40) + step - random.below(200);
      if (expected.source != Source::kSet && ticket > expected.number)
        expected = {Source::kList, ticket, list};
      store.put_list(index, ticket, list);
    }
    if (step % 1000 == 0) store = decode<CandidateStore>(encode(store)).value();
    const uint32_t seen = random.below(kShards);
    ASSERT_EQ(store.source_of(seen), plain[seen].source);
    ASSERT_THAT(store.servers_of(seen), ElementsAreArray(plain[seen].servers));
    ASSERT_EQ(store.version_of(seen), plain[seen].source == Source::kSet ? plain[seen].number : 0);
  }
}

TEST(CandidateStore, RefusesBytesThatAreNoStore) {
  const auto decodes = [](uint32_t source, uint32_t length, uint32_t number, size_t servers) {
    Bytes bytes = "\x01";
    for (const uint32_t field : {source, length, 0U, number, 0U})
      put_column(bytes, std::vector{field});
    put_column(bytes, std::vector(servers, 7U));
    return decode<CandidateStore>(bytes).has_value();
  };
  EXPECT_TRUE(decodes(1, 1, 1, 1));
  EXPECT_FALSE(decodes(1, 1, 1, 0)) << "a server is missing";
  EXPECT_FALSE(decodes(0, 1, 0, 1)) << "drawn, with a server";
  EXPECT_FALSE(decodes(2, 1, 0, 1)) << "a set of version 0";
  EXPECT_FALSE(decodes(1, 17, 1, 17)) << "too long";
  EXPECT_FALSE(decodes(17, 1, 1, 1)) << "no such source";
  EXPECT_FALSE(decode<CandidateStore>(Bytes("\xff\xff\xff\x7f", 4))) << "more than the bytes";
}

TEST(NewLists, OneListIsOneSmallRecord) {
  const Change record = NewLists{300, {{5000, servers({3, 17, 40})}}};
  EXPECT_LE(encode(record).size(), 13);
}

TEST(NewLists, WaitForTheirShardsThroughACheckpoint) {
  Table table(2);
  ASSERT_TRUE(table.apply(encode(Change(NewLists{1, {{5, servers({3})}}}))));
  ASSERT_TRUE(table.restore(table.snapshot()));
  ASSERT_TRUE(table.apply(encode(Change(Growth{6}))));
  EXPECT_THAT(table.chosen().servers_of(5), ElementsAre(ServerId(3)));
}

TEST(NewLists, AreRefusedUnlessTheirColumnsFit) {
  const Table table(2);
  NewLists record{1, {{0, servers({3, 4})}}};
  EXPECT_TRUE(table.can_follow(record));
  record.lists.ends[0] = 3;
  EXPECT_FALSE(table.can_follow(record));
  EXPECT_FALSE(table.can_follow(NewLists{1, {{kMaxShardsPerGroup, {}}}}));
  EXPECT_FALSE(table.can_follow(NewLists{1, {{0, servers({kMaxServers})}}}));
}

TEST(Roster, NeverGoesBack) {
  Table table(1);
  table.apply(Change(OldMapRecord{4}));
  EXPECT_FALSE(table.can_follow(Roster{3, 8}));
  ASSERT_TRUE(table.apply(encode(Change(Roster{4, 8}))));
  EXPECT_FALSE(table.can_follow(Roster{4, 8}));
  EXPECT_TRUE(table.can_follow(Roster{5, 8}));
}

TEST(Roster, SaysWhoMayGainShards) {
  using enum Life;
  const Roster roster{1,
                      5,
                      {{ServerId(0), Standing::kServing, true},
                       {ServerId(1), Standing::kDrained},
                       {ServerId(2), Standing::kJoining},
                       {ServerId(3), Standing::kLeaving},
                       {ServerId(4), Standing::kRemoved}}};
  EXPECT_THAT(roster.apply_to(std::vector{kAlive, kAlive, kDoubtful, kDead, kAlive, kAlive}),
              ElementsAre(kAlive, kDrained, kDoubtfulDrained, kDead, kDead, kDead));
}

}  // namespace
}  // namespace tenure::ownership
