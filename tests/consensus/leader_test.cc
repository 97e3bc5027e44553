#include <gmock/gmock.h>

#include "consensus/led_cell.h"

namespace tenure::consensus {
namespace {

using memory::Region;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::Not;
using testing::SizeIs;

class LeaderTest : public LedCell {
 protected:
  using LedCell::LedCell;

  Archive::State read_first_segment() {
    for (;; cell.run()) {
      const Archive::State state = a.leader->archive().segment_reaching(1).state;
      if (state != Archive::State::kPending) return state;
    }
  }

  Process& b = cell.process(1);
  Process& c = cell.process(2);
};

TEST_F(LeaderTest, AMajorityOfAcknowledgementsDecides) {
  a.delayed = {1, 2};
  EXPECT_FALSE(a.append("x"));
  a.delayed = {2};
  cell.run();
  EXPECT_THAT(a.machine.words, ElementsAre("x"));
}

TEST_F(LeaderTest, ADecisionSurvivesTheLeaderAndAMinority) {
  a.delayed = {2};
  ASSERT_TRUE(a.append("x"));
  cell.stop(0);
  ASSERT_TRUE(b.take_over());
  EXPECT_THAT(b.machine.words, ElementsAre("x"));
}

TEST_F(LeaderTest, ADeposedLeadersLateWritesAreRefused) {
  a.delayed = {0, 1, 2};
  a.append("stale");
  ASSERT_TRUE(b.take_over());
  a.delayed = {};
  cell.run();
  EXPECT_THAT(a.machine.words, IsEmpty());
  EXPECT_THAT(a.leader->ending()->reason, HasSubstr("process 1 took a higher ballot"));
  ASSERT_TRUE(c.take_over());
  EXPECT_THAT(c.machine.words, IsEmpty());
}

TEST_F(LeaderTest, ADeposedLeaderCannotConfirm) {
  const uint64_t before = a.leader->request_read_index();
  cell.run();
  EXPECT_TRUE(a.leader->is_confirmed(before));
  ASSERT_TRUE(b.take_over());
  const uint64_t after = a.leader->request_read_index();
  cell.run();
  EXPECT_FALSE(a.leader->is_confirmed(after));
}

TEST_F(LeaderTest, AProcessWithoutAMajorityTakesNoPermission) {
  b.unreachable = {0, 2};
  EXPECT_FALSE(b.take_over());
  a.unreachable = {2};
  EXPECT_TRUE(a.append("x"));
}

TEST_F(LeaderTest, ALaggingMemorysLoserNeverEntersTheLog) {
  a.delayed = {1, 2};
  a.append("loser");
  b.unreachable = {0};
  ASSERT_TRUE(b.take_over());
  ASSERT_TRUE(b.append("first"));
  b.unreachable = {};
  ASSERT_TRUE(b.append("second"));
  EXPECT_EQ(log_of(0), log_of(1));
  cell.stop(1);
  ASSERT_TRUE(c.take_over());
  EXPECT_THAT(c.machine.words, ElementsAre("first", "second"));
}

TEST_F(LeaderTest, TheLastSoundCopyOfADecisionIsTakenFromABuffer) {
  const Bytes word(200, 'x');
  a.delayed = {2};
  ASSERT_TRUE(a.append(word));
  a.delayed = {1, 2};
  ASSERT_TRUE(a.leader->keep_house());  // A checkpoint, which reaches only memory 0.
  cell.run();
  a.leader.reset();
  cell.store(0).flip({kSpace, Region::kLog, log_of(0).find(word)});
  b.unreachable = {2};
  ASSERT_TRUE(b.take_over());
  EXPECT_THAT(Bytes(log_of(1)), HasSubstr(word));
}

TEST_F(LeaderTest, ATornRecordIsAbsentAndTheOneBeforeItStands) {
  ASSERT_TRUE(a.append("x"));
  a.delayed = {1, 2};
  a.append("torn");
  for (const Region buffer : {Region::kBuffer0, Region::kBuffer1}) {
    if (const size_t at = cell.store(0).view(kSpace, buffer).find("torn"); at != ByteView::npos) {
      cell.store(0).flip({kSpace, buffer, at});
    }
  }
  ASSERT_TRUE(b.take_over());
  EXPECT_THAT(b.machine.words, ElementsAre("x"));
  EXPECT_EQ(b.events.count(Event::kTornRecord), 1);
}

TEST_F(LeaderTest, ARestartedMemoryIsTakenAgainUnderTheSameBallot) {
  cell.restart(1);
  ASSERT_TRUE(a.append("x"));
  a.keep_house();
  cell.stop(2);
  EXPECT_TRUE(a.append("y"));
  EXPECT_EQ(a.events.count(Event::kBallot), 1);
}

// Here b and c stand for two lives of one process. The first has won, but has written nothing yet.
TEST_F(LeaderTest, OfTwoLivesWithOneBallotOnlyTheFirstWins) {
  a.leader.reset();
  PreVote pre_vote(b);
  cell.run();
  const TakeoverPlan plan = pre_vote.plan({}).value();
  b.delayed_from_first_write = {0, 1, 2};
  EXPECT_FALSE(b.lead(plan));

  // Whether its requests for the grants are refused, flushed or lost, it must not ask again.
  std::set<uint32_t> neither;
  for (std::set<uint32_t>* fate : {&neither, &c.flushing, &c.losing}) {
    *fate = {0, 1, 2};
    EXPECT_FALSE(c.lead(plan));
    c.keep_house();
    EXPECT_TRUE(c.leader->ending());
  }
  b.delayed.clear();
  cell.run();
  EXPECT_TRUE(b.leader->leading());
}

TEST_F(LeaderTest, AMemoryThatForgotHasNoVote) {
  a.delayed = {2};
  ASSERT_TRUE(a.append("x"));
  a.leader.reset();
  cell.wipe(0);
  cell.stop(1);
  EXPECT_FALSE(b.take_over());
  EXPECT_THAT(explain(b.settings(), b.pre_vote->findings()), HasSubstr("memory 0 came back empty"));
}

TEST_F(LeaderTest, EveryMemoryCanBeWipedInTurn) {
  append_many(40);
  const Bytes history(log_of(0));
  for (uint32_t memory = 0; memory < 3; ++memory) {
    cell.wipe(memory);
    ASSERT_TRUE(a.append("more"));
    a.keep_house();
    EXPECT_THAT(a.leader->health().whole, SizeIs(3));
    EXPECT_TRUE(log_of(memory).starts_with(history));
  }
}

TEST_F(LeaderTest, TheScrubMendsOldHistory) {
  append_many(40);
  cell.store(1).flip({kSpace, Region::kLog, 100});
  ASSERT_NE(log_of(1), log_of(0));
  a.keep_house();
  EXPECT_EQ(log_of(1), log_of(0));
  EXPECT_EQ(a.events.count(Event::kHistoryMended), 1);
}

TEST_F(LeaderTest, SaysThatItRefillsAMemoryOnlyIfThatHasGoneBack) {
  for (const bool loses_all : {false, true}) {
    ASSERT_TRUE(a.append("before"));
    loses_all ? cell.wipe(2) : cell.restart(2);
    ASSERT_TRUE(a.append("after"));
    a.keep_house();
    EXPECT_EQ(a.events.count(Event::kMemoryWentBack), loses_all);
  }
}

TEST_F(LeaderTest, TheScrubMendsManyEntriesOfTheTailInOneWrite) {
  for (int i = 0; i < 300; ++i) ASSERT_TRUE(a.append("word"));
  const Position damaged = a.leader->log().tail_start + 100;
  ASSERT_LT(damaged + 4000, a.leader->log().tail_end());
  cell.store(1).flip({kSpace, Region::kLog, damaged.value});
  a.writes_posted = 0;
  cell.pass(a.settings().scrub_pause * 2);
  cell.run();
  EXPECT_EQ(log_of(1), log_of(0));
  EXPECT_EQ(a.writes_posted, 1);
}

TEST_F(LeaderTest, NoMemoryIsWholeWhileHistoryIsLost) {
  append_many(40);
  for (const uint32_t id : {0, 1, 2}) cell.store(id).flip({kSpace, Region::kLog, 100});
  a.keep_house();
  ASSERT_TRUE(a.events.contains(Event::kHistoryLost));
  EXPECT_THAT(a.leader->health().voting, SizeIs(3));
  EXPECT_THAT(a.leader->health().whole, IsEmpty());
  EXPECT_THAT(a.leader->health().trouble, HasSubstr("history is lost"));

  cell.store(0).flip({kSpace, Region::kLog, 100});
  a.keep_house();
  EXPECT_THAT(a.leader->health().whole, SizeIs(3));
  EXPECT_EQ(a.leader->health().trouble, "");
}

TEST_F(LeaderTest, HistoryLostBeforeARecoveryIsReportedButHeldAgainstNoMemory) {
  append_many(40);
  a.leader.reset();
  cell.wipe(0);
  cell.wipe(1);
  cell.store(2).flip({kSpace, Region::kLog, 100});
  ASSERT_TRUE(b.recover());
  b.keep_house();
  EXPECT_THAT(b.leader->health().whole, SizeIs(3));
  EXPECT_THAT(b.leader->health().trouble, HasSubstr("history is lost"));
}

TEST_F(LeaderTest, ScrubsThatBeginTogetherDoNotReadTogether) {
  append_many(40);
  for (uint32_t memory = 0; memory < 3; ++memory) {
    cell.store(memory).flip(
        {kSpace, Region::kLog, log_of(memory).find("word " + std::to_string(memory))});
  }
  std::set<size_t> mended_so_far;
  for (int step = 0; step < 200; ++step) {
    cell.pass(a.settings().scrub_pause / 100);
    cell.run();
    mended_so_far.insert(a.events.count(Event::kHistoryMended));
  }
  EXPECT_THAT(mended_so_far, ElementsAre(0, 1, 2, 3));
}

TEST_F(LeaderTest, AGapInOneMemoryIsReadFromAnother) {
  append_many(40);
  for (uint32_t memory = 0; memory < 3; ++memory) {
    cell.store(memory).flip(
        {kSpace, Region::kLog, log_of(memory).find("word " + std::to_string(memory))});
  }
  while (a.leader->archive().segment_reaching(1).state == Archive::State::kPending) cell.run();
  const Archive::Segment segment = a.leader->archive().segment_reaching(1);
  EXPECT_EQ(segment.state, Archive::State::kFound);
  EXPECT_THAT(Bytes(segment.entries),
              AllOf(HasSubstr("word 0"), HasSubstr("word 1"), HasSubstr("word 2")));
}

TEST_F(LeaderTest, AFailedReadOfHistoryIsNotHeldAgainstTheNext) {
  append_many(40);
  for (const uint32_t id : {0, 1}) cell.store(id).flip({kSpace, Region::kLog, 20});
  a.unreachable = {2};
  EXPECT_EQ(read_first_segment(), Archive::State::kUnavailable);
  a.unreachable = {};
  EXPECT_EQ(read_first_segment(), Archive::State::kFound);
}

TEST(Archive, ReadsOnWhileSeveralReadsWaitForAMemoryThatHasDied) {
  for (const uint32_t dead : {0, 1, 2}) {
    Cell cell;
    Process& a = cell.process(0);
    ASSERT_TRUE(a.take_over());
    ASSERT_TRUE(a.append(Bytes(200, 'x')));
    ASSERT_TRUE(a.leader->keep_house());
    cell.run();
    const auto ask = [&] { return a.leader->archive().segment_reaching(1).state; };
    // At first nothing tells it from the others.
    a.delayed = {0, 1, 2};
    for (int read = 0; read < 3; ++read) {
      ask();
      cell.pass(a.settings().retry_after * 4);
    }
    a.delayed = {dead};
    ask();
    cell.run();
    EXPECT_EQ(ask(), Archive::State::kFound) << "memory " << dead;
  }
}

TEST_F(LeaderTest, OneLostRequestDoesNotFailAReadOfHistory) {
  append_many(40);
  for (const uint32_t id : {0, 1}) cell.store(id).flip({kSpace, Region::kLog, 20});
  a.losing = {2};
  EXPECT_EQ(read_first_segment(), Archive::State::kFound);
}

TEST_F(LeaderTest, TheNextLeaderLooksForWhatWasGivenUpWithoutWaitingForItsScrub) {
  append_many(40);
  for (const uint32_t id : {0, 2}) cell.store(id).flip({kSpace, Region::kLog, 100});
  cell.wipe(1);
  ASSERT_TRUE(a.append("x"));
  a.keep_house();
  ASSERT_TRUE(a.events.contains(Event::kHistoryLost));
  ASSERT_TRUE(a.append("y"));
  a.leader.reset();

  cell.store(0).flip({kSpace, Region::kLog, 100});
  ASSERT_TRUE(b.take_over());
  EXPECT_EQ(log_of(1), log_of(0));
}

TEST_F(LeaderTest, ATakeoverLoadsTheLastEntryFromABufferIfNoLogHasIt) {
  ASSERT_TRUE(a.append("only in a buffer"));
  a.delayed = {1};
  ASSERT_TRUE(a.append("newest"));
  cell.store(0).flip({kSpace, Region::kLog, log_of(0).find("only in")});
  cell.stop(2);
  ASSERT_TRUE(b.take_over());
  EXPECT_THAT(b.machine.words, ElementsAre("only in a buffer", "newest"));
}

TEST_F(LeaderTest, WithoutWitnessesItResumesOnlyWhenAllAnswer) {
  ASSERT_TRUE(a.append("x"));
  a.leader.reset();
  for (uint32_t memory = 0; memory < 3; ++memory) cell.lose_witness(memory);
  b.unreachable = {2};
  EXPECT_FALSE(b.take_over());
  b.unreachable = {};
  ASSERT_TRUE(b.take_over());
  EXPECT_THAT(b.machine.words, ElementsAre("x"));
}

TEST_F(LeaderTest, HeirsDecideOnlyAllTogetherUntilTheyAreAdmitted) {
  a.leader.reset();
  for (uint32_t memory = 0; memory < 3; ++memory) cell.lose_witness(memory);
  ASSERT_TRUE(b.take_over());
  b.delayed = {2};
  EXPECT_FALSE(b.append("x"));
  b.delayed = {};
  b.keep_house();
  b.delayed = {2};
  EXPECT_TRUE(b.append("y"));
}

TEST_F(LeaderTest, OnlyAHopelessGroupCanBeRecovered) {
  ASSERT_TRUE(a.append("known"));
  ASSERT_TRUE(a.append("perhaps the last"));
  a.leader.reset();
  EXPECT_FALSE(b.recover());
  cell.wipe(0);
  cell.stop(1);
  EXPECT_FALSE(b.recover());
  cell.wipe(1);
  EXPECT_FALSE(b.take_over());
  ASSERT_TRUE(b.recover());
  ASSERT_TRUE(c.take_over());
  EXPECT_THAT(c.machine.words, ElementsAre("known", "(lost)"));
}

TEST_F(LeaderTest, OnceARecoveryIsOverAMajorityWillDoAgain) {
  a.leader.reset();
  cell.wipe(0);
  cell.wipe(1);
  ASSERT_TRUE(b.recover());
  b.keep_house();
  cell.stop(2);
  EXPECT_TRUE(c.take_over());
}

TEST_F(LeaderTest, AForkIsFinishedWithTheHelpOfAnHeir) {
  a.leader.reset();
  cell.wipe(0);
  cell.wipe(1);
  ASSERT_TRUE(b.recover());
  b.leader.reset();
  cell.lose_witness(2);
  EXPECT_TRUE(c.take_over());
}

// After a power cut, memory 0 is up without its disk. The spares could make a majority.
class TwoSparesTest : public LeaderTest {
 protected:
  TwoSparesTest() : LeaderTest(5) {}

