#include "pod/core/routes.h"
#include "pod/liveness/longest_stall.h"
#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

class MembershipTest : public PassingTime {
 protected:
  Report alive(ServerId server, uint32_t incarnation = 7) const {
    return {server, {clock.time(), incarnation}};
  }
  static Report found(Report report, Health health) {
    report.health = health;
    return report;
  }
  Life life_of(ServerId server) const { return membership.lives()[server.value]; }

  const ServerId p{1};
  const ServerId q{2};
  Membership membership{layout, pace, clock, self, 1};
  Routes routes{layout, clock, membership};
};

TEST_F(MembershipTest, OneThatIsUnknownIsDoubtfulAndTimeAloneKillsNobody) {
  membership.take(alive(p));
  pass(1h);
  membership.advance();
  EXPECT_EQ(life_of(p), Life::kAlive);
  EXPECT_EQ(life_of(q), Life::kDoubtful);
}

TEST_F(MembershipTest, AFirstSignProvesNoLifeUntilANewerComesOrNobodyObjects) {
  const Report old = alive(p);
  pass(10ms);
  const Report less_old = alive(p);
  pass(1h);
  for (const Report& report : {old, less_old, alive(q)}) membership.take(report);
  EXPECT_TRUE(membership.may_be_long_gone(p));
  EXPECT_FALSE(membership.may_be_long_gone(self));
  pass(10ms);
  membership.take(alive(q));
  EXPECT_FALSE(membership.may_be_long_gone(q));
  pass(pace.timeout * 2);
  EXPECT_FALSE(membership.may_be_long_gone(p));
}

