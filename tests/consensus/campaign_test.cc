#include "consensus/campaign.h"

#include <gmock/gmock.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

using memory::Region;
using testing::ElementsAre;
using testing::HasSubstr;

class CampaignTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(a.take_over()); }

  // Returns whether b has come to lead.
  bool campaign_for(Duration length, Machine& machine, Duration step = 1ms) {
    for (; length > 0s && !(b.leader && b.leader->leading()); length -= step) {
      if (auto plan = b.leader ? std::nullopt : campaign.advance(worth)) {
        b.leader = std::make_unique<Leader>(b, machine, *std::move(plan));
      }
      cell.run();
      if (b.leader) campaign.follow(*b.leader);
      if (b.leader && b.leader->ending()) {
        campaign.note_ending(*b.leader->ending());
        b.leader.reset();
      }
      cell.pass(step);
    }
    return b.leader && b.leader->leading();
  }
  void damage(uint32_t memory, ByteView word) {
    memory::RamStore& store = cell.store(memory);
    store.flip({kSpace, Region::kLog, store.view(kSpace, Region::kLog).find(word)});
  }

  Cell cell;
  Process& a = cell.process(0);
  Process& b = cell.process(1);
  Random random{1};
  Campaign campaign{b, random};
  std::optional<Duration> worth;  // Set while another process holds the group.
};

TEST_F(CampaignTest, DeposesNobodyOnDisksThatHaveJustTurnedSlow) {
  worth = 1s;
  for (const uint32_t id : {0, 1, 2}) cell.store(id).set_latest_sync_time(300ms);
  EXPECT_FALSE(campaign_for(1s, b.machine));
  EXPECT_EQ(b.events.count(Event::kBallot), 0);

  for (const uint32_t id : {1, 2}) cell.store(id).set_latest_sync_time(0ms);
  EXPECT_TRUE(campaign_for(1s, b.machine));
}

TEST_F(CampaignTest, ALogThatIsDamagedEverywhereCostsOneBallot) {
  ASSERT_TRUE(a.append("first"));
  ASSERT_TRUE(a.append("second"));
  for (const uint32_t id : {0, 1, 2}) damage(id, "first");
  EXPECT_FALSE(campaign_for(1s, b.machine));
  EXPECT_EQ(b.events.count(Event::kBallot), 1);
  ASSERT_TRUE(campaign.refusal());
  EXPECT_TRUE(campaign.refusal()->needs_recovery());

  cell.store(2).flip({kSpace, Region::kLog, cell.store(2).view(kSpace, Region::kLog).size() - 5});
  EXPECT_TRUE(campaign_for(1s, b.machine));
}

TEST_F(CampaignTest, ItGoesOnOnceAMemoryWithTheMissingEntryAnswers) {
  ASSERT_TRUE(a.append("first"));
  a.delayed = {2};
  ASSERT_TRUE(a.append("second"));
  a.delayed = {1, 2};
  a.append("undecided");
  damage(0, "second");
  // Memory 1 has the entry in a buffer, and no log has it.
  b.unreachable = {1};
  EXPECT_FALSE(campaign_for(1s, b.machine));
  EXPECT_THAT(campaign.trouble(), HasSubstr("damaged on every memory that answers"));
  b.unreachable = {};
  EXPECT_TRUE(campaign_for(1s, b.machine));
  EXPECT_THAT(b.machine.words, ElementsAre("first", "second", "undecided"));
}

TEST_F(CampaignTest, ALogThatMakesNoSenseIsTriedLessAndLessOften) {
  struct OtherVersion : Words {
    bool apply(ByteView) override { return false; }
  } machine;
  ASSERT_TRUE(a.append("first"));
  ASSERT_TRUE(a.append("second"));
  EXPECT_FALSE(campaign_for(10min, machine, 100ms));
  EXPECT_EQ(b.events.count(Event::kBallot), 10);
  campaign.withdraw();
  EXPECT_THAT(campaign.trouble(), HasSubstr("makes no sense"));
}

