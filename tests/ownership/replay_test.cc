#include "ownership/replay.h"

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

TEST(Replay, GivesEachOfTheEpochsThatWereSealedTogether) {
  const Bytes log = log_of(
      Table(1), {Seal{Epoch(1), {{0, {1, 1}}}}, std::vector<Early>{{Epoch(3), {{0, {2, 3}}}}},
                 Seal{Epoch(5), {{0, {3, 5}}}}});
  Replay replay(1, log);
  Epoch epoch;
  for (const uint32_t tag : {1, 1, 3, 3, 5}) {
    ASSERT_TRUE(replay.seek(++epoch));
    EXPECT_EQ(replay.table().values()[0].tag, tag);
    EXPECT_EQ(replay.table().moves()->size(), tag == epoch.value ? 1 : 0);
  }
}

TEST(Replay, NeverTakesMissingHistoryForUnchanged) {
  const Bytes log = log_of(Table(1), {Seal{Epoch(1), {{0, {1, 1}}}}});
  EXPECT_FALSE(Replay(1, log).seek(Epoch(2)));
  EXPECT_FALSE(Replay(1, {}).seek(Epoch(1)));
}

TEST(Replay, GivesNothingForEpochsThatWereWrittenOff) {
  Table table(1);
  table.write_off(Epoch(10));
  const Bytes log = log_of(table, {Seal{Epoch(11), {{0, {1, 0}}}}});
  EXPECT_FALSE(Replay(1, log).seek(Epoch(9)));
  EXPECT_FALSE(Replay(1, log).seek(Epoch(10)));
  EXPECT_TRUE(Replay(1, log).seek(Epoch(11)));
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
