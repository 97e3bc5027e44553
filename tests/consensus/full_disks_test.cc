// What can be read of the end of a log on full disks.

#include <gmock/gmock.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

using testing::Contains;

void fill_disk(Cell& cell, uint32_t id) {
  cell.store(id).set_health(memory::Access::kFailed);
  cell.refresh_info(id);
}

// Only a takeover that has room ends up leading, so its result says nothing here.
std::vector<Bytes> readable_by(Process& process) {
  process.take_over();
  if (!process.leader) return {};
  process.keep_house();
  return process.leader->is_read_only() ? process.machine.words : std::vector<Bytes>();
}

// The last record is on three of five memories, and all disks are full.
void fill_disks_after_bare_majority(Cell& cell) {
  Process& a = cell.process(0);
  ASSERT_TRUE(a.take_over());
  ASSERT_TRUE(a.append("older"));
  a.delayed = {3, 4};
  ASSERT_TRUE(a.append("reported"));
  a.leader.reset();
  for (uint32_t id = 0; id < 5; ++id) fill_disk(cell, id);
}

TEST(LastRecordOnFullDisks, IsReadIfItsMajorityAnswers) {
  Cell cell{5, 5};
  fill_disks_after_bare_majority(cell);
  EXPECT_THAT(readable_by(cell.process(1)), Contains("reported"));
}

TEST(LastRecordOnFullDisks, IsReadThoughALateMemoryShowsANewerOneThatLost) {
  Cell cell{5, 5};
  Process& a = cell.process(0);
  ASSERT_TRUE(a.take_over());
  ASSERT_TRUE(a.append("older"));
  a.delayed = {3, 4};
  ASSERT_TRUE(a.append("reported"));
  a.delayed = {1, 2, 3, 4};
  ASSERT_FALSE(a.append("undecided"));
  a.leader.reset();
  for (uint32_t id = 0; id < 5; ++id) fill_disk(cell, id);

  Process& reader = cell.process(1);
  reader.losing = {0};
  EXPECT_THAT(readable_by(reader), testing::ElementsAre("older", "reported"));
}

TEST(DISABLED_LastRecordOnFullDisks, IsReadThoughOneOfItsMajorityIsDown) {
  Cell cell{5, 5};
  fill_disks_after_bare_majority(cell);
  cell.stop(0);
  EXPECT_THAT(readable_by(cell.process(1)), Contains("reported"));
}

TEST(ForkOnFullDisks, HidesNoOlderHistory) {
  Cell cell;
  Process& a = cell.process(0);
  ASSERT_TRUE(a.take_over());
  ASSERT_TRUE(a.append("older"));
  ASSERT_TRUE(a.append("newer"));
  a.leader.reset();
  for (const uint32_t id : {1, 2}) cell.wipe(id);
  ASSERT_TRUE(a.recover());
  ASSERT_TRUE(a.leader->log().newest.starts_branch());
  a.leader.reset();
  for (uint32_t id = 0; id < 3; ++id) fill_disk(cell, id);
  EXPECT_THAT(readable_by(cell.process(1)), Contains("older"));
  EXPECT_THAT(cell.process(1).machine.words, Contains("(lost)"));
}

TEST(ForkOnFullDisks, WritesNothingOffUnlessAllHoldIt) {
  Cell cell;
  Process& a = cell.process(0);
  ASSERT_TRUE(a.take_over());
  ASSERT_TRUE(a.append("older"));
  ASSERT_TRUE(a.append("newer"));
  a.leader.reset();
  for (const uint32_t id : {1, 2}) cell.wipe(id);
  a.delayed_from_first_write = {2};
  ASSERT_FALSE(a.recover());
  a.leader.reset();
  for (uint32_t id = 0; id < 3; ++id) fill_disk(cell, id);
  EXPECT_THAT(readable_by(cell.process(1)), testing::ElementsAre("older"));
}

}  // namespace
}  // namespace tenure::consensus
