// The rules of failover in whole pods. tests/ownership/failover_test.cc has those of one table.

#include <gmock/gmock.h>

#include "pod/core/pace.h"
#include "sim/failover_scripts.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(Failovers, AreWatchedAndReadBeforeTheTick) {
  const auto& told = watch();
  EXPECT_EQ(read_in_force(), Told(0, kP));
  kill(kR);
  kill(kP);
  EXPECT_THAT(told, ElementsAre(Told(1, kQ)));
  EXPECT_EQ(read_in_force(), Told(1, kQ));
  EXPECT_THAT(watch(), ElementsAre(Told(1, kQ))) << "to a watch that begins";
  EXPECT_EQ(status().shards_failed_over, 1);
  EXPECT_EQ(simulation_.auditor.settled(GroupId(0)), start_);
  pass_tick();
  EXPECT_THAT(watch(), IsEmpty());
}

TEST_F(Failovers, Rule1FollowASealThatInstallsADeadPrimary) {
  EXPECT_THAT(let_a_seal_install_a_dead_primary(), ElementsAre(Told(2, kP)));
}

TEST_F(Failovers, Rule1FollowAMapThatBringsALiveCandidate) {
  const auto& told = watch();
  for (const ServerId id : {kR, kQ, kP}) kill(id);
  EXPECT_THAT(told, IsEmpty());
  choose_candidates({kP, bystander().id()});
  EXPECT_THAT(told, ElementsAre(Told(1, bystander().id())));
}

TEST_F(Failovers, Rule1FollowAReturnAtOnce) {
  const auto& told = watch();
  for (const ServerId id : {kR, kQ, kP}) kill(id);
  pod_.process(kR).start();
  harness_.scheduler.run_for(harness_.plan.tuning.timeout / 2);
  EXPECT_THAT(told, ElementsAre(Told(1, kR)));
}

TEST_F(Failovers, Rule1FollowFurtherReturnsTogetherAndSoonerThanDeaths) {
  const Duration wait = pod::Pace(harness_.plan.tuning).suspicion;
  const ServerId other(3);
  const auto& told = watch();
  for (const ServerId id : {other, kR, kQ, kP}) kill(id);
  for (const ServerId id : {other, kR}) {
    pod_.process(id).start();
    harness_.scheduler.run_for(wait / 2);
  }
  EXPECT_THAT(told, IsEmpty());
  harness_.scheduler.run_for(wait);
  EXPECT_THAT(told, ElementsAre(Told(1, kR)));
}

TEST_F(Failovers, Rule1FollowATakeover) {
  const auto& told = watch();
  const ServerId leader = status().leader.value();
  kill(kR);
  pod_.process(leader).crash();
  kill(kP);
  EXPECT_THAT(told, ElementsAre(Told(1, kQ)));
}

TEST_F(Failovers, Rule3TellAPrimaryThatNeverNoticedOfItsNewToken) {
  simulation_.start_server_watchers();
  const auto& told = watch(kP, &pod_.process(kP));
  kill(kR);
  pod_.process(kP).pause();
  await_verdicts();
  pod_.process(kP).resume();
  kill(kQ);
  EXPECT_THAT(told, ElementsAre(Told(1, kQ), Told(2, kP)));
  expect_progress(simulation_);
}

TEST_F(Failovers, Rule6RenewTheTokenOfAServerThatIsBackBeforeItIsMissed) {
  const auto& told = watch();
  pod_.process(kP).crash();
  pod_.process(kP).start();
  await_verdicts();
  EXPECT_THAT(told, ElementsAre(Told(1, kP)));
}

TEST_F(Failovers, Rule7PutNothingInForceThatIsOnlyDecided) {
  const auto& told = watch();
  decide_at_once(start_ + 1, kR);
  EXPECT_EQ(read_in_force(), Told(0, kP));
  EXPECT_THAT(told, IsEmpty());
  kill(kP);
  EXPECT_THAT(told, ElementsAre(Told(1, kR)));
}

TEST_F(Failovers, Rule7AreNotReadFromALeaderThatCannotConfirm) {
  for (const ServerId id : harness_.layout.first_memories(GroupId(0))) pod_.memory(id).pause();
  EXPECT_EQ(read_in_force(), std::nullopt);
}

TEST_F(Failovers, Rule8GoNoFurtherThanAProposalMay) {
  const auto& told = watch();
  for (uint64_t ahead = 1; ahead <= pod::kMaxTicksAhead; ++ahead)
    decide_at_once(start_ + ahead, kP);
  kill(kR);
  kill(kP);
  EXPECT_THAT(told, IsEmpty());
  pass_tick();
  EXPECT_THAT(told, ElementsAre(Told(pod::kMaxTicksAhead + 1, kQ)));
}

