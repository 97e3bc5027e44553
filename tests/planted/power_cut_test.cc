// For each condition of the rule for heirs, a story that ends well with it and badly without.
// Random storms seldom tell the longer ones.

#include <gtest/gtest.h>

#include "base/planted.h"
#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

const Trust kOneRollback{.rollbacks = 1};

bool knows(const Process& process, ByteView word) {
  return std::ranges::count(process.machine.words, word) > 0;
}

TakeoverPlan plan_of(Process& process, Cell& cell) {
  PreVote pre_vote(process);
  cell.run();
  TakeoverPlan plan = pre_vote.plan({}).value();
  plan.trust = kOneRollback;
  return plan;
}

// Each story returns whether it ended well.

bool the_first_to_answer_include_an_old_copy() {
  Cell cell(5, 5);
  Process& a = cell.process(0);
  Process& b = cell.process(1);
  a.take_over();
  const auto roll_back = cell.copy_disk(2);
  a.unreachable = {3, 4};
  a.append("x");
  a.leader.reset();
  roll_back();

  TakeoverPlan plan = plan_of(b, cell);
  b.delayed = {0, 1};
  b.lead(std::move(plan));
  b.delayed = {};
  cell.run();
  return knows(b, "x");
}

bool an_old_copy_has_forgotten_a_higher_ballot() {
  Cell cell(5, 5);
  Process& low = cell.process(0);
  Process& high = cell.process(1);
  const auto roll_back = cell.copy_disk(2);
  TakeoverPlan lower = plan_of(low, cell);
  TakeoverPlan higher = plan_of(high, cell);
  high.delayed = {0, 1, 3, 4};
  high.lead(std::move(higher));
  roll_back();
  low.delayed = {0};
  low.unreachable = {4};
  low.lead(std::move(lower));
  low.delayed = {};
  cell.run();

  high.delayed = {0, 1, 2};
  cell.run();
  low.delayed = {3};
  const bool reported = low.append("x");
  high.delayed = {};
  cell.run();
  return high.leader->leading() && (!reported || knows(high, "x"));
}

// This one breaks only the rule. No run is known in which that alone gives a wrong answer.
bool a_bare_majority_of_heirs_confirms() {
  Cell cell(5, 5);
  Process& a = cell.process(0);
  for (uint32_t id = 0; id < 5; ++id) cell.lose_witness(id);
  cell.stop(4);
  a.take_over(kOneRollback);
  a.delayed = {3};
  const uint64_t read_index = a.leader->request_read_index();
  cell.run();
  return a.leader->leading() && !a.leader->is_confirmed(read_index);
}

bool disks_are_rolled_back_in_turn_under_a_deposed_leader() {
  Cell cell;
  Process& deposed = cell.process(0);
  Process& b = cell.process(1);
  const auto regain = [&] {
    cell.run();
    cell.pass(b.settings().retry_after);
    cell.run();
  };
  deposed.take_over();
  const auto roll_back_1 = cell.copy_disk(1);
  const auto roll_back_2 = cell.copy_disk(2);
  b.unreachable = {0};
  b.take_over();
  b.unreachable = {};
  b.delayed = {0, 2};

  roll_back_2();
  deposed.delayed = {1};
  deposed.append("x");
  regain();
  b.delayed = {};
  const bool decided = b.append("y");
  b.keep_house();
  roll_back_1();
  deposed.delayed = {};
  regain();
  return decided && !knows(deposed, "x");
}

bool a_disk_is_rolled_back_after_its_vouch() {
  Cell cell;
  Process& a = cell.process(0);
  for (uint32_t id = 0; id < 3; ++id) cell.lose_witness(id);
  a.campaign.vouch_for({cell.member(0), cell.member(1), cell.member(2)});
  a.campaign_for(1s);
  a.keep_house();
  const auto roll_back = cell.copy_disk(1);
  a.unreachable = {2};
  const bool reported = a.append("x");
  a.leader.reset();

  cell.stop(0);
  roll_back();
  cell.lose_witness(2);
  a.unreachable = {};
  return reported && (!a.campaign_for(1s) || knows(a, "x"));
}

