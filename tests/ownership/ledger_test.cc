#include "ownership/ledger.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "consensus/checkpoint.h"

namespace tenure::ownership {
namespace {

using consensus::EntryKind;

Bytes log_of(const Table& start, const std::vector<Change>& changes) {
  const Bytes state = start.snapshot();
  const Bytes checkpoint = consensus::make_checkpoint({consensus::extend_index({}, 0, {}), state});
  Bytes log = consensus::make_entry({}, {}, EntryKind::kCheckpoint, checkpoint);
  for (const Change& change : changes) {
    log += consensus::make_entry({}, consensus::Position(log.size()), EntryKind::kChange,
                                 encode(change));
  }
  return log;
}

Ledger recall(ByteView log) {
  Ledger ledger(1, {});
  ledger.recall(log);
  return ledger;
}

TEST(Ledger, GivesEachOfTheEpochsThatWereSealedTogether) {
  Ledger ledger = recall(log_of(
      Table(1), {Seal{Epoch(1), {{0, {1, 1}}}}, std::vector<Early>{{Epoch(3), {{0, {2, 3}}}}},
                 Seal{Epoch(5), {{0, {3, 5}}}}}));
  Epoch epoch;
  for (const uint32_t tag : {1, 1, 3, 3, 5}) {
    const Table* table = ledger.find(++epoch);
    ASSERT_TRUE(table);
    EXPECT_EQ(table->value_in(epoch, 0).tag, tag);
    const std::vector<Move> moves = table->moves_in(epoch);
    ASSERT_EQ(moves.size(), tag == epoch.value ? 1 : 0);
    for (const Move& move : moves) EXPECT_EQ(move.to.tag, tag);
  }
}

TEST(Ledger, RecallsASliceAtATimeAndBeginsAgainAfterAnotherSegment) {
  const Bytes log =
      log_of(Table(1), {Seal{Epoch(1), {{0, {1, 1}}}}, Seal{Epoch(2), {{0, {2, 2}}}}});
  Table later(1);
  later.apply(Change(Seal{Epoch(5), {{0, {3, 5}}}}));
  const Bytes other = log_of(later, {Seal{Epoch(6)}});

  Ledger ledger(1, {});
  EXPECT_FALSE(ledger.recall(log, {}, 1) || ledger.recall(log, {}, 1));
  EXPECT_FALSE(ledger.find(Epoch(1)));
  EXPECT_FALSE(ledger.recall(other, {}, 1));
  ASSERT_TRUE(ledger.recall(other, {}, 1));
  EXPECT_EQ(ledger.find(Epoch(6))->value_in(Epoch(6), 0), (Value{3, 5}));
  EXPECT_FALSE(ledger.recall(log, {}, 1) || ledger.recall(log, {}, 1));
  ASSERT_TRUE(ledger.recall(log, {}, 1));
  EXPECT_EQ(ledger.find(Epoch(1))->value_in(Epoch(1), 0), (Value{1, 1}));
  EXPECT_EQ(ledger.find(Epoch(2))->value_in(Epoch(2), 0), (Value{2, 2}));
}

TEST(Ledger, NeverTakesMissingHistoryForUnchanged) {
  EXPECT_FALSE(recall(log_of(Table(1), {Seal{Epoch(1), {{0, {1, 1}}}}})).find(Epoch(2)));
  EXPECT_FALSE(recall({}).find(Epoch(1)));
}

TEST(Ledger, GivesNothingForEpochsThatWereWrittenOff) {
  Table table(1);
  table.write_off(Epoch(10), /*withholds_all=*/false);
  Ledger ledger = recall(log_of(table, {Seal{Epoch(11), {{0, {1, 0}}}}}));
  EXPECT_FALSE(ledger.find(Epoch(9)));
  EXPECT_FALSE(ledger.find(Epoch(10)));
  EXPECT_TRUE(ledger.find(Epoch(11)));
}

TEST(Ledger, KeepsWhatLiesBeyondAHoleThatTookItsOnlyCheckpoint) {
  Ledger ledger(2, [] { return Epoch(5); });
  ledger.apply_after_hole(encode(Change(Seal{Epoch(9), {{0, {3, 7}}}})));
  ledger.apply_after_hole(encode(Change(std::vector{NewSet{1, {ServerId(4)}}})));
  ledger.write_off();
  ASSERT_EQ(ledger.table().set_of(1), (CandidateSet{1, {ServerId(4)}}));
  EXPECT_EQ(ledger.table().values()[0], (Value{3, 7}));
  EXPECT_EQ(ledger.mark(), 9U);
}

TEST(Ledger, KeepsOtherShardsChangesInARecordThatNamesAShardWhoseBirthIsLost) {
  Ledger ledger(4, [] { return Epoch(5); });
  const ServerList one{ServerId(4)};
  for (const Change& change :
       std::vector<Change>{std::vector<NewSet>{{0, one}, {9, one}},
                           OperatorSets{{{9, one}}, {{1, one[0]}, {8, one[0]}}}, Deaths{{2, 9}},
                           std::vector<NewSet>{{3, {ServerId(3), ServerId(4)}}},
                           Evictions{ServerId(3), {3, 9}, Evictions::Kind::kLeave}})
    ledger.apply_after_hole(encode(change));
  ledger.write_off();
  EXPECT_EQ(ledger.table().size(), 4);
  EXPECT_EQ(ledger.table().set_of(0), (CandidateSet{1, one}));
  EXPECT_EQ(ledger.table().set_of(1), (CandidateSet{1, one}));
  EXPECT_TRUE(ledger.table().is_vacant(2));
  EXPECT_EQ(ledger.table().set_of(3), (CandidateSet{2, one}));
}

TEST(Ledger, GoesOnFromItsOwnCheckpointWithoutReadingIt) {
  Ledger ledger(1000, {});
  ASSERT_TRUE(ledger.restore(Table(1000).snapshot()));
  ASSERT_TRUE(ledger.apply(encode(Change(Seal{Epoch(1), {{0, {1, 7}}}}))));
  const Bytes state = ledger.snapshot();
  ledger.take_effort();
  ASSERT_TRUE(ledger.go_on_from(state));
  EXPECT_EQ(ledger.take_effort(), 0);
  EXPECT_EQ(ledger.work_in_bytes(), 0);
  EXPECT_EQ(ledger.find(Epoch(1)), &ledger.table());
  EXPECT_EQ(ledger.snapshot(), state);
}

TEST(Ledger, KeepsTheEpochsBeforeACheckpointAtHand) {
  Ledger ledger(1, {});
  ASSERT_TRUE(ledger.restore({}));
  ASSERT_TRUE(ledger.apply(encode(Change(Seal{Epoch(1), {{0, {1, 7}}}}))));
  ASSERT_TRUE(ledger.restore(ledger.snapshot()));
  ASSERT_TRUE(ledger.find(Epoch(1)));
  EXPECT_EQ(ledger.find(Epoch(1))->value_in(Epoch(1), 0), (Value{1, 7}));
}

std::vector<Assignment> some_assignments(Random& random, uint32_t shards) {
  std::vector<Assignment> assignments(random.below(shards / 2));
  for (auto& [index, value] : assignments) {
    index = random.below(shards);
    value = {static_cast<int32_t>(random.below(300)) - 1,
             static_cast<uint32_t>(random.next() >> random.below(64))};
  }
  return assignments;
}

TEST(Ledger, ThatGoesOnFromItsCheckpointsKnowsTheLastFewSegmentsAndNoMore) {
  constexpr uint32_t kShards = 300;
  constexpr uint64_t kEpochsInSegment = 4;
  Random random(1);
  Table whole(kShards);
  Ledger ledger(kShards, {});
  ASSERT_TRUE(ledger.restore(whole.snapshot()));
  for (Epoch epoch(1); epoch <= Epoch(100); ++epoch) {
    Seal seal{epoch};
    for (uint32_t index = 0; index < kShards; index += 1 + random.below(6))
      seal.changes.push_back({index, {static_cast<int32_t>(random.below(9)), index + 1}});
    whole.apply(Change(seal));
    ASSERT_TRUE(ledger.apply(encode(Change(seal))));
    if (epoch.value % kEpochsInSegment != 0) continue;
    ASSERT_TRUE(ledger.go_on_from(ledger.snapshot()));
    for (Epoch old = epoch; old > Epoch(); old = old - 1) {
      const Table* table = ledger.find(old);
      ASSERT_EQ(table != nullptr, old + 3 * kEpochsInSegment > epoch) << old.value;
      if (!table) continue;
      ASSERT_EQ(table->move_count_in(old), whole.move_count_in(old));
      for (uint32_t index = 0; index < kShards; ++index)
        ASSERT_EQ(table->value_in(old, index), whole.value_in(old, index));
    }
    EXPECT_LT(ledger.table().move_count(), 3 * kEpochsInSegment * kShards);
  }
}

// Applies them to the table too.
std::vector<Change> some_changes(Random& random, Table& table) {
  std::vector<Change> changes;
  while (changes.size() < 12) {
    const auto shards = static_cast<uint32_t>(table.values().size());
    const Epoch ahead = table.settled() + 1 + random.below(3);
    const std::vector<Change> choices{Seal{ahead, some_assignments(random, shards)},
                                      std::vector<Early>{{ahead, some_assignments(random, shards)}},
                                      Growth{shards + 2}};
    table.apply(changes.emplace_back(choices[random.below(choices.size())]));
  }
  return changes;
}

TEST(Ledger, RecallsWhatTheTableGaveAndNothingElse) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    Table table(40);
    some_changes(random, table);
    if (seed % 4 == 0) table.write_off(table.settled() + 2, /*withholds_all=*/false);
    const Table start = table;
    const Bytes log = log_of(start, some_changes(random, table));

