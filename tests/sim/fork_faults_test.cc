// A fork needs every memory that answers, also a spare whose disk fails.

#include <gmock/gmock.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

class BadSpareInRecovery : public testing::Test {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, /*servers=*/8, /*replicas=*/5, /*shards=*/1);
    plan.sync_writes = true;
    return plan;
  }

  explicit BadSpareInRecovery(Plan given = plan(), Duration age = 1s)
      : simulation(std::move(given)) {
    scheduler.run_for(age);
    const std::vector<ServerId> members = simulation.harness.layout.first_memories(GroupId(0));
    while (std::ranges::count(members, spare)) ++spare;
    for (const ServerId id : std::span(members).first(3)) pod.memory(id).die(Death::kKilled);
    for (const ServerId id : std::span(members).first(3)) pod.memory(id).start(Back::kEmpty);
    scheduler.run_for(1s);
  }

  // That is after the spare has given its grant.
  void at_first_write(const std::function<void()>& fault) {
    pod.hooks.posting = [fault, is_dealt = false, checks = pod.hooks.posting](
                            ServerId from, ServerId to, const memory::Request& request) mutable {
      const auto writes_group = [](const memory::Op& op) {
        const auto* write = std::get_if<memory::Write>(&op.verb);
        return write && write->guard && write->to.space == memory::Space(0);
      };
      if (std::ranges::any_of(request.ops, writes_group) && !std::exchange(is_dealt, true)) fault();
      checks(from, to, request);
    };
  }

  void recover() {
    pod.recover(GroupId(0));
    scheduler.run_for(6s);
  }

  void follow_advice() {
    const std::string advice = fmt::format("memory {}. If that hangs, stop", spare);
    const pod::GroupStatus stalled = status_of(simulation, 1s).groups.at(0);
    EXPECT_TRUE(stalled.needs_recovery);
    EXPECT_THAT(stalled.trouble, HasSubstr(advice));
    pod::Recovery preview;
    pod.processes.back().call([&](pod::Node& node) {
      std::ignore = node.recover(pod.with_word({}, node),
                                 [&](pod::Recovery answer) { preview = std::move(answer); });
    });
    scheduler.run_for(5s);
    EXPECT_THAT(preview.detail, HasSubstr(advice));
    pod.memory(spare).die(Death::kKilled);
    scheduler.run_for(1s);
    recover();
  }

  void TearDown() override {
    EXPECT_GE(simulation.auditor.settled(GroupId(0)) + 2, simulation.harness.epoch());
    if (const auto& failure = simulation.harness.failure()) FAIL() << failure->detail;
  }

  Simulation simulation;
  Scheduler& scheduler = simulation.harness.scheduler;
  Pod& pod = simulation.pod;
  ServerId spare;
};

TEST_F(BadSpareInRecovery, IsDoneWithoutIfItFillsBeforeItsGrant) {
  pod.memory(spare).set_disk(memory::Access::kFailed);
  recover();
  recover();
}

TEST_F(BadSpareInRecovery, IsNamedIfItFillsAfterItsGrant) {
  at_first_write([&] { pod.memory(spare).set_disk(memory::Access::kFailed); });
  recover();
  follow_advice();
}

TEST_F(BadSpareInRecovery, IsDoneWithoutIfItHangsBeforeItsGrant) {
  pod.memory(spare).slow_disk(1h);
  recover();
}

TEST_F(BadSpareInRecovery, IsNamedIfItHangsAfterItsGrant) {
  at_first_write([&] { pod.memory(spare).slow_disk(1h); });
  recover();
  follow_advice();
}

using BadSpareInMidFork = BadSpareInRecovery;

TEST_F(BadSpareInMidFork, IsDoneWithoutIfItHangs) {
  at_first_write([&] { pod.memory(spare).slow_disk(1h); });
  recover();
  scheduler.run_for(30s);
}

TEST_F(BadSpareInMidFork, IsDoneWithoutIfItFills) {
  at_first_write([&] { pod.memory(spare).set_disk(memory::Access::kFailed); });
  recover();
  scheduler.run_for(30s);
}

TEST_F(BadSpareInMidFork, SoIsTheMemberThatHadTheLog) {
  const ServerId member = simulation.harness.layout.first_memories(GroupId(0)).back();
  at_first_write([&] { pod.memory(member).slow_disk(1h); });
  recover();
  scheduler.run_for(30s);
}

TEST_F(BadSpareInMidFork, LeavesTheCallerWarnedThatItMayYetBeDone) {
  at_first_write([&] { pod.memory(spare).slow_disk(1h); });
  pod::Recovery answer;
  pod.processes.back().call([&](pod::Node& node) {
    std::ignore = node.recover(pod.with_word({.confirmed = true}, node),
                               [&](auto given) { answer = std::move(given); });
  });
  scheduler.run_for(36s);
  EXPECT_THAT(answer.detail, HasSubstr("may yet take effect"));
}

// The next has no operator's word for another fork.
TEST_F(BadSpareInMidFork, IsNamedByTheNextProcessIfTheFirstDies) {
  at_first_write([&] { pod.memory(spare).slow_disk(1h); });
  recover();
  const std::optional<ServerId> first = status_of(simulation, 1s).groups.at(0).leader;
  pod.process(first.value()).crash();
  scheduler.run_for(30s);
  pod.process(*first).start();
  scheduler.run_for(30s);
  follow_advice();
}

