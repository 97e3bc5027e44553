#include "ownership/ledger.h"

#include <gtest/gtest.h>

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

TEST(Ledger, NeverTakesMissingHistoryForUnchanged) {
  EXPECT_FALSE(recall(log_of(Table(1), {Seal{Epoch(1), {{0, {1, 1}}}}})).find(Epoch(2)));
  EXPECT_FALSE(recall({}).find(Epoch(1)));
}

TEST(Ledger, GivesNothingForEpochsThatWereWrittenOff) {
  Table table(1);
  table.write_off(Epoch(10));
  Ledger ledger = recall(log_of(table, {Seal{Epoch(11), {{0, {1, 0}}}}}));
  EXPECT_FALSE(ledger.find(Epoch(9)));
  EXPECT_FALSE(ledger.find(Epoch(10)));
  EXPECT_TRUE(ledger.find(Epoch(11)));
}

TEST(Ledger, KeepsTheEpochsBeforeACheckpointAtHand) {
  Ledger ledger(1, {});
  ASSERT_TRUE(ledger.apply(encode(Change(Seal{Epoch(1), {{0, {1, 7}}}}))));
  ASSERT_TRUE(ledger.restore(ledger.snapshot()));
  ASSERT_TRUE(ledger.find(Epoch(1)));
  EXPECT_EQ(ledger.find(Epoch(1))->value_in(Epoch(1), 0), (Value{1, 7}));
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

}  // namespace
}  // namespace tenure::ownership