bool two_old_copies_boot_before_the_last_sound_one() {
  Cell cell(5, 5);
  Process& a = cell.process(0);
  a.take_over();
  const std::array roll_backs = {cell.copy_disk(1), cell.copy_disk(2)};
  a.unreachable = {3, 4};
  a.append("x");
  a.leader.reset();
  for (const auto& roll_back : roll_backs) roll_back();
  cell.stop(0);

  a.unreachable = {};
  if (!a.campaign_for(a.settings().heirs_wait / 2)) {
    cell.lose_witness(0);
    a.campaign_for(1s);
  }
  return knows(a, "x");
}

bool a_disk_returns_during_a_recovery() {
  Cell cell(5, 3);
  Process& a = cell.process(0);
  Process& b = cell.process(1);
  a.take_over();
  a.leader.reset();
  cell.lose_witness(1);
  cell.lose_witness(2);
  const auto mount = cell.unmount(0);
  b.unreachable = {2};
  b.delayed_from_first_write = {1};
  const bool forked = b.recover();
  b.leader.reset();

  mount();
  a.unreachable = {3, 4};
  return a.take_over() && !forked;
}

// Memory 4 takes the place of 3, and hears nothing of that. Then 2 loses its disk.
bool a_member_is_known_only_to_the_silent() {
  Cell cell(5, 3);
  Process& a = cell.process(0);
  Process& b = cell.process(1);
  const auto replace = [&](uint32_t id) {
    cell.stop(id);
    a.append("x");
    cell.pass(a.settings().replace_after * 2);
    cell.run();
    a.leader->keep_house();
    cell.run();
  };
  a.take_over();
  cell.stop(4);
  replace(0);
  a.keep_house();
  cell.restart(4);
  replace(3);
  cell.pass(a.settings().retry_after);
  a.delayed = {4};
  a.keep_house();
  EXPECT_EQ(a.leader->members().front(), cell.member(4));
  a.leader.reset();

  cell.restart(0);
  cell.wipe(2);
  cell.wipe(3);
  b.unreachable = {1};
  EXPECT_TRUE(b.recover());
  b.keep_house();
  b.unreachable = {0, 2, 3};
  return !b.take_over();
}

// The old branch has a ballot that the recovery never saw.
bool a_fork_has_the_lower_ballot() {
  Cell cell(4, 3);
  Process& a = cell.process(0);
  Process& b = cell.process(1);
  a.take_over();
  a.unreachable = {1};
  for (int i = 0; i < 3; ++i) a.take_over();
  a.leader.reset();
  cell.lose_witness(1);
  cell.wipe(2);
  b.unreachable = {0};
  EXPECT_TRUE(b.recover());
  b.keep_house();
  b.unreachable = {2, 3};
  return !b.take_over({.rollbacks = 0});
}

struct Story {
  const char* name;
  Bug bug;
  bool (*ends_well)();
};

constexpr Story kStories[] = {
    {"TakeOverOnMajority", Bug::kTakeOverOnMajority, the_first_to_answer_include_an_old_copy},
    {"DecideOnMajority", Bug::kDecideOnMajority, an_old_copy_has_forgotten_a_higher_ballot},
    {"ConfirmOnMajority", Bug::kConfirmOnMajority, a_bare_majority_of_heirs_confirms},
    {"CountUnreadHeirs", Bug::kCountUnreadHeirs,
     disks_are_rolled_back_in_turn_under_a_deposed_leader},
    {"VouchIsInherited", Bug::kVouchIsInherited, a_disk_is_rolled_back_after_its_vouch},
    {"NoWaitForAbsent", Bug::kNoWaitForAbsent, two_old_copies_boot_before_the_last_sound_one},
    {"ForkOnQuorum", Bug::kForkOnQuorum, a_disk_returns_during_a_recovery},
    {"ForkOnMembersOnly", Bug::kForkOnMembersOnly, a_member_is_known_only_to_the_silent},
    {"VoteAcrossBranches", Bug::kVoteAcrossBranches, a_fork_has_the_lower_ballot},
};

class RuleForHeirs : public testing::TestWithParam<Story> {};

TEST_P(RuleForHeirs, IsNeeded) {
  EXPECT_TRUE(GetParam().ends_well());
  planted_bug = GetParam().bug;
  EXPECT_FALSE(GetParam().ends_well());
  planted_bug = Bug::kNone;
}

INSTANTIATE_TEST_SUITE_P(Every, RuleForHeirs, testing::ValuesIn(kStories),
                         [](const auto& instance) { return instance.param.name; });

}  // namespace
}  // namespace tenure::consensus
