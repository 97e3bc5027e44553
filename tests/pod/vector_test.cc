#include "pod/liveness/vector.h"

#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

using Outcome = LivenessVector::Outcome;

// Cell 1 has a judge of its own and a would-be rescuer, and a leader of cell 0 reads their rows.
class VectorTest : public PassingTime {
 protected:
  struct Process {
    Process(VectorTest& test, uint32_t id)
        : context{test.layout, test.tuning, test.clock, ServerId(id), id} {}

    CellRow write(bool has_sight = true) {
      vector.write(kCell, has_sight, WallTime::max());
      return entry().row;
    }
    Outcome take(const CellRow& row) { return vector.take(row, row.judge, false); }
    const LivenessVector::Entry& entry() const { return vector.entries()[kCell.value]; }
    Life life_of(ServerId server) const { return membership.lives()[server.value]; }

    const Context context;
    Membership membership{context.layout, context.pace, context.clock, context.self, 7};
    Routes routes{context.layout, context.clock, membership};
    LivenessVector vector{context, membership, routes};
  };

  VectorTest() {
    beat();
    for (Process* process : {&reader, &rescuer}) process->take(judge.write());
  }

  void beat(std::optional<ServerId> but = {}) {
    for (const ServerId id : layout.servers_in(kCell)) {
      if (id != but) judge.membership.take({id, {clock.time(), 7}});
    }
  }
  void lose_victim() {
    pass(pace.timeout);
    beat(kVictim);
    judge.membership.declare(kVictim, Health::kSilent);
  }
  static CellRow shifted(CellRow row, Duration by) {
    row.time += std::chrono::floor<Jiffies>(by).count();
    row.lead = std::max<int64_t>(0, -std::chrono::floor<Jiffies>(by).count());
    return row;
  }

  static constexpr CellId kCell{1};
  static constexpr ServerId kVictim{9};
  static constexpr ServerId kSurvivor{10};
  const Tuning tuning{.heartbeat = pace.beat, .timeout = pace.timeout};
  Process reader{*this, 0};
  Process judge{*this, 8};
  Process rescuer{*this, 16};
};

TEST_F(VectorTest, ARowCarriesVerdictsRoutesAndProgressAndVouchesForItsSurvivors) {
  const GroupId group = layout.groups_in(kCell).back();
  lose_victim();
  judge.routes.note_claim(group, consensus::make_ballot(3, kSurvivor));
  judge.routes.note_progress(kCell, 12);
  reader.take(judge.write());
  EXPECT_EQ(reader.life_of(kVictim), Life::kDead);
  EXPECT_EQ(reader.life_of(kSurvivor), Life::kAlive);
  EXPECT_EQ(reader.membership.verdicts().newest().at(0).judge, judge.context.self);
  EXPECT_EQ(reader.routes.leader_of(group), kSurvivor);
  EXPECT_EQ(reader.routes.progress_in(kCell), 12);
}

TEST_F(VectorTest, ARowThatIsOnlyWrittenAgainIsNewsOnceAndOnlyAfterASuspicion) {
  const auto is_news = [&] {
    const auto before = reader.vector.editions().news;
    pass(pace.beat);
    beat();
    reader.take(judge.write());
    return reader.vector.editions().news != before;
  };
  EXPECT_FALSE(is_news());
  reader.membership.take({ServerId(1), {clock.time() - pace.suspicion, 7}, Health::kSuspect});
  pass(1ms);
  EXPECT_TRUE(is_news());
  EXPECT_FALSE(is_news());
}

TEST_F(VectorTest, ARestartIsNeverTakenWithoutItsDetails) {
  pass(pace.beat);
  judge.membership.take({kVictim, {clock.time(), 8}});
  const CellRow whole = judge.write();
  CellRow bare = whole;
  bare.details.clear();
  EXPECT_EQ(reader.take(bare), Outcome::kLacksDetails);
  bool lacks_details = false;
  judge.vector.compare(reader.vector.hashes(), [&](CellId, bool lacks) { lacks_details = lacks; });
  EXPECT_TRUE(lacks_details);
  reader.take(whole);
  EXPECT_EQ(reader.membership.incarnation_of(kVictim), 8);
  EXPECT_EQ(reader.vector.digest(), judge.vector.digest());
}

