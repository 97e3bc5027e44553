#include "sim/tenure_scripts.h"

namespace tenure::sim {
namespace {

TEST_F(HandOvers, ADrainMovesTheShardAsSoonAsItIsReleased) {
  const auto& told = watch(kQ);
  const uint64_t map_before = status().map_version;
  drain_until_asked();
  EXPECT_EQ(status().map_version, map_before) << "whoever drains would take the drain for done";
  release(kP, start_);
  EXPECT_EQ(told, std::vector{Told(2, kQ)});
  EXPECT_EQ(status().tenures.handed_over, 1);
  EXPECT_EQ(status().shards_failed_over, 0);
  pass_tick();
  EXPECT_GT(status().map_version, map_before);
}

TEST_F(HandOvers, AShardThatIsNeverReleasedMovesInTheFirstSealAfterTheDeadline) {
  EXPECT_EQ(never_release(), Told(2, kQ));
  EXPECT_GE(status().tenures.overdue, 1);
}

TEST_F(HandOvers, AServerWhoseDaemonDoesNotListenWaitsForNothing) {
  pod_.process(kP).call([](pod::Node& node) { node.listen_for_releases({}); });
  drain();
  pass_tick();
  EXPECT_EQ(read_in_force(), Told(1, kQ));
}

TEST_F(HandOvers, APrimaryThatDiesMeanwhileFailsOverAsUsual) {
  drain_until_asked();
  kill(kP);
  EXPECT_EQ(read_in_force(), Told(2, kQ));
}

TEST_F(HandOvers, ASuccessorThatDiesAtOnceFailsOverInTheSameEpoch) {
  drain_until_asked();
  release(kP, start_);
  kill(kQ);
  EXPECT_EQ(read_in_force(), Told(3, kR));
}

TEST_F(HandOvers, AShardWhoseSuccessorHasDiedGoesToTheNext) {
  drain_until_asked();
  kill(kQ);
  release(kP, start_);
  EXPECT_EQ(read_in_force(), Told(2, kR));
}

TEST_F(HandOvers, TheNextLeaderTakesARelease) {
  drain_until_asked();
  kill(status().leader.value());
  release(kP, start_);
  EXPECT_EQ(read_in_force(), Told(2, kQ));
}

TEST_F(HandOvers, AProposalThatIsWaitingWins) {
  drain_until_asked();
  simulation_.clients.propose(bystander(), start_ + 2, {kShard}, false, 0, kR);
  harness_.scheduler.run_for(10ms);
  release(kP, start_);
  EXPECT_EQ(read_in_force(), Told(2, kR));
}

TEST_F(HandOvers, AMoveThatIsCalledOffGivesTheShardAnew) {
  EXPECT_EQ(release_after_the_drain_is_undone(), Told(2, kP));
}

TEST_F(HandOvers, ALateReleaseLeavesTheNextTenureAlone) {
  EXPECT_EQ(release_again_in_the_next_tenure(), Told(2, kP));
}

TEST_F(HandOvers, ARebalanceAsksToo) {
  choose_candidates({kR, kP});
  bystander().call([](pod::Node& node) { ASSERT_TRUE(node.rebalance({true}, [](auto) {})); });
  pass_tick();
  EXPECT_EQ(asked_, std::vector{kR});
  EXPECT_EQ(read_in_force(), Told(1, kP));
  release(kP, start_);
  EXPECT_EQ(read_in_force(), Told(2, kR));
}

TEST_F(HandOvers, AnAnnouncedRestartCallsOffAMoveHomeThatIsWaiting) {
  choose_candidates({kR, kP});
  bystander().call([](pod::Node& node) { ASSERT_TRUE(node.rebalance({true}, [](auto) {})); });
  pass_tick();
  simulation_.human.change(bystander(), pod::Restart{pod::Restart::kLongest});
  await_verdicts();
  pass_tick();
  EXPECT_EQ(read_in_force(), Told(2, kP));
  release(kP, start_);
  EXPECT_EQ(read_in_force(), Told(3, kP));
}

TEST_F(HandOvers, AMoveHomeThatIsNeverReleasedHappensAllTheSame) {
  choose_candidates({kR, kP});
  bystander().call([](pod::Node& node) { ASSERT_TRUE(node.rebalance({true}, [](auto) {})); });
  pass_tick();
  pass_tick();
  EXPECT_EQ(read_in_force(), Told(2, kR));
}

TEST_F(CopiesOutOfSync, TakeOneSmallRecordAndARepeatIsToldTheSame) {
  const pod::SetCandidatesCall call = without(kR);
  for (int times = 0; times < 2; ++times) {
    EXPECT_EQ(send(call), Verdict::kDecided);
    EXPECT_EQ(set(), (ownership::CandidateSet{1, {kP, kQ}}));
    EXPECT_EQ(status().tenures.out_of_sync, 1);
  }
}

TEST_F(CopiesOutOfSync, ALateRepeatLeavesACopyThatWasTakenBackIn) {
  EXPECT_EQ(repeat_after_the_copy_is_back(), Verdict::kConflict);
  EXPECT_EQ(set(), (ownership::CandidateSet{2, {kP, kQ, kR}}));
}

TEST_F(CopiesOutOfSync, AnEarlierRunDropsNothing) {
  EXPECT_EQ(send_after_a_restart(), Verdict::kDeposed);
  EXPECT_EQ(set().version, 0);
}

TEST_F(CopiesOutOfSync, AFormerPrimaryCannotDropItsSuccessor) {
  const pod::SetCandidatesCall call = without(kQ);
  kill(kP);
  EXPECT_EQ(send(call), Verdict::kDeposed);
}

TEST_F(CopiesOutOfSync, ADropFromAnOldListDoesNotUndoTheNext) {
  const pod::SetCandidatesCall call = without(kR);
  choose_candidates({kP, kR, bystander().id()});
  EXPECT_EQ(send(call), Verdict::kRefused);
  EXPECT_EQ(set().version, 0);
}

TEST_F(CopiesOutOfSync, AServerThatIsNamedAheadStays) {
  EXPECT_EQ(drop_a_server_that_is_named_ahead(), Verdict::kRefused);
}

}  // namespace
}  // namespace tenure::sim
