// Disks that cannot read, and copies that are not what they seem.

#include <gmock/gmock.h>

#include "consensus/led_cell.h"

namespace tenure::consensus {
namespace {

using memory::Region;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class Copies : public LedCell {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.take_over());
    append_many(20);
  }

  Fetched fetch_all(std::vector<ServerId> sources) {
    const Log& log = a.leader->log();
    const Lifetime lifetime;
    Fetched result;
    fetch(a, log.id, {{Position(0), log.tail_start}, std::move(sources)}, lifetime.watch(),
          [&](Fetched fetched) { result = std::move(fetched); });
    cell.run();
    return result;
  }

  // Memory 2 stops with an entry in its buffer alone, whose copies then rot at this byte.
  void leave_the_last_copy_in_a_buffer(uint64_t rotten_byte) {
    ASSERT_TRUE(a.append("the last copy"));
    record = a.leader->log().newest;
    cell.stop(2);
    append_many(60);
    ASSERT_LT(record.end(), a.leader->log().tail_start);
    for (const uint32_t id : {0, 1}) {
      cell.store(id).flip({kSpace, Region::kLog, record.position.value + rotten_byte});
    }
  }
  void expect_the_copy_everywhere() {
    a.keep_house();
    a.keep_house();
    for (const uint32_t id : {0, 1, 2}) {
      EXPECT_EQ(log_of(id).substr(record.position.value, record.entry.size()), record.entry);
    }
    EXPECT_THAT(a.leader->health().whole, SizeIs(3));
  }

  Record record;
};

TEST_F(Copies, AFetchReadsUpToABadSectorAndDoesNotCallItLost) {
  cell.store(1).fail_reads_of(kSpace, 300);
  const Fetched fetched = fetch_all({ServerId(1)});
  const uint64_t got = fetched.entries.size();
  EXPECT_LE(got, 300);
  EXPECT_GT(got + claimed_entry_size(log_of(1).substr(got)), 300);
  EXPECT_THAT(fetched.silent, ElementsAre(ServerId(1)));
  EXPECT_THAT(fetched.unreadable, ElementsAre(ServerId(1)));
}

TEST_F(Copies, DamageBeforeABadSectorIsDamage) {
  cell.store(1).flip({kSpace, Region::kLog, 5});
  cell.store(1).fail_reads_of(kSpace, 300);
  EXPECT_THAT(fetch_all({ServerId(1)}).silent, IsEmpty());
}

TEST_F(Copies, ABadSectorOnEveryMemoryHidesNothing) {
  for (const uint32_t id : {0, 1, 2}) cell.store(id).fail_reads_of(kSpace, 10 + 200 * id);
  EXPECT_EQ(fetch_all({ServerId(0), ServerId(1), ServerId(2)}).entries.size(),
            a.leader->log().tail_start.value);
}

TEST_F(Copies, TheScrubMendsABadSectorAndGoesOn) {
  cell.store(1).fail_reads_of(kSpace, 100);
  cell.store(1).flip({kSpace, Region::kLog, log_of(1).size() - 50});
  a.keep_house();
  EXPECT_THAT(fetch_all({ServerId(1)}).unreadable, IsEmpty());
  EXPECT_EQ(log_of(1), log_of(0));
}

TEST_F(Copies, WhatNoDiskCanReadNowIsNeitherLostNorWhole) {
  for (const uint32_t id : {0, 1, 2}) cell.store(id).set_unreadable(true);
  a.keep_house();
  EXPECT_THAT(a.leader->health().filled, IsEmpty());
  for (const uint32_t id : {0, 1, 2}) cell.store(id).end_failed_reads();
  a.keep_house();
  EXPECT_THAT(a.leader->health().whole, SizeIs(3));
  EXPECT_EQ(a.events.count(Event::kHistoryLost), 0);
}

TEST_F(Copies, AMemoryThatTakesWritesAndGivesNoReadIsNeverWhole) {
  cell.store(1).set_unreadable(true);
  for (int round = 0; round < 3; ++round) {
    a.keep_house();
    EXPECT_THAT(a.leader->health().filled, ElementsAre(ServerId(0), ServerId(2)));
    EXPECT_THAT(a.leader->health().trouble, HasSubstr("memory 1 cannot read its log"));
  }
  cell.store(1).end_failed_reads();
  a.keep_house();
  EXPECT_THAT(a.leader->health().whole, SizeIs(3));
}

TEST_F(Copies, WhatAHostHasLostIsMendedBeforeItCountsAsWhole) {
  const uint64_t size = log_of(1).size();
  for (const uint64_t offset : {uint64_t{0}, size / 2, size - 1})
    cell.store(1).lose(kSpace, offset);
  cell.refresh_info(1);
  EXPECT_THAT(a.leader->health().filled, ElementsAre(ServerId(0), ServerId(2)));
  cell.run();  // No time passes, so no check is due.
  EXPECT_EQ(log_of(1), log_of(0));
  EXPECT_THAT(a.leader->health().whole, SizeIs(3));
}

TEST_F(Copies, AMemoryThatCannotTellWhatItHasVotesButIsNotWhole) {
  cell.store(1).set_in_doubt(true);
  cell.refresh_info(1);
  a.leader.reset();
  Process& b = cell.process(1);
  ASSERT_TRUE(b.take_over());
  b.keep_house();
  EXPECT_THAT(b.leader->health().voting, SizeIs(3));
  EXPECT_THAT(b.leader->health().filled, ElementsAre(ServerId(0), ServerId(2)));

  cell.store(1).set_in_doubt(false);
  cell.refresh_info(1);
  cell.run();
  EXPECT_THAT(b.leader->health().whole, SizeIs(3));
}