TEST_F(VectorTest, AVerdictStandsAgainstALastSignThatItsJudgeHasMissed) {
  pass(pace.beat);
  reader.membership.take({kVictim, {clock.time(), 7}});
  lose_victim();
  reader.take(judge.write());
  EXPECT_EQ(reader.life_of(kVictim), Life::kDead);
}

TEST_F(VectorTest, AVerdictFallsToOneWhoStillHearsTheVictim) {
  lose_victim();
  reader.membership.take({kVictim, {clock.time(), 7}});
  reader.take(judge.write());
  EXPECT_EQ(reader.life_of(kVictim), Life::kAlive);
}

TEST_F(VectorTest, ARescuerThatWasCutOffBuriesNobodyWhenItIsHeardAgain) {
  pass(pace.beat);
  beat();
  reader.take(judge.write());
  pass(pace.timeout * 2);
  rescuer.membership.declare(kVictim, Health::kUnreachable);
  EXPECT_EQ(reader.take(rescuer.write(false)), Outcome::kOutdated);
  EXPECT_NE(reader.life_of(kVictim), Life::kDead);
}

TEST_F(VectorTest, ARescuerThatHasSleptThroughAReturnDoesNotRepeatItsVerdict) {
  rescuer.membership.declare(kVictim, Health::kUnreachable);
  pass(1s);
  beat();
  const CellRow row = judge.write();
  reader.take(row);
  pass(pace.refresh);
  rescuer.take(row);
  reader.take(rescuer.write(false));
  EXPECT_NE(reader.life_of(kVictim), Life::kDead);
}

TEST_F(VectorTest, WhatAServerWroteWhileItWasCutOffDoesNotReviveItLater) {
  Process victim(*this, kVictim.value);
  lose_victim();
  reader.take(judge.write());
  std::vector<CellRow> held_up;
  for (int rows = 0; rows < 4; ++rows) {
    pass(pace.refresh);
    held_up.push_back(victim.write(rows < 2));
  }
  pass(4s);
  beat(kVictim);
  reader.take(judge.write());
  for (const CellRow& row : held_up) reader.take(row);
  EXPECT_EQ(reader.life_of(kVictim), Life::kDead);
}

TEST_F(VectorTest, AVictimWithAFastClockCastsDoubtUntilANewSignOrForOneTimeout) {
  const ServerId quiet(1);
  const ServerId beating(2);
  for (const ServerId id : {quiet, beating}) reader.membership.take({id, {clock.time(), 7}});
  lose_victim();
  reader.take(shifted(judge.write(), 1h));
  EXPECT_EQ(reader.life_of(kVictim), Life::kDead);
  EXPECT_EQ(reader.life_of(beating), Life::kDoubtful);
  reader.membership.take({beating, {clock.time(), 7}});
  EXPECT_EQ(reader.life_of(beating), Life::kAlive);
  EXPECT_EQ(reader.life_of(quiet), Life::kDoubtful);
  pass(pace.timeout);
  reader.membership.advance();
  EXPECT_EQ(reader.life_of(quiet), Life::kAlive);
}

TEST_F(VectorTest, AVerdictIsUndoneThoughItsCellsClockHasBeenSetBack) {
  lose_victim();
  reader.take(judge.write());
  for (int rows = 0; rows < 2; ++rows) {
    pass(pace.refresh);
    beat();
    reader.take(shifted(judge.write(), -10min));
  }
  reader.membership.advance();
  EXPECT_EQ(reader.life_of(kVictim), Life::kAlive);
}

}  // namespace
}  // namespace tenure::pod