    std::vector<uint32_t> indexes(random.below(8));
    for (uint32_t& index : indexes) index = random.below(table.values().size() + 2);
    Ledger ledger(40, {});
    while (!ledger.recall(log, {}, 1)) continue;
    for (Epoch epoch; epoch <= table.settled() + 1; ++epoch) {
      const Table* past = ledger.find(epoch);
      ASSERT_EQ(past != nullptr, epoch > start.settled() && epoch <= table.settled());
      for (size_t i = 0; past && i < indexes.size(); ++i) {
        ASSERT_EQ(past->value_in(epoch, indexes[i]), table.value_in(epoch, indexes[i]))
            << "seed " << seed;
      }
    }
  }
}

TEST(Ledger, TakesALongSegmentASliceAtATime) {
  const Table start(40);
  std::vector<Change> seals;
  for (Epoch epoch(1); epoch <= Epoch(1000); ++epoch) seals.emplace_back(Seal{epoch});
  const Bytes log = log_of(start, seals);
  Ledger ledger(40, {});
  int slices = 1;
  while (!ledger.recall(log, {}, log.size() / 10)) ++slices;
  EXPECT_GE(slices, 10);
  EXPECT_TRUE(ledger.find(Epoch(1000)));
}

TEST(Ledger, EndsASliceWhenTimeIsUpYetGetsOn) {
  const Bytes log = log_of(Table(1), {Seal{Epoch(1)}, Seal{Epoch(2)}, Seal{Epoch(3)}});
  Ledger ledger(1, {});
  const auto recall_slice = [&] { return ledger.recall(log, {}, SIZE_MAX, [] { return true; }); };
  EXPECT_FALSE(recall_slice() || recall_slice() || recall_slice());
  EXPECT_TRUE(recall_slice() && ledger.find(Epoch(3)));
}