  std::function<void()> cut_power() {
    a.leader.reset();
    cell.lose_witness(1);
    cell.lose_witness(2);
    return cell.unmount(0);
  }
  // The spares answer first.
  void begin_recovery() {
    ASSERT_FALSE(b.take_over());
    TakeoverPlan plan = b.pre_vote->plan_to_recover({}, Vouch::kDeclined);
    std::ranges::reverse(plan.memories);
    b.lead(std::move(plan));
  }
};

TEST_F(TwoSparesTest, ARecoveryKeepsEveryMemberThatAnswers) {
  cut_power();
  b.unreachable = {2};
  begin_recovery();
  ASSERT_TRUE(b.leader->leading());
  EXPECT_THAT(b.leader->health().memories, IsSupersetOf({ServerId(0), ServerId(1)}));
}

TEST_F(TwoSparesTest, ADiskThatReturnsDuringARecoveryLeavesOneBranch) {
  const auto mount = cut_power();
  b.unreachable = {2};
  b.delayed_from_first_write = {1};
  begin_recovery();
  EXPECT_FALSE(b.leader->leading());
  b.leader.reset();
  c.unreachable = {1, 2};
  EXPECT_FALSE(c.take_over());

  mount();
  a.unreachable = {3, 4};
  ASSERT_TRUE(a.take_over());
  EXPECT_TRUE(a.append("x"));
}

TEST_F(TwoSparesTest, ARecoveryThatLosesAMemberGivesUp) {
  cut_power();
  b.unreachable = {2};
  b.delayed_from_first_write = {1};
  begin_recovery();
  cell.stop(1);
  cell.run();
  EXPECT_TRUE(b.leader->ending());
}

TEST_F(TwoSparesTest, ARecoveryHearsAMemoryThatHasComeBackSinceItsPreVote) {
  cut_power();
  b.unreachable = {2};
  ASSERT_FALSE(b.take_over());
  b.leader =
      std::make_unique<Leader>(b, b.machine, b.pre_vote->plan_to_recover({}, Vouch::kDeclined));
  cell.run();
  cell.pass(b.settings().retry_after * 2);
  b.unreachable = {};
  cell.run();
  EXPECT_THAT(b.leader->health().memories, ElementsAre(ServerId(1), ServerId(2), ServerId(0)));
}

TEST_F(TwoSparesTest, ARecoveryDoesNotGoOnWithoutAMemoryThatOnlyMissedARequest) {
  cut_power();
  ASSERT_FALSE(b.take_over());
  b.losing = {2};
  EXPECT_FALSE(b.lead(b.pre_vote->plan_to_recover({}, Vouch::kDeclined)));
  EXPECT_TRUE(b.recover());
}

TEST_F(TwoSparesTest, NorWithoutOneWhoseLinkHasOnlyJustTimedOut) {
  cut_power();
  ASSERT_FALSE(b.take_over());
  b.delayed = {2};
  ASSERT_FALSE(b.lead(b.pre_vote->plan_to_recover({}, Vouch::kDeclined)));
  b.delayed.clear();
  b.unreachable = {2};
  cell.run();
  EXPECT_FALSE(b.leader->leading());

  b.unreachable.clear();
  cell.run();
  EXPECT_TRUE(b.leader->ending());
  EXPECT_TRUE(b.recover());
}

TEST_F(TwoSparesTest, ButWithoutOneThatStaysAway) {
  cut_power();
  ASSERT_FALSE(b.take_over());
  b.delayed = {2};
  ASSERT_FALSE(b.lead(b.pre_vote->plan_to_recover({}, Vouch::kDeclined)));
  b.delayed.clear();
  cell.stop(2);
  cell.run();
  cell.pass(b.settings().retry_after * 4);
  cell.run();
  EXPECT_TRUE(b.leader->leading());
}

class SpareTest : public LeaderTest {
 protected:
  SpareTest() : LeaderTest(4) {}
};

TEST_F(SpareTest, AnInterruptedRecoveryUndoesNothingThatIsDecidedAfterIt) {
  ASSERT_TRUE(a.append("before"));
  a.leader.reset();
  const auto mount = cell.unmount(0);
  cell.lose_witness(1);
  cell.lose_witness(2);
  b.unreachable = {2};
  ASSERT_FALSE(b.take_over());

  // The recovery chooses the spare, and its record reaches no other disk that stays.
  TakeoverPlan plan = b.pre_vote->plan_to_recover({}, Vouch::kDeclined);
  std::ranges::reverse(plan.memories);
  b.delayed_from_first_write = {1};
  b.lead(std::move(plan));
  ASSERT_FALSE(b.leader->leading());
  ASSERT_THAT(cell.store(3).view(kSpace, Region::kBuffer0), Not(IsEmpty()));
  b.leader.reset();

  mount();
  a.unreachable = {3};
  ASSERT_TRUE(a.take_over());
  a.keep_house();
  ASSERT_TRUE(a.append("after"));

  cell.stop(1);
  ASSERT_TRUE(c.take_over());
  EXPECT_THAT(c.machine.words, ElementsAre("before", "after"));
}

TEST_F(SpareTest, ATakeoverFindsARecordThatReachedOnlyASpare) {
  cell.stop(1);
  ASSERT_TRUE(a.append("x"));
  cell.pass(a.settings().replace_after * 2);
  cell.run();
  ASSERT_FALSE(a.leader->keep_house());  // It begins to fill the spare.
  cell.run();
  a.delayed = {0, 2};
  a.append("only on the spare");
  b.pre_vote = std::make_unique<PreVote>(b);
  cell.run();
  EXPECT_THAT(b.pre_vote->plan({}).value().memories, testing::Contains(ServerId(3)));
}

TEST_F(SpareTest, NoGroupWaitsForServersThatWereRemoved) {
  a.leader.reset();
  b.unreachable = {0, 1};
  ASSERT_FALSE(b.take_over());
  Settings settings = b.settings();
  settings.cell.erase(settings.cell.begin(), settings.cell.begin() + 2);
  EXPECT_EQ(judge(settings, b.pre_vote->findings()).kind, Verdict::Kind::kTooFew);
  settings.removed = {ServerId(0), ServerId(1)};
  EXPECT_EQ(judge(settings, b.pre_vote->findings()).kind, Verdict::Kind::kHopeless);
}

TEST_F(SpareTest, AMemoryThatStaysAwayIsReplacedWithAllTheHistory) {
  append_many(40);
  cell.stop(1);
  ASSERT_TRUE(a.append("x"));
  a.keep_house();
  EXPECT_THAT(a.leader->health().memories, ElementsAre(ServerId(0), ServerId(1), ServerId(2)));
  cell.pass(a.settings().replace_after);
  a.keep_house();
  EXPECT_THAT(a.leader->health().whole, ElementsAre(ServerId(0), ServerId(3), ServerId(2)));
  EXPECT_EQ(log_of(3), log_of(0));
}

TEST(Racks, AGroupMovesBackWhenThatSpreadsItBetter) {
  Cell cell(4, 3, 3);  // The spare shares a rack with memory 0.
  Process& process = cell.process(0);
  ASSERT_TRUE(process.take_over());
  cell.stop(1);
  ASSERT_TRUE(process.append("x"));
  cell.pass(process.settings().replace_after);
  process.keep_house();
  ASSERT_THAT(process.leader->health().whole, ElementsAre(ServerId(0), ServerId(3), ServerId(2)));

  cell.restart(1);
  process.keep_house();
  EXPECT_THAT(process.leader->health().whole, ElementsAre(ServerId(0), ServerId(1), ServerId(2)));
}

}  // namespace
}  // namespace tenure::consensus