TEST_F(Failovers, Rule9LeaveADrainToTheSeal) {
  const auto& told = watch();
  kill(kR);
  simulation_.human.change(bystander(), pod::Drain{{kP}});
  await_verdicts();
  EXPECT_EQ(read_in_force(), Told(0, kP));
  pass_tick();
  EXPECT_EQ(read_in_force(), Told(1, kQ));
  EXPECT_THAT(told, IsEmpty());
}

TEST_F(Failovers, TheSuccessorOfASilentLeaderSealsOnlyOnceClientsCanHaveFoundOtherServers) {
  const pod::Pace pace(harness_.plan.tuning);
  harness_.run_until(start_ + 1, -pace.beat);
  pod_.process(*status().leader).crash();
  while (!status().leader) harness_.scheduler.run_for(100us);
  harness_.scheduler.run_for((pace.reply_wait + pace.overdue) / 2);

  const ownership::Value value{static_cast<int32_t>(kQ.value), 77};
  simulation_.clients.answer_checker().proposed({start_ + 1, kShard}, value, false);
  bystander().call([&](pod::Node& node) {
    ASSERT_TRUE(node.propose({start_ + 1, {kShard}, {value.primary}, {value.tag}}, [](auto) {}));
  });
  await_verdicts();
  EXPECT_EQ(read_in_force(), Told(1, kQ));
}

class FailoversOnDisk : public Failovers {
 protected:
  static Plan plan() {
    Plan plan = long_epochs();
    plan.sync_writes = true;
    return plan;
  }
  FailoversOnDisk() : Failovers(plan()) {}
};

TEST_F(FailoversOnDisk, Rule8LetASealThatIsDueGoFirst) {
  const auto& told = watch();
  kill(kR);
  // One record is in flight from before the death until after the tick.
  harness_.run_until(start_ + 1, -200ms);
  for (Memory& memory : pod_.memories) memory.slow_disk(300ms);
  decide_at_once(start_ + 9, kQ);
  kill(kP);
  harness_.run_until(start_ + 1, 200ms);
  for (Memory& memory : pod_.memories) memory.slow_disk(0ms);
  harness_.scheduler.run_for(kEpoch / 2);
  EXPECT_EQ(read_in_force(), Told(1, kQ));
  EXPECT_THAT(simulation_.auditor.failovers_after(GroupId(0), start_), IsEmpty());
  EXPECT_THAT(told, IsEmpty());
}

class FailoversAtTheTick : public Failovers {
 protected:
  static Plan plan() {
    Plan plan = long_epochs();
    plan.tuning.fails_over_early = false;
    return plan;
  }
  FailoversAtTheTick() : Failovers(plan()) {}
};

TEST_F(FailoversAtTheTick, ComeOnlyInSeals) {
  const auto& told = watch();
  kill(kR);
  kill(kP);
  EXPECT_EQ(read_in_force(), Told(0, kP));
  pass_tick();
  EXPECT_EQ(read_in_force(), Told(1, kQ));
  EXPECT_THAT(told, IsEmpty());
}

// Who applies a watch's filter depends on the pod's size, and on what else its process watches.
enum class Filterer { kLeader, kProcess, kFanoutCache };

class FilteredFailovers : public Failovers, public testing::WithParamInterface<Filterer> {
 protected:
  FilteredFailovers() : Failovers(long_epochs(GetParam() == Filterer::kFanoutCache ? 104 : 8)) {}

  // Through a process that no other filter uses, unless that is to do the filtering.
  const std::vector<Told>& watch_of(ServerId primary) {
    if (GetParam() != Filterer::kProcess) ++last_via_;
    return watch(primary, &pod_.process(last_via_));
  }

 private:
  ServerId last_via_;
};

TEST_P(FilteredFailovers, Rule4ReachWhoeverIsNamedOnTheWay) {
  const ServerId passed_over(4);
  choose_candidates({kP, kQ, kR, passed_over});
  decide_at_once(start_ + 1, passed_over);
  decide_at_once(start_ + 2, kQ);
  const auto& of_p = watch_of(kP);
  const auto& of_passed_over = watch_of(passed_over);
  const auto& of_q = watch_of(kQ);
  kill(passed_over);
  kill(kP);
  kill(kQ);
  for (const auto* told : {&of_p, &of_passed_over, &of_q}) {
    EXPECT_THAT(*told, ElementsAre(Told(2, kQ), Told(3, kR)));
  }
}

TEST_P(FilteredFailovers, Rule4ReachNobodyElse) {
  const auto& of_r = watch_of(kR);
  const auto& of_q = watch_of(kQ);
  kill(kR);
  kill(kP);
  EXPECT_THAT(of_q, ElementsAre(Told(1, kQ)));
  EXPECT_THAT(of_r, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(ByEach, FilteredFailovers,
                         testing::Values(Filterer::kLeader, Filterer::kProcess,
                                         Filterer::kFanoutCache));

}  // namespace
}  // namespace tenure::sim
