#include "pod/serving/tenures.h"

#include <gtest/gtest.h>

namespace tenure::pod {
namespace {

TEST(ServedTenures, AreNeverToldTheSetOfALaterShardOfTheSameNumber) {
  const ownership::Candidates draw({}, 0, 0);
  Tenures tenures(draw);
  ServeEvents events;
  const TenureNews gain{.kind = TenureNews::Kind::kGained, .shard = 7, .epoch = Epoch(5)};
  tenures.take({&gain, 1}, /*map_version=*/1);
  tenures.note_unsettled(Epoch(6));
  tenures.tell(events, {});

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

// Servers 1 and 65 have the same bit in a row's summary.
TEST(ServedTenures, AreFoundByTheServersThatTheirSetsHaveNow) {
  const ownership::Candidates draw({}, 0, 0);
  Tenures tenures(draw);
  const auto take = [&](TenureNews::Kind kind, uint32_t shard, Epoch epoch, CandidatesAnswer set) {
    const TenureNews news{.kind = kind, .shard = shard, .epoch = epoch, .set = std::move(set)};
    tenures.take({&news, 1}, /*map_version=*/1);
  };
  const auto copies_on = [&](uint32_t server) {
    std::vector<uint32_t> shards;
    tenures.list_copies_on(ServerId(server), shards);
    EXPECT_EQ(tenures.has_copy_on(ServerId(server)), !shards.empty());
    return shards;
  };
  using enum TenureNews::Kind;
  take(kGained, 7, Epoch(5), {{1, {ServerId(0), ServerId(1)}}});
  take(kGained, 8, Epoch(5), {{1, {ServerId(0), ServerId(65)}}});
  EXPECT_EQ(copies_on(0), (std::vector<uint32_t>{7, 8}));
  EXPECT_EQ(copies_on(1), std::vector<uint32_t>{7});
  take(kChanged, 7, Epoch(5), {{2, {ServerId(0)}}});
  take(kLost, 8, Epoch(6), {});
  EXPECT_EQ(copies_on(0), std::vector<uint32_t>{7});
  EXPECT_TRUE(copies_on(1).empty() && copies_on(65).empty());
}

TEST(ServedEvents, ComeOutOfTheirColumnsAsTheyWentIn) {
  using enum ServeEvent::Kind;
  ServeEvents events(40);
  std::vector<ServeEvent> added;
  for (uint32_t shard = 0; shard < 3000; ++shard) {
    ServeEvent event{shard / 1000 == 1 ? kChanged : kGained, shard * 999, Epoch(shard % 7)};
    event.set = {{uint64_t{shard} << 30}, Epoch(), false, Epoch(shard % 3), shard % 2 == 0};
    event.set.servers.resize(shard % (ownership::kMaxCandidates + 1), ServerId(shard));
    event.set.homes.resize(shard % 5, ServerId(shard));
    event.id = shard % 11;
    event.number = 41 + shard;
    events.add(event.kind, event.shard, event.token, event.set, {.id = event.id});
    added.push_back(event);
  }
  EXPECT_EQ(events.runs(), 3);
  const auto fields = [](const ServeEvent& one) {
    return std::tuple(one.kind, one.shard, one.token, encode(one.set), one.id, one.number);
  };
  EXPECT_TRUE(std::ranges::equal(events.unpacked(), added, {}, fields, fields));
}

}  // namespace
}  // namespace tenure::pod
