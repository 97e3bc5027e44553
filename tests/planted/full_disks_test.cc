// A leader and a process that reads over full disks can both answer, and must not disagree.

#include <gtest/gtest.h>

#include "base/planted.h"
#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

// Returns whether the leader would say that a word is undecided after the reader has reported it.
bool a_leader_confirms_what_a_reader_has_outdated() {
  Cell cell;
  Process& leader = cell.process(0);
  Process& reader = cell.process(1);
  EXPECT_TRUE(leader.take_over());
  leader.unacknowledged = {1, 2};
  EXPECT_FALSE(leader.append("reported"));
  for (const uint32_t id : {0, 1}) {
    cell.store(id).set_health(memory::Access::kFailed);
    cell.refresh_info(id);
  }
  reader.take_over();
  reader.keep_house();
  EXPECT_TRUE(reader.leader->is_read_only());
  EXPECT_EQ(reader.machine.words, std::vector<Bytes>{"reported"});

  const uint64_t read_index = leader.leader->request_read_index();
  cell.run();
  return leader.leader->is_confirmed(read_index) && leader.machine.words.empty();
}

TEST(ReaderOverFullDisks, IsNotContradictedByALeaderThatMissedAnAcknowledgement) {
  EXPECT_FALSE(a_leader_confirms_what_a_reader_has_outdated());
  planted_bug = Bug::kConfirmPastRecord;
  EXPECT_TRUE(a_leader_confirms_what_a_reader_has_outdated());
  planted_bug = Bug::kNone;
}

}  // namespace
}  // namespace tenure::consensus
