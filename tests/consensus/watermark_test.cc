#include "consensus/watermark.h"

#include <gtest/gtest.h>

namespace tenure::consensus {
namespace {

const std::vector<Fork> kFork{{Position(50), Ballot(9)}};

Record record_at(uint64_t position, ByteView word, std::vector<Fork> forks = {}) {
  return {.position = Position(position),
          .forks = forks,
          .entry = make_entry({.forks = forks}, Position(position), EntryKind::kChange, word)};
}

Watermark watermark_of(const Record& record) {
  return Watermark::at(record.forks, record.position, record.entry);
}

TEST(Watermark, AllowsTheDecidedRecordAndLaterOnesButNoEarlierOneAndNoRival) {
  const Watermark known = watermark_of(record_at(100, "won"));
  EXPECT_FALSE(known.is_above(record_at(100, "won"), 0));
  EXPECT_FALSE(known.is_above(record_at(116, "next"), 0));
  EXPECT_TRUE(known.is_above(record_at(84, "old"), 0));
  EXPECT_TRUE(known.is_above(record_at(100, "a longer one that lost"), 0));
  EXPECT_FALSE(Watermark().is_above(record_at(0, "first"), 0));
}

TEST(Watermark, PutsAForkAboveTheOldBranchHoweverFarThatWent) {
  const Watermark old = watermark_of(record_at(1000, "old"));
  const Watermark fork = watermark_of(record_at(50, "fork", kFork));
  EXPECT_FALSE(old.is_above(record_at(50, "fork", kFork), 0));
  EXPECT_TRUE(fork.is_above(record_at(1000, "old"), 0));
  EXPECT_EQ(old.raised_to(fork), fork);
  EXPECT_EQ(fork.raised_to(old), fork);
}

TEST(Watermark, HoldsEvenAForkToTheMarkThatWasDecided) {
  const Watermark known = watermark_of(record_at(100, "won")).raised_to({.mark = 7});
  EXPECT_EQ(known.position, Position(100));
  EXPECT_TRUE(known.is_above(record_at(50, "fork", kFork), 6));
  EXPECT_FALSE(known.is_above(record_at(50, "fork", kFork), 7));
}

}  // namespace
}  // namespace tenure::consensus
