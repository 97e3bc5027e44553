#include <gmock/gmock.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

using memory::Region;

// As a process does: a ballot that ends is noted, and the campaign goes on.
bool campaign(Cell& cell, Process& process, Duration length) {
  for (; length > 0s && !(process.leader && process.leader->leading()); length -= 1ms) {
    if (auto plan = process.leader ? std::nullopt : process.campaign.advance()) {
      process.leader = std::make_unique<Leader>(process, process.machine, *std::move(plan));
    }
    cell.run();
    if (process.leader && process.leader->ending()) {
      process.campaign.note_ending(*process.leader->ending());
      process.leader.reset();
    }
    cell.pass(1ms);
  }
  return process.leader && process.leader->leading();
}

TEST(SpareTail, AnEntryThatOnlyASparesBufferHasDoesNotCostABallotForEver) {
  Cell cell(/*memories=*/4, /*replicas=*/3);
  Process& a = cell.process(0);
  Process& b = cell.process(1);
  ASSERT_TRUE(a.take_over());

  // Memory 1 is away for so long that the leader begins to fill the spare, memory 3.
  cell.stop(1);
  ASSERT_TRUE(a.append("first"));
  cell.pass(a.settings().replace_after * 2);
  cell.run();
  ASSERT_FALSE(a.leader->keep_house());
  cell.run();
  ASSERT_TRUE(a.append("second"));
  a.delayed = {3};
  ASSERT_TRUE(a.append("third"));
  a.leader.reset();

  // One flipped bit and one lost disk leave the spare's buffer with the only copy of "second".
  cell.restart(1);
  cell.wipe(2);
  memory::RamStore& store = cell.store(0);
  store.flip({kSpace, Region::kLog, store.view(kSpace, Region::kLog).find("second")});

  // Either will do: it leads, or it stops taking ballots and lets an operator recover the group.
  const bool leads = campaign(cell, b, 10s);
  EXPECT_TRUE(leads || (b.campaign.refusal() && b.campaign.refusal()->needs_recovery()))
      << b.campaign.trouble();
  EXPECT_LE(b.events.count(Event::kBallot), 3);
  if (leads) {
    EXPECT_THAT(b.machine.words, testing::ElementsAre("first", "second", "third"));
  }
}

}  // namespace
}  // namespace tenure::consensus
