// Random runs seldom have these within one epoch, so scripts hold their guards.

#include "base/planted.h"
#include "sim/failover_scripts.h"

namespace tenure::sim {
namespace {

TEST_F(Failovers, PlantedFailoverOnlyOnVerdictIsCaught) {
  planted_bug = Bug::kFailoverOnlyOnVerdict;
  EXPECT_TRUE(let_a_seal_install_a_dead_primary().empty());
  planted_bug = Bug::kNone;
}

TEST_F(Failovers, PlantedNarrowFilterIsCaught) {
  planted_bug = Bug::kNarrowFilter;
  const auto& told = watch(kQ);
  decide_at_once(start_ + 1, kQ);
  kill(kQ);
  kill(kP);
  EXPECT_EQ(read_in_force(), Told(2, kR));
  EXPECT_TRUE(told.empty());
  planted_bug = Bug::kNone;
}

TEST_F(Failovers, PlantedViewGoesTooFarIsCaught) {
  planted_bug = Bug::kViewGoesTooFar;
  const auto& told = watch();
  for (uint64_t ahead = 1; ahead <= pod::kMaxTicksAhead; ++ahead)
    decide_at_once(start_ + ahead, kP);
  kill(kR);
  kill(kP);
  EXPECT_EQ(told, std::vector{Told(pod::kMaxTicksAhead + 1, kQ)});
  planted_bug = Bug::kNone;
}

TEST_F(Failovers, PlantedDrainInFailoverIsCaught) {
  planted_bug = Bug::kDrainInFailover;
  const auto& told = watch();
  simulation_.human.change(bystander(), pod::Drain{{kP}});
  await_verdicts();
  EXPECT_EQ(told, std::vector{Told(1, kQ)});
  planted_bug = Bug::kNone;
}

// The auditor must fail these runs.
class AuditedFailovers : public Failovers {
 protected:
  void TearDown() override {
    planted_bug = Bug::kNone;
    ASSERT_TRUE(harness_.failure());
    EXPECT_EQ(harness_.failure()->check, "failover");
  }
};

TEST_F(AuditedFailovers, PlantedThirdHopIsCaught) {
  planted_bug = Bug::kThirdHop;
  choose_candidates({kP, kQ, kR, bystander().id()});
  for (const ServerId id : {kP, kQ, kR}) kill(id);
}

TEST_F(AuditedFailovers, PlantedViewNamesDoubtfulIsCaught) {
  planted_bug = Bug::kViewNamesDoubtful;
  kill(kR);
  pod_.process(kP).pause();
  harness_.scheduler.run_for(harness_.plan.tuning.timeout / 3);
  pod_.process(kQ).pause();
  await_verdicts();
}

}  // namespace
}  // namespace tenure::sim
