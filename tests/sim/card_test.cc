// What the unkindness of a card costs a pod.

#include <gmock/gmock.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// One cell, at the real pace, that has come to rest.
class OnCards : public testing::Test {
 protected:
  OnCards() {
    simulation.pod.hooks.event = [this, next = simulation.pod.hooks.event](
                                     ServerId process, Event event, GroupId group) {
      if (event == Event::kLeading && group == kGroup) leader = process;
      next(process, event, group);
    };
  }

  void SetUp() override {
    const auto has_begun = [&](const pod::GroupStatus& group) {
      return group.whole.size() == 5 && simulation.auditor.settled(group.id) > Epoch(1);
    };
    while (!std::ranges::all_of(status_of(simulation, 500ms).groups, has_begun)) {
      ASSERT_LT(harness.epoch(), Epoch(100));
    }
    ASSERT_LE(lag(kGroup), 1);
  }

  static Plan plan() {
    Plan plan = calm_plan(1, 8, 5, 64);
    // So that a process whose heartbeats had to wait for a new connection would be found dead.
    plan.conditions.permission_delay = plan.tuning.timeout * 3 / 2;
    plan.tuning.replace_after = 10s;
    return plan;
  }
  void pass(Duration time) { harness.scheduler.run_for(time); }
  uint64_t lag(GroupId group) const { return harness.epoch() - simulation.auditor.settled(group); }
  std::vector<int32_t> primaries(Epoch epoch) {
    std::vector<int32_t> all;
    for (GroupId group; group.value < harness.layout.groups(); ++group) {
      for (const auto& value : simulation.auditor.values_in(group, epoch)) {
        all.push_back(value.primary);
      }
    }
    return all;
  }
  void hang(size_t members, bool hung = true) {
    for (size_t member = 0; member < members; ++member) {
      simulation.pod.memory(harness.layout.first_memories(kGroup)[member]).set_hung(hung);
    }
  }

  static constexpr GroupId kGroup{0};
  Simulation simulation{plan()};
  Harness& harness = simulation.harness;
  ServerId leader;
};

TEST_F(OnCards, ALeaderWhoseWritesAreRefusedEverywhereLosesNoShard) {
  const Epoch before = harness.epoch() - 1;
  for (Memory& memory : simulation.pod.memories) {
    memory::Request rival;
    for (GroupId group; group.value < harness.layout.groups(); ++group) {
      const memory::Key key{consensus::make_ballot(100, ServerId(7)).value};
      rival.ops.push_back(
          {{}, memory::Grant{memory::Space(group.value), memory.incarnation(), key}});
    }
    simulation.pod.carry_request(memory.id(), 0, memory.id(), std::move(rival));
  }
  pass(10s);

  for (GroupId group; group.value < harness.layout.groups(); ++group) ASSERT_LE(lag(group), 1);
  for (Memory& memory : simulation.pod.memories) memory.hand_in_counters();
  EXPECT_GE(harness.tally().at("connections broken"), simulation.pod.memories.size());
  for (Epoch epoch = before; epoch < harness.epoch(); ++epoch) {
    ASSERT_EQ(primaries(epoch), primaries(before)) << epoch.value;
  }
  expect_progress(simulation);
}

TEST_F(OnCards, AMinorityOfHostsThatGrantNothingForGoodStopsNoTakeover) {
  hang(2);
  for (int death = 0; death < 3; ++death) {
    simulation.pod.process(leader).crash();
    pass(2s);
    EXPECT_TRUE(simulation.pod.process(leader).running());
    for (GroupId group; group.value < harness.layout.groups(); ++group) EXPECT_LE(lag(group), 1);
  }
  hang(2, false);
  expect_progress(simulation);
}