class LastCopy : public Copies, public testing::WithParamInterface<uint64_t> {};

TEST_P(LastCopy, InTheBufferOfAMemoryThatLagsIsSaved) {
  leave_the_last_copy_in_a_buffer(GetParam());
  cell.restart(2);
  expect_the_copy_everywhere();
}

TEST_P(LastCopy, InTheBufferOfAMemoryThatHasLostItsVoteIsSaved) {
  leave_the_last_copy_in_a_buffer(GetParam());
  const memory::RamStore disk = cell.store(2);
  cell.wipe(2);
  cell.store(2) = disk;
  expect_the_copy_everywhere();
}

TEST_P(LastCopy, InTheBufferOfAMemoryThatLagsLetsATakeoverLoadTheLog) {
  ASSERT_TRUE(a.append("the last copy"));
  record = a.leader->log().newest;
  cell.stop(2);
  for (const char* word : {"two", "more"}) ASSERT_TRUE(a.append(word));
  for (const uint32_t id : {0, 1}) {
    cell.store(id).flip({kSpace, Region::kLog, record.position.value + GetParam()});
  }
  cell.restart(2);
  ASSERT_TRUE(a.take_over());
  expect_the_copy_everywhere();
}

// In the checksum, the size and the payload.
INSTANTIATE_TEST_SUITE_P(All, LastCopy, testing::Values(3, 9, 20));

// Nothing is left of the entry in any log. The ballot of a later record shows that it won.
class WipedEntry : public Copies {
 protected:
  void SetUp() override {
    Copies::SetUp();
    ASSERT_TRUE(a.append("the last copy"));
    record = a.leader->log().newest;
    cell.stop(2);
  }
  void wipe_it() {
    for (const uint32_t id : {0, 1}) {
      cell.store(id).write({kSpace, Region::kLog, record.position.value},
                           Bytes(record.entry.size(), '\0'));
    }
  }
};

TEST_F(WipedEntry, IsSavedFromABufferByTheLeaderThatProposedIt) {
  append_many(60);
  wipe_it();
  cell.restart(2);
  expect_the_copy_everywhere();
}

TEST_F(WipedEntry, IsSavedFromABufferByTheNextLeader) {
  append_many(60);
  wipe_it();
  ASSERT_TRUE(a.take_over());
  append_many(3);
  cell.restart(2);
  expect_the_copy_everywhere();
}

using WipedEntryOfLongAgo = WipedEntry;

TEST_F(WipedEntryOfLongAgo, IsSavedFromABufferAfterTwoChangesOfLeader) {
  append_many(60);
  wipe_it();
  for (int change = 0; change < 2; ++change) {
    ASSERT_TRUE(a.take_over());
    append_many(3);
  }
  cell.restart(2);
  expect_the_copy_everywhere();
}

TEST_F(WipedEntryOfLongAgo, IsSavedThoughItWasItsBallotsLastAndManyHaveFollowed) {
  for (int change = 0; change < 50; ++change) {
    ASSERT_TRUE(a.take_over());
    append_many(3);
  }
  wipe_it();
  cell.restart(2);
  expect_the_copy_everywhere();

  append_many(3);
  ASSERT_TRUE(a.take_over());
  append_many(3);
  const ByteView buffer = cell.store(0).view(kSpace, Region::kBuffer0);
  EXPECT_THAT(parse_buffer(kPod, {}, buffer)->earlier, IsEmpty()) << "nobody lags any more";
}

TEST_F(WipedEntry, IsSavedFromTheBufferOfAMemoryThatHasLostItsVote) {
  append_many(60);
  wipe_it();
  const memory::RamStore disk = cell.store(2);
  cell.wipe(2);
  cell.store(2) = disk;
  expect_the_copy_everywhere();
}

TEST_F(WipedEntry, LetsATakeoverLoadTheLog) {
  for (const char* word : {"two", "more"}) ASSERT_TRUE(a.append(word));
  wipe_it();
  cell.restart(2);
  ASSERT_TRUE(a.take_over());
  expect_the_copy_everywhere();
}

TEST_F(Copies, ALoserInABufferDoesNotStandInForAWinnerThatHasRotted) {
  a.delayed = {0, 1};
  ASSERT_FALSE(a.append("loser"));
  const Record loser = a.leader->log().newest;
  cell.stop(2);
  Process& b = cell.process(1);
  ASSERT_TRUE(b.take_over());
  ASSERT_TRUE(b.append("loses"));
  while (b.leader->log().tail_start <= loser.position) {
    ASSERT_TRUE(b.append("more"));
    b.leader->keep_house();
    cell.run();
  }
  // The last letter becomes the loser's.
  for (const uint32_t id : {0, 1})
    cell.store(id).flip({kSpace, Region::kLog, loser.end().value - 1});
  a.leader.reset();
  cell.restart(2);
  b.keep_house();
  EXPECT_EQ(log_of(2).find(loser.entry), Bytes::npos);
  EXPECT_THAT(b.leader->health().trouble, HasSubstr("history is lost"));
}

}  // namespace
}  // namespace tenure::consensus