TEST(Ledger, ATakeoverKeepsOnlyRecentMovesAndRecallsTheRest) {
  constexpr uint32_t kShards = 100;
  Ledger ledger(kShards, {});
  ledger.expect(100);
  ASSERT_TRUE(ledger.restore({}));
  std::vector<Change> seals;
  for (uint32_t epoch = 1; epoch <= 100; ++epoch) {
    Seal seal{Epoch(epoch)};
    for (uint32_t index = 0; index < kShards; ++index) seal.changes.push_back({index, {1, epoch}});
    ASSERT_TRUE(ledger.apply(encode(seals.emplace_back(seal))));
  }
  EXPECT_TRUE(ledger.find(Epoch(70)));
  EXPECT_FALSE(ledger.find(Epoch(5)));
  ledger.recall(log_of(Table(kShards), seals));
  for (Epoch epoch(1); epoch <= Epoch(100); ++epoch) {
    ASSERT_TRUE(ledger.find(epoch));
    EXPECT_EQ(ledger.find(epoch)->value_in(epoch, 7).tag, epoch.value);
  }
}

TEST(Table, ACheckpointKeepsValuesDecidedAhead) {
  Table table(2);
  table.apply(std::vector<Early>{{Epoch(4), {{1, {2, 3}}}}});
  Table restored(2);
  ASSERT_TRUE(restored.restore(table.snapshot()));
  EXPECT_EQ(restored.early_value(Epoch(4), 1), (Value{2, 3}));
  EXPECT_FALSE(restored.early_value(Epoch(4), 0));
}

TEST(Table, RefusesChangesThatCannotFollow) {
  Table table(2);
  table.apply(Seal{Epoch(5)});
  EXPECT_TRUE(table.parse(encode(Change(Seal{Epoch(6), {{1, {}}}}))));
  EXPECT_FALSE(table.parse(encode(Change(Seal{Epoch(5)}))));
  EXPECT_FALSE(table.parse(encode(Change(Seal{Epoch(6), {{2, {}}}}))));
}

TEST(Table, ARunWithoutNewsEndsAtAMoveOrARenewal) {
  Table table(1);
  table.apply(Seal{Epoch(1), {{0, {4}}}});
  table.apply(std::vector{Early{Epoch(30), {{0, {5}}}}});
  table.apply(Seal{.epoch = Epoch(5000), .new_runs = {ServerId(5)}});
  table.apply(Seal{Epoch(9000)});
  EXPECT_EQ(table.first_news_from(Epoch(2)), Epoch(30));
  EXPECT_EQ(table.first_news_from(Epoch(30)), Epoch(30));
  EXPECT_EQ(table.first_news_from(Epoch(31)), Epoch(5000));
  EXPECT_EQ(table.first_news_from(Epoch(5001)), Epoch(9001));
}

}  // namespace
}  // namespace tenure::ownership