// Its index would send readers of history over a log that does not exist, and they would not
// return.
TEST_F(CampaignTest, ACheckpointThatPlacesItselfElsewhereMakesNoSense) {
  ASSERT_TRUE(a.append("first"));
  const Log& log = a.leader->log();
  Record record = log.newest;
  record.position = record.checkpoint = log.tail_end();
  const Index index = extend_index(log.index, a.machine.mark(), Position(UINT64_MAX - 1));
  record.entry = make_entry(log.id, record.position, EntryKind::kCheckpoint,
                            make_checkpoint({index, a.machine.snapshot()}));
  for (const uint32_t id : {0, 1, 2}) {
    cell.store(id).write({kSpace, Region::kBuffer0}, make_buffer(log.id, a.leader->ballot(), record,
                                                                 cell.member(id).incarnation, {}));
  }
  EXPECT_FALSE(campaign_for(1s, b.machine));
  campaign.withdraw();
  EXPECT_THAT(campaign.trouble(), HasSubstr("makes no sense"));
}

// Nothing tells it from the checkpoint of a long log whose history is lost.
TEST_F(CampaignTest, ACheckpointThatIsForgedFarAheadHoldsUpOnlyOldReads) {
  ASSERT_TRUE(a.append("first"));
  const Log& log = a.leader->log();
  Record record = log.newest;
  record.position = record.checkpoint = Position(16 << 20);
  const Index index{{1000, a.machine.mark(), record.position}};
  record.entry = make_entry(log.id, record.position, EntryKind::kCheckpoint,
                            make_checkpoint({index, a.machine.snapshot()}));
  for (const uint32_t id : {0, 1, 2}) {
    cell.store(id).write({kSpace, Region::kBuffer0}, make_buffer(log.id, a.leader->ballot(), record,
                                                                 cell.member(id).incarnation, {}));
  }
  ASSERT_TRUE(campaign_for(1s, b.machine));
  const auto old_read = [&] { return b.leader->archive().segment_reaching(1).state; };
  EXPECT_EQ(old_read(), Archive::State::kPending);
  EXPECT_TRUE(b.append("second"));
  Archive::State state = old_read();
  for (int round = 0; round < 100 && state == Archive::State::kPending; ++round) {
    cell.run();
    state = old_read();
    cell.pass(1ms);
  }
  EXPECT_EQ(state, Archive::State::kLost);
}

// Memory 1 has lost its vote, so a takeover needs that of memory 2. That one lags, and an entry
// that it lacks, from before the last checkpoint, is lost everywhere.
class LaggingVoter : public CampaignTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.take_over());
    a.delayed = {2};
    ASSERT_TRUE(a.append("rotten"));
    ASSERT_TRUE(a.append(Bytes(500, 'x')));
    ASSERT_TRUE(a.leader->keep_house());
    cell.run();
    ASSERT_TRUE(a.append("last"));
    a.leader.reset();
    damage(0, "rotten");
    cell.wipe(1);
  }

  // Each ballot is deposed, as by a rival who finds it stalled.
  bool campaign_in_short_turns(int turns) {
    for (; turns > 0; --turns) {
      if (campaign_for(limit / 4, b.machine)) return true;
      if (b.leader) campaign.note_ending({"deposed", b.leader->ballot()});
      b.leader.reset();
    }
    return false;
  }

  const Duration limit = b.settings().takeover_limit;
};

TEST_F(LaggingVoter, SkipsTheLostEntryThoughNoBallotLastsAsLongAsTheWait) {
  EXPECT_FALSE(campaign_in_short_turns(3));
  ASSERT_TRUE(campaign_in_short_turns(2));
  EXPECT_THAT(b.machine.words, ElementsAre("rotten", Bytes(500, 'x'), "last"));
}

TEST_F(LaggingVoter, SkipsNothingIfTheEntryComesBackDuringTheWait) {
  EXPECT_FALSE(campaign_in_short_turns(3));
  memory::RamStore& store = cell.store(0);
  const uint64_t offset = store.view(kSpace, Region::kLog).find("otten") - 1;
  store.flip({kSpace, Region::kLog, offset});
  ASSERT_TRUE(campaign_in_short_turns(1));
  EXPECT_EQ(cell.store(2).view(kSpace, Region::kLog).find("rotten"), offset);
}

TEST_F(LaggingVoter, AProcessThatHasWaitedMayChallengeOneThatHasOnlyBegun) {
  while (b.events.count(Event::kBallot) == 0 || b.leader) {
    ASSERT_FALSE(campaign_for(1ms, b.machine));
    ASSERT_LT(b.now(), Instant() + limit * 2);
  }
  worth = limit;
  EXPECT_TRUE(campaign_for(limit / 4, b.machine));
}

}  // namespace
}  // namespace tenure::consensus