TEST_F(OnCards, SuchAHostIsNamedAndReplacedByASpareThatIsNotOne) {
  const auto status = [&] { return status_of(simulation, 1s).groups.at(kGroup.value); };
  const std::vector<ServerId> members = status().memories;
  std::vector<ServerId> hung{members.front()};
  for (const ServerId id : simulation.pod.servers()) {
    if (!std::ranges::count(members, id)) hung.push_back(id);
  }
  // The spare that is left shares a rack with a member, so the others are tried first.
  const ServerId sound = hung.back();
  hung.pop_back();
  for (const ServerId id : hung) simulation.pod.memory(id).set_hung(true);
  simulation.pod.process(leader).crash();
  pass(4s);
  EXPECT_THAT(status().trouble, testing::HasSubstr("answers only heartbeats"));
  pass(20s);
  EXPECT_THAT(status().whole, testing::AllOf(testing::SizeIs(5), testing::Contains(sound)));
}

TEST_F(OnCards, AHostWhoseLinkLosesAPacketNowAndThenIsNotTakenForOne) {
  const auto members = harness.layout.first_memories(kGroup);
  simulation.pod.wire.degrade(members[members.front() == leader], {.loss = 0.02});
  for (int look = 0; look < 3000; ++look) {
    pass(20ms);
    for (const pod::GroupStatus& group : simulation.pod.process(leader).node().led_groups()) {
      ASSERT_THAT(group.trouble, testing::Not(testing::HasSubstr("only heartbeats"))) << look;
    }
  }
}

TEST_F(OnCards, AMajorityOfThemServesTheLeaderThatItHasAndNoOther) {
  hang(3);
  pass(2s);
  EXPECT_LE(lag(kGroup), 1);
  simulation.pod.process(leader).crash();
  pass(10ms);
  const Epoch last = simulation.auditor.settled(kGroup);
  pass(2s);
  EXPECT_EQ(simulation.auditor.settled(kGroup), last);
  hang(3, false);
  pass(5s);
  EXPECT_LE(lag(kGroup), 1);
  expect_progress(simulation);
}

// The parameter says whether the reads that are flushed are those under the grant, or the
// pre-vote's.
class FlushedTakeover : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Guarded, FlushedTakeover, testing::Bool());

// As when its process loses a duel for another group. One member has stopped too lately to be
// missed.
TEST_P(FlushedTakeover, DoesNotWaitForADeadMemory) {
  constexpr GroupId kGroup(0);
  Simulation simulation(calm_plan(1, 8, 5, 64));
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
  std::optional<ServerId> leader;
  pod.hooks.event = [&, next = pod.hooks.event](ServerId process, Event event, GroupId group) {
    if (event == Event::kLeading && group == kGroup) leader = process;
    next(process, event, group);
  };
  harness.scheduler.run_for(2s);

  const auto is_the_read = [&](const memory::Op& op) {
    const auto* read = std::get_if<memory::Read>(&op.verb);
    return read && read->from.region == memory::Region::kBuffer1 &&
           read->from.space.value == kGroup.value && read->guard.has_value() == GetParam();
  };
  std::set<std::pair<ServerId, ServerId>> broken;
  pod.hooks.posting = [&, next = pod.hooks.posting](ServerId process, ServerId memory,
                                                    const memory::Request& request) {
    next(process, memory, request);
    if (std::ranges::none_of(request.ops, is_the_read)) return;
    if (broken.empty()) pod.memory(harness.layout.first_memories(kGroup).back()).pause();
    if (!broken.emplace(process, memory).second) return;
    const memory::Read invalid{{{}, memory::Region::kBuffer0, memory::kMaxOpBytes}, 1};
    pod.carry_request(process, pod.process(process).life(), memory, {{{{}, invalid}}});
  };
  pod.process(std::exchange(leader, std::nullopt).value()).crash();
  while (broken.empty()) {
    ASSERT_LT(harness.epoch(), Epoch(100));
    harness.scheduler.run_for(100us);
  }
  harness.scheduler.run_for(harness.plan.tuning.heartbeat);
  EXPECT_TRUE(leader);
}

}  // namespace
}  // namespace tenure::sim
