#include "consensus/replay.h"

#include <gtest/gtest.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

// Each word takes it a millisecond, and its machine counts none of that as work.
class SlowProcess : public Process {
 public:
  using Process::Process;

  Instant stopwatch() const override { return Instant(machine.words.size() * 1ms); }
  void defer(Lifetime::Watch, std::function<void()> work, std::function<void()> then) override {
    next = [=] {
      work();
      then();
    };
  }

  std::function<void()> next;
};

TEST(Replay, EndsASliceByTimeThoughLittleWasCounted) {
  constexpr size_t kWords = 200;
  Bytes log;
  for (size_t count = 0; count < kWords; ++count)
    log += make_entry({}, Position(log.size()), EntryKind::kChange, "word");
  Cell cell;
  SlowProcess process(cell, {});
  Index index;
  const Lifetime caller;
  bool is_done = false;
  process.next = [&] {
    replay_in_slices(process, {}, log, {}, process.machine, index, caller.watch(),
                     [&](bool made_sense) { is_done = made_sense; });
  };
  while (process.next) {
    const Instant began = process.stopwatch();
    std::exchange(process.next, {})();
    ASSERT_LE(process.stopwatch() - began, kLongestSlice);
  }
  EXPECT_TRUE(is_done);
  EXPECT_EQ(process.machine.words.size(), kWords);
}

}  // namespace
}  // namespace tenure::consensus
