#include "client/folded_table.h"

#include <gmock/gmock.h>

#include <set>

#include "base/random.h"
#include "client/owner_table.h"

namespace tenure::client {
namespace {

// Decides random records for the second of two groups, and tells of them in both ways.
class RandomLeader {
 public:
  static constexpr uint32_t kServers = 6;

  RandomLeader(uint64_t seed, const ownership::GroupDraw& draw) : random_(seed), table_(40, draw) {
    table_.apply(ownership::Seal{.epoch = Epoch(1), .view = some_view()});
    told_to_ = cursor();
  }

  // Returns what a plain watch would be sent.
  v1::WatchResponse decide() {
    const Epoch settled = table_.settled();
    const ownership::Change change = some_change();
    EXPECT_TRUE(table_.can_follow(change));
    table_.apply(change);
    untold_.push_back({position_++, encode(change)});

    v1::WatchResponse lists;
    for (Epoch epoch = settled + 1; epoch <= table_.settled(); ++epoch)
      *lists.add_settled() = all_in(epoch);
    for (uint32_t number = 0; number < table_.failovers().size(); ++number) {
      v1::Failover& failover = *lists.add_failovers();
      failover.set_epoch(table_.failovers()[number].value);
      for (const auto& [index, value] : table_.failover(number).values) add(failover, index, value);
    }
    return lists;
  }

  v1::Settled all_in(Epoch epoch) const {
    v1::Settled settled;
    settled.set_epoch(epoch.value);
    for (uint32_t index = 0; index < table_.size(); ++index)
      add(settled, index, table_.value_in(epoch, index));
    for (const uint32_t index : table_.renewals_in(epoch)) settled.add_renewed(2 * index + 1);
    return settled;
  }

  ownership::Records take_records(bool as_rows) {
    ownership::Records records{GroupId(1), std::exchange(told_to_, cursor()), cursor()};
    if (as_rows) records.rows = table_.snapshot();
    if (!as_rows) records.records = untold_;
    untold_.clear();
    return records;
  }

 private:
  static void add(auto& list, uint32_t index, ownership::Value value) {
    list.add_shards(2 * index + 1);
    list.add_primaries(value.primary);
    list.add_tags(value.tag);
  }
  ownership::Cursor cursor() const { return {table_.settled() + 1, position_}; }
  uint32_t below(uint32_t limit) { return random_.below(limit); }

  std::vector<ownership::Assignment> some_values(Epoch epoch) {
    std::vector<ownership::Assignment> values;
    for (uint32_t index = below(10); index < table_.size(); index += 1 + below(20)) {
      if (table_.in_force(index).epoch < epoch && !table_.early_value(epoch, index))
        values.push_back({index, {static_cast<int32_t>(below(kServers)), below(2)}});
    }
    return values;
  }
  ownership::View some_view() {
    ownership::View view{.furthest = table_.settled() + 3, .turn = below(100)};
    for (uint32_t server = 0; server < kServers; ++server) {
      view.servers.emplace_back();
      if (below(3) > 0) view.servers.back() = {ownership::Life::kAlive, false, 1};
    }
    return view;
  }
  ownership::Change some_change() {
    const Epoch epoch = table_.settled() + 1 + below(4) / 3;
    const ServerId server(below(kServers));
    const uint32_t kind = below(8);
    if (kind == 0) return std::vector{ownership::Early{epoch, some_values(epoch)}};
    if (kind <= 2) {
      ownership::View view = some_view();
      if (kind == 2) view.runs = {{server, position_}};
      return view;
    }
    ownership::Seal seal{epoch, some_values(epoch)};
    if (kind == 3) seal.new_runs = {server};
    if (kind == 4) seal.view = some_view();
    return seal;
  }

