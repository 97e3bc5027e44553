#include "pod/deciding/history_reader.h"

#include <gtest/gtest.h>

#include "consensus/cell.h"
#include "consensus/replay.h"
#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

using HistoryReaderTest = PassingTime;

Instant racing_watch() {
  static Instant time;
  return time += consensus::kLongestSlice;
}

TEST_F(HistoryReaderTest, SlicesASegmentByTimeAndFinishesItThoughWatchesGoToTheFront) {
  constexpr uint64_t kEpochs = 20;
  consensus::Cell cell;
  consensus::Process& process = cell.process(0);
  ASSERT_TRUE(process.take_over());
  ownership::Table newest(1);
  for (Epoch epoch(1); epoch <= Epoch(2 * kEpochs); ++epoch) {
    const Bytes seal = encode(ownership::Change(ownership::Seal{epoch}));
    ASSERT_TRUE(newest.apply(seal) && process.append(seal));
    if (epoch != Epoch(kEpochs)) continue;
    // The ledger can make nothing of the segment after this, and so reads it for every watch.
    ASSERT_TRUE(process.append(Bytes(process.settings().checkpoint_bytes, 'x')));
    ASSERT_TRUE(process.leader->keep_house());
    cell.run();
  }
  ownership::Ledger ledger(1, {});
  ASSERT_TRUE(ledger.restore(newest.snapshot()));

  const Tuning tuning{};
  const Context context{layout, tuning, clock, self, 1, racing_watch};
  const Admission admission(layout, tuning, clock);
  uint64_t effort = 0;
  Publisher publisher(context, {}, *process.leader, ledger.table(), effort);
  bool is_read = false;
  HistoryReader reader(context, admission, {}, *process.leader, ledger, publisher, effort,
                       [&](const Incoming&, const Reply& reply) {
                         is_read |= std::holds_alternative<Values>(reply);
                       });
  const Incoming read{.query = {.request = ReadRequest{Epoch(3), {0}}}};
  reader.answer(read);
  uint64_t steps = 0;
  bool is_told_to_wait = false;
  for (; !is_read && steps < 10 * kEpochs; ++steps) {
    pass(tuning.timeout);
    is_told_to_wait = reader.is_held_up(read);
    reader.advance();
    cell.run();
    if (steps % 10 == 9)
      reader.answer({.query = {.request = WatchRequest{{}, Topic::changes(Epoch(kEpochs + 5))}}});
  }
  EXPECT_TRUE(is_read);
  EXPECT_GE(steps, kEpochs);
  EXPECT_TRUE(is_told_to_wait) << "its caller would give up before the last slice";
  EXPECT_FALSE(reader.is_held_up(read));
}

TEST_F(HistoryReaderTest, OfALargeGroupTurnsReadsAwayOnlyWhileItsThreadIsScarce) {
  constexpr uint32_t kShards = 1 << 15;
  consensus::Cell cell;
  consensus::Process& process = cell.process(0);
  ASSERT_TRUE(process.take_over());
  ownership::Table newest(kShards);
  for (Epoch epoch(1); epoch <= Epoch(5); ++epoch) {
    const Bytes seal = encode(ownership::Change(ownership::Seal{epoch}));
    ASSERT_TRUE(newest.apply(seal) && process.append(seal));
  }

  for (const bool is_scarce : {true, false}) {
    ownership::Ledger ledger(kShards, {});
    ASSERT_TRUE(ledger.restore(newest.snapshot()));
    const Tuning tuning{};
    const Context context{layout, tuning, clock, self, 1};
    Admission admission(layout, tuning, clock);
    uint64_t effort = 0;
    Publisher publisher(context, {}, *process.leader, ledger.table(), effort);
    std::optional<Reply> answer;
    HistoryReader reader(context, admission, {}, *process.leader, ledger, publisher, effort,
                         [&](const Incoming&, Reply reply) { answer = std::move(reply); });
    reader.answer({.query = {.request = ReadRequest{Epoch(3), {0}}}});
    // There is never any slack. That alone may be the doing of a slow disk.
    for (int step = 0; step < 100 && !answer; ++step) {
      pass(tuning.heartbeat);
      admission.note_rush();
      admission.note_beat(is_scarce ? tuning.timeout / 2 : 0ns);
      reader.advance();
      cell.run();
    }
    ASSERT_TRUE(answer);
    EXPECT_TRUE(is_scarce ? std::holds_alternative<Busy>(*answer)
                          : std::holds_alternative<Values>(*answer));
  }
}

TEST_F(HistoryReaderTest, KeepsAnOldReleasesRefusalInTheLastEpochBeforeACheckpoint) {
  Shape shape = layout.shape();
  shape.ancestors_format = 3;
  const Layout upgraded = Layout::make(shape).value();
  ownership::Ledger ledger(1, {});
  ASSERT_TRUE(ledger.restore({}));
  ASSERT_TRUE(
      ledger.apply(encode(ownership::Change(ownership::NewLists{1, {{0, {ServerId(1)}}}}))));
  ASSERT_TRUE(ledger.apply(encode(ownership::Change(ownership::Seal{Epoch(1), {{0, {1}}}}))));
  ASSERT_TRUE(ledger.restore(ledger.snapshot()));

  consensus::Cell cell;
  consensus::Process& process = cell.process(0);
  ASSERT_TRUE(process.take_over());
  const Tuning tuning{};
  const Context context{upgraded, tuning, clock, self, 1};
  const Admission admission(upgraded, tuning, clock);
  uint64_t effort = 0;
  Publisher publisher(context, {}, *process.leader, ledger.table(), effort);
  std::vector<uint32_t> refused;
  HistoryReader reader(
      context, admission, {}, *process.leader, ledger, publisher, effort,
      [&](const Incoming&, const Reply& reply) { refused = std::get<Values>(reply).refused; });
  reader.answer(
      {.query = {.request = ProposeRequest{.epoch = Epoch(1), .proposals = {{0, {2, 7}}}}}});
  EXPECT_EQ(refused, std::vector{0U});
}

}  // namespace
}  // namespace tenure::pod