// These three are about the oracle. A recovery may find a memory gone, and fork as it comes back.
TEST_F(BadSpareInMidFork, ExcusesAnotherForkIfItSeemedDeadDuringTheBallot) {
  at_first_write([&] { pod.memory(spare).pause(); });
  recover();
  const Instant began = simulation.harness.now();
  scheduler.run_for(1s);
  pod.memory(spare).resume();
  const Recoverability oracle = simulation.auditor.recoverability(GroupId(0));
  EXPECT_TRUE(oracle.is_fork_held_up(spare, began));
  EXPECT_FALSE(oracle.is_fork_held_up(spare, simulation.harness.now()));
  scheduler.run_for(30s);
}

TEST_F(BadSpareInMidFork, ExcusesNoOtherForkBeforeTheWaitNorByAShortPause) {
  at_first_write([&] { pod.memory(spare).slow_disk(1h); });
  recover();
  const Instant began = simulation.harness.now();
  pod.memory(spare).pause();
  scheduler.run_for(1ms);
  for (const ServerId id : pod.servers())
    EXPECT_FALSE(simulation.auditor.recoverability(GroupId(0)).is_fork_held_up(id, began));
  pod.memory(spare).resume();
  scheduler.run_for(30s);
}

TEST_F(BadSpareInMidFork, ExcusesAnotherForkJustAfterADeathButNotLongAfter) {
  const ServerId member = simulation.harness.layout.first_memories(GroupId(0)).back();
  const auto excused = [&] {
    const Recoverability oracle = simulation.auditor.recoverability(GroupId(0));
    return std::ranges::count_if(pod.servers(), [&](ServerId id) {
      return oracle.is_fork_held_up(id, simulation.harness.now());
    });
  };
  at_first_write([&] { pod.memory(spare).set_disk(memory::Access::kFailed); });
  recover();
  EXPECT_EQ(excused(), 0);
  pod.memory(member).die(Death::kKilled);
  scheduler.run_for(200ms);
  pod.memory(member).start(Back::kIntact);
  scheduler.run_for(10ms);
  EXPECT_EQ(excused(), pod.processes.size());
  scheduler.run_for(3s);
  EXPECT_EQ(excused(), 0);
  // Nor does the pod fork again then: the oracle would fail the run.
  recover();
  pod.memory(spare).set_disk(memory::Access::kDone);
  scheduler.run_for(30s);
}

// They could be a majority of members that no record which was found names.
TEST_F(BadSpareInMidFork, IsWaitedForIfThreeFail) {
  const std::vector<ServerId> members = simulation.harness.layout.first_memories(GroupId(0));
  const std::array failing{spare, members[3], members[4]};
  at_first_write([&] {
    for (const ServerId id : failing) pod.memory(id).set_disk(memory::Access::kFailed);
  });
  recover();
  scheduler.run_for(40s);
  EXPECT_TRUE(status_of(simulation, 1s).groups.at(0).needs_recovery);
  for (const ServerId id : failing) pod.memory(id).set_disk(memory::Access::kDone);
  scheduler.run_for(5s);
}

// Its log has many checkpoints, and two survivors.
class BadMemberInMidFork : public BadSpareInRecovery {
 protected:
  static Plan plan_with_history() {
    Plan given = plan();
    given.tuning.checkpoint_bytes = 64;
    return given;
  }
  BadMemberInMidFork() : BadSpareInRecovery(plan_with_history(), 8s) {}

  const std::vector<ServerId> members = simulation.harness.layout.first_memories(GroupId(0));
};

TEST_F(BadMemberInMidFork, IsDoneWithoutIfAnotherHasTheHistory) {
  at_first_write([&] { pod.memory(members[4]).slow_disk(1h); });
  recover();
  scheduler.run_for(30s);
}

TEST_F(BadMemberInMidFork, IsWaitedForIfMoreWouldBeLostThanWasConfirmed) {
  pod.memory(members[3]).rot({{}, memory::Region::kLog, 300});
  at_first_write([&] {
    pod.memory(members[4]).set_disk(memory::Access::kFailed);
    pod.memory(members[4]).set_unreadable(true);
  });
  recover();
  scheduler.run_for(40s);
  const pod::GroupStatus stalled = status_of(simulation, 1s).groups.at(0);
  EXPECT_TRUE(stalled.needs_recovery);
  EXPECT_THAT(stalled.trouble, HasSubstr(fmt::format("disk of memory {}", members[4])));

  pod.memory(members[4]).die(Death::kKilled);
  scheduler.run_for(1s);
  pod::Recovery answer;
  pod.processes.back().call([&](pod::Node& node) {
    std::ignore = node.recover(pod.with_word({.confirmed = true}, node),
                               [&](auto given) { answer = std::move(given); });
  });
  scheduler.run_for(6s);
  EXPECT_TRUE(answer.done) << answer.detail;
  EXPECT_EQ(answer.also_lost.size(), 1U);
}

}  // namespace
}  // namespace tenure::sim