  Random random_;
  ownership::Table table_;
  uint32_t position_ = 1;
  ownership::Cursor told_to_;
  std::vector<ownership::Records::Record> untold_;
};

void expect_records_to_say_what_lists_do(uint64_t seed) {
  constexpr uint32_t kBeyondShards = 100;
  const bool is_early = seed % 4 > 0;
  v1::Draw draw;
  for (uint32_t rack = 0; rack < RandomLeader::kServers; ++rack) draw.add_racks(rack);
  draw.set_candidates(seed % 3 == 0 ? 0 : 3);
  RandomLeader leader(seed, {candidates_by(draw).value(), GroupId(1), 2});
  FoldedTable folded({candidates_by(draw).value(), GroupId(1), 2}, {is_early, true});
  OwnerTable listed;
  ASSERT_EQ(folded.take(leader.take_records(true)), Folding::Verdict::kTaken);
  ASSERT_EQ(folded.take_new_tenures(), listed.apply(leader.all_in(Epoch(1))));
  folded.draw_ahead();

  Random random(seed);
  for (int step = 0; step < 60; ++step) {
    OwnerTable converted(folded);
    std::set<uint32_t> told;
    const auto list = [&](const auto& message) {
      const OwnerTable::Shards news = listed.apply(message);
      EXPECT_EQ(converted.apply(message), news);
      told.insert(news.begin(), news.end());
    };
    do {
      const v1::WatchResponse lists = leader.decide();
      std::ranges::for_each(lists.settled(), list);
      if (is_early) std::ranges::for_each(lists.failovers(), list);
    } while (random.below(4) == 0);
    const ownership::Records records = leader.take_records(random.below(10) == 0);
    for (const std::set<uint32_t>& news : {told, {}}) {
      ASSERT_EQ(folded.take(records), Folding::Verdict::kTaken);
      ASSERT_THAT(folded.take_new_tenures(), testing::UnorderedElementsAreArray(news)) << step;
    }
    for (uint32_t shard = 1; shard < kBeyondShards; shard += 2) {
      ASSERT_EQ(folded.owner(shard), listed.owner(shard)) << step << ", shard " << shard;
      ASSERT_EQ(converted.owner(shard), listed.owner(shard)) << step << ", shard " << shard;
    }
  }
}

TEST(FoldedTable, GivesTheOwnersAndTenuresThatAPlainWatchDoes) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_FATAL_FAILURE(expect_records_to_say_what_lists_do(seed));
  }
}

// A recovery that also restarts the pod map may lose shards that were added.
TEST(FoldedTable, TellsOnceOfAShardThatNewRowsLack) {
  const auto rows_of = [](uint32_t shards, Epoch epoch) {
    ownership::Table table(shards);
    table.apply(ownership::Seal{epoch, {{shards - 1, {0}}}});
    return ownership::Records{.to = {epoch + 1}, .rows = table.snapshot()};
  };
  FoldedTable folded({}, {.tells_tenures = true});
  folded.take(rows_of(2, Epoch(5)));
  ASSERT_THAT(folded.take_new_tenures(), testing::ElementsAre(0, 1));
  const Bytes move = encode(ownership::Change(ownership::Seal{Epoch(6), {{1, {3}}}}));
  folded.take({.from = folded.cursor(), .to = {Epoch(7), 1}, .records = {{0, move}}});
  folded.take(rows_of(1, Epoch(80)));
  EXPECT_THAT(folded.take_new_tenures(), testing::UnorderedElementsAre(0, 1));
  EXPECT_FALSE(folded.owner(1));
  EXPECT_THAT(folded.take_new_tenures(), testing::IsEmpty());
}

TEST(FoldedTable, RefusesADrawThatWouldNeverEnd) {
  v1::Draw draw;
  for (const uint32_t rack : {0, 0, 1}) draw.add_racks(rack);
  draw.set_candidates(3);
  EXPECT_FALSE(candidates_by(draw));
}

TEST(FoldedTable, TellsOfBirthsAndDeaths) {
  ownership::Table leader(4);
  leader.apply(ownership::Seal{Epoch(1), {{0, {1}}, {1, {1}}, {2, {1}}, {3, {1}}}});
  FoldedTable folded({}, {.tells_tenures = true});
  ownership::Cursor cursor{Epoch(2), 1};
  ASSERT_EQ(folded.take({.to = cursor, .rows = leader.snapshot()}), Folding::Verdict::kTaken);
  folded.take_new_tenures();
  const auto news_of = [&](const ownership::Change& change) {
    const ownership::Cursor from = std::exchange(cursor, {cursor.epoch, cursor.position + 1});
    folded.take({.from = from, .to = cursor, .records = {{from.position, encode(change)}}});
    return folded.take_new_tenures();
  };
  EXPECT_THAT(news_of(ownership::Deaths{{2}}), testing::ElementsAre(2));
  EXPECT_FALSE(folded.owner(2));
  const ownership::Births births{{2, ownership::RequestId(1), {}, 3},
                                 {4, ownership::RequestId(2), {}, 3}};
  EXPECT_THAT(news_of(births), testing::ElementsAre(2, 4));
  EXPECT_EQ(folded.owner(2)->since, 3);
  EXPECT_EQ(folded.owner(4)->primary, 3);

  EXPECT_THAT(news_of(ownership::Births{{7, ownership::RequestId(3), {}, 3}}),
              testing::ElementsAre(7));
  EXPECT_FALSE(folded.owner(6));
  std::vector<uint32_t> visited;
  folded.for_each([&](uint32_t shard, const Owner&) { visited.push_back(shard); });
  EXPECT_THAT(visited, testing::ElementsAre(0, 1, 2, 3, 4, 7));
}

}  // namespace
}  // namespace tenure::client