TEST_F(MembershipTest, ReportsComeToTheSameInAnyOrder) {
  std::vector<Report> reports{alive(p), found(alive(p), Health::kSilent)};
  pass(10ms);
  reports.push_back(alive(p));
  reports.push_back(found(alive(p), Health::kSuspect));
  std::array order{0, 1, 2, 3};
  do {
    Membership view(layout, pace, clock, self, 1);
    for (const int i : order) view.take(reports[i]);
    EXPECT_EQ(encode(view.report_of(p)), encode(reports.back()));
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(MembershipTest, TheReturnOfADeadServerIsNoDeathThoughItsDaemonHasYetToCall) {
  Report served = alive(p);
  served.sign.daemon.state = DaemonSign::State::kOnTime;
  membership.take(served);
  membership.take(found(served, Health::kSilent));
  const Instant died_at = membership.death_heard_at();
  pass(1s);
  membership.take(alive(p, 8));
  EXPECT_FALSE(membership.is_dead(p));
  EXPECT_EQ(membership.death_heard_at(), died_at);
}

TEST_F(MembershipTest, ADaemonsFormerStateNeverReturnsThoughBothSignsAreOfOneMoment) {
  Membership of_p(layout, pace, clock, p, 7);
  of_p.issue(DaemonSign{DaemonSign::State::kLate, 1});
  const Report late{p, of_p.own()};
  of_p.issue(DaemonSign{DaemonSign::State::kOnTime, 1});
  for (const Report& report : {late, Report{p, of_p.own()}, late}) membership.take(report);
  EXPECT_TRUE(membership.report_of(p).sign.daemon.is_calling());
}

// The pulse thread repeats the old beat while the step that has changed it goes on.
TEST_F(MembershipTest, ADaemonsFormerRunNeverReturnsUnderALaterStamp) {
  Membership of_p(layout, pace, clock, p, 7);
  of_p.issue(DaemonSign{DaemonSign::State::kOnTime, 1});
  Report pulse{p, of_p.own()};
  of_p.issue(DaemonSign{DaemonSign::State::kOnTime, 2});
  membership.take({p, of_p.own()});
  pass(3ms);
  pulse.sign.stamp = clock.time();
  membership.take(pulse);
  EXPECT_EQ(membership.report_of(p).sign.daemon.runs, 2);
  EXPECT_EQ(membership.heard(p), clock.now());
}

TEST_F(MembershipTest, OneWhoHeardTheVictimAfterItsJudgeDidWaitsForNoLaterVouch) {
  const Report last_pulse = alive(p);
  pass(6ms);
  membership.take(alive(p));
  pass(pace.suspicion - 5ms);
  membership.take(alive(q));
  pass(pace.timeout);
  membership.take_finding(found(last_pulse, Health::kSilent));
  EXPECT_EQ(life_of(p), Life::kDead);
  EXPECT_EQ(life_of(q), Life::kAlive);
}

TEST_F(MembershipTest, AJudgeThatKeepsBeingCutOffIsBelievedOnceEveryOtherSignIsOld) {
  Report verdict = found(alive(p), Health::kSilent);
  verdict.judge = q;
  pass(pace.beat);
  membership.take(alive(p));
  for (Duration silence{}; silence < pace.oldest_row() * 2;) {
    membership.take(found(alive(q), Health::kSilent));
    pass(pace.timeout * 2);
    silence += pace.timeout * 2;
    membership.take(alive(q));
    membership.take_finding(verdict);
    EXPECT_EQ(life_of(p) == Life::kDead, silence > pace.oldest_row());
  }
}

TEST_F(MembershipTest, AVerdictIsUndoneByTheNextBeatButAnExitOnlyByANewRun) {
  membership.take(found(alive(p), Health::kSilent));
  membership.take(found(alive(q), Health::kExited));
  pass(1s);
  membership.take(alive(p));
  membership.take(alive(q));
  EXPECT_EQ(life_of(p), Life::kAlive);
  EXPECT_EQ(life_of(q), Life::kDead);
  membership.take(alive(q, 8));
  EXPECT_EQ(life_of(q), Life::kAlive);
  EXPECT_EQ(membership.incarnation_of(q), 8);
}

TEST_F(MembershipTest, AnOldSignUndoesNoVerdictUnlessAnotherFollows) {
  membership.take(found(alive(p), Health::kSilent));
  pass(1s);
  const Report first = alive(p);
  pass(10ms);
  const Report second = alive(p);
  pass(1s);
  for (const Report& report : {first, first, found(first, Health::kSuspect)})
    membership.take(report);
  EXPECT_EQ(life_of(p), Life::kDead);
  membership.take(second);
  EXPECT_EQ(life_of(p), Life::kAlive);
}

TEST_F(MembershipTest, EachDeathIsRememberedOnceWithWhatCameOfIt) {
  membership.take(alive(p));
  membership.take(alive(q));
  pass(60ms);
  membership.declare(p, Health::kSilent);
  membership.take(found(membership.report_of(p), Health::kUnreachable));
  pass(40ms);
  membership.take(alive(p));
  membership.take(alive(q, 8));
  const std::vector<Death> verdicts = membership.verdicts().newest();
  ASSERT_EQ(verdicts.size(), 2);
  EXPECT_EQ(verdicts[0].cause, Death::Cause::kSilent);
  EXPECT_EQ(verdicts[0].time, clock.time() - 40ms);
  EXPECT_EQ(verdicts[0].ended, clock.time());
  EXPECT_TRUE(verdicts[0].was_undone);
  EXPECT_EQ(verdicts[1].cause, Death::Cause::kExited);
  EXPECT_FALSE(verdicts[1].was_undone);
  EXPECT_EQ(membership.take_death_news().size(), 1);
}

// The alert goes by the highest count of any one process, and the judge differs each time.
TEST_F(MembershipTest, AnUndoneVerdictIsCountedThoughAnotherProcessGaveIt) {
  Report verdict = alive(p);
  membership.take(verdict);
  pass(60ms);
  verdict.judge = q;
  membership.take(found(verdict, Health::kSilent));
  pass(40ms);
  membership.take(alive(p));
  EXPECT_EQ(membership.verdicts().counts().undone, 1);
  EXPECT_TRUE(membership.take_death_news().empty()) << "only the judge logs it";
}

TEST_F(MembershipTest, StampsThatAWrongClockLeftAheadDateNothingInTheFuture) {
  const WallTime ahead = clock.time() + 1h;
  membership.take({p, {ahead, 7}}, clock.now());
  membership.declare(p, Health::kExited);
  pass(1s);
  membership.take({p, {ahead + 1ns, 8}}, clock.now());
  const Death death = membership.verdicts().newest().at(0);
  EXPECT_EQ(death.last_sign, death.time);
  EXPECT_EQ(death.ended, death.time + 1s);
}

TEST_F(MembershipTest, OnlyTheNewestDeathsAreRememberedButAllAreCounted) {
  for (int i = 0; i < 1000; ++i) {
    pass(60ms);
    membership.take(alive(p));
    membership.declare(p, Health::kSilent);
  }
  EXPECT_EQ(membership.verdicts().newest().size(), 256);
  EXPECT_EQ(membership.verdicts().newest().back().time, clock.time());
  EXPECT_EQ(membership.verdicts().counts().undone, 999);
}

TEST(LongestStall, ForgetsAfterTwoDaysAndLeavesOutagesOut) {
  LongestStall stall;
  stall.note(90ms, Instant(1h));
  stall.note(1min, Instant(2h));
  stall.note(20ms, Instant(26h));
  EXPECT_EQ(stall.get(), 90ms);
  stall.note(10ms, Instant(50h));
  EXPECT_EQ(stall.get(), 20ms);
}

TEST_F(MembershipTest, AfterADeathOnlyThoseHeardSinceItWasSuspectedAreAlive) {
  membership.take(alive(p));
  pass(pace.suspicion - 1ms);
  membership.take(alive(q));
  membership.declare(p, Health::kSilent);
  EXPECT_EQ(life_of(q), Life::kDoubtful);
  EXPECT_EQ(life_of(self), Life::kAlive);
  pass(1ms);
  membership.take(alive(q));
  EXPECT_EQ(life_of(q), Life::kAlive);
}

TEST_F(MembershipTest, AFailoverWaitsBrieflyToHearFromAllWhoAreNotSuspected) {
  for (ServerId id(1); id.value < layout.servers(); ++id) membership.take(alive(id));
  pass(1ms);
  membership.declare(p, Health::kExited);
  for (ServerId id(3); id.value < layout.servers(); ++id) membership.take(alive(id));
  EXPECT_TRUE(membership.is_gathering());

  Membership all_heard = membership;
  all_heard.take(alive(q));
  EXPECT_FALSE(all_heard.is_gathering());

  const uint64_t version = membership.version();
  pass(pace.gathering);
  membership.advance();
  EXPECT_FALSE(membership.is_gathering());
  EXPECT_GT(membership.version(), version);
}

TEST_F(MembershipTest, AFailoverWaitsForTheVerdictsThatFallDueWithTheFirstAndForNoLaterOne) {
  const Report with_p = alive(q);
  membership.take(alive(p));
  pass(pace.beat);
  const Report a_beat_later = alive(q);
  pass(pace.timeout - pace.beat);
  for (ServerId id(3); id.value < layout.servers(); ++id) membership.take(alive(id));
  membership.declare(p, Health::kSilent);

  Membership staggered = membership;
  staggered.take(found(a_beat_later, Health::kSuspect));
  EXPECT_FALSE(staggered.is_gathering());

  membership.take(found(with_p, Health::kSuspect));
  EXPECT_TRUE(membership.is_gathering());
  membership.take(found(with_p, Health::kSilent));
  EXPECT_FALSE(membership.is_gathering());
}

TEST_F(MembershipTest, TheVersionIgnoresStampsAndNonsense) {
  membership.take(alive(p));
  const uint64_t version = membership.version();
  pass(10ms);
  membership.take(alive(p));
  membership.take(alive(ServerId(48)));
  membership.take(found(alive(q), Health{200}));
  EXPECT_EQ(membership.version(), version);
  pass(10ms);
  membership.take(alive(p, 8));
  EXPECT_GT(membership.version(), version);
}

TEST_F(MembershipTest, ALowerClaimIsRoutedToOnceTheHigherIsDeadOrCleared) {
  const GroupId group(3);
  const Ballot low = consensus::make_ballot(1, q);
  routes.note_claim(group, consensus::make_ballot(2, p));
  routes.note_claim(group, low);
  EXPECT_EQ(routes.leader_of(group), p);

  membership.declare(p, Health::kSilent);
  EXPECT_EQ(routes.leader_of(group), std::nullopt);
  routes.note_claim(group, low);
  EXPECT_EQ(routes.leader_of(group), q);
  routes.clear(group);
  EXPECT_EQ(routes.leader_of(group), std::nullopt);
}

}  // namespace
}  // namespace tenure::pod
