// One addition, removal or replacement goes at a time, and each refusal names a way on or back.

#include "sim/last_copy_scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

class OneAtATime : public LastCopies {
 protected:
  // X stays leaving, since it has the last copy that is up.
  void hold_a_removal_up() {
    ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
    begin_removal_of_x();
    pod().process(y_).crash();
    run_for(2s);
  }
  // The newcomer's process never runs for long enough to be seen.
  ServerId hold_an_addition_up() {
    const ServerId newcomer(harness().layout.servers());
    const auto added = ask(0, newcomers(1));
    while (pod().processes.size() <= newcomer.value || !pod().process(newcomer).running())
      run_for(1us);
    pod().process(newcomer).crash();
    run_for(2s);
    EXPECT_EQ(map().standing_of(newcomer), pod::Standing::kJoining);
    return newcomer;
  }
  void expect_refusal(pod::Change change, const std::string& advice) {
    const pod::PodMap before = map();
    const pod::Changed changed = decide(0, std::move(change));
    EXPECT_EQ(changed.verdict, kRefused);
    EXPECT_THAT(changed.reason, HasSubstr(advice));
    EXPECT_EQ(map(), before);
  }
};

TEST_F(OneAtATime, ARemovalBarsOthersUntilItIsCalledOff) {
  hold_a_removal_up();
  const std::string advice = fmt::format("`tenure server undrain {}`", x_);
  expect_refusal(newcomers(1), advice);
  expect_refusal(pod::Remove{{z_}}, advice);
  expect_refusal(pod::Replace{z_}, advice);
  EXPECT_EQ(decide(0, pod::Remove{{x_}}).verdict, kDecided) << "a repeat is no other change";
  EXPECT_EQ(decide(0, pod::Drain{{z_}}).verdict, kDecided);
  ASSERT_EQ(decide(0, pod::Drain{{x_}, false}).verdict, kDecided);
  ASSERT_EQ(decide(0, pod::Remove{{z_}}).verdict, kDecided);
  EXPECT_TRUE(run_until([&] { return is_removed(z_); }));
}

TEST_F(OneAtATime, AServerThatDiesMeanwhileCanBeReplacedOrRemoved) {
  hold_a_removal_up();
  const ServerId other = harness().layout.servers_in(CellId(1))[6];
  for (const ServerId id : {z_, other}) {
    pod().process(id).crash();
    pod().memory(id).die(Death::kKilled);
  }
  run_for(1s);
  EXPECT_EQ(decide(0, pod::Replace{z_}).verdict, kDecided);
  run_for(2s);
  EXPECT_EQ(decide(0, pod::Remove{{other}}).verdict, kDecided);
  pod().process(y_).start();
  EXPECT_TRUE(run_until([&] { return is_removed(x_) && is_removed(other); }));
}

TEST_F(OneAtATime, AnAdditionBarsOthersUntilItsNewcomersAreRemoved) {
  const ServerId newcomer = hold_an_addition_up();
  expect_refusal(pod::Remove{{z_}}, fmt::format("`tenure server remove {}`", newcomer));
  ASSERT_EQ(decide(0, pod::Remove{{newcomer}}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return is_removed(newcomer); }));
  EXPECT_EQ(decide(0, pod::Remove{{z_}}).verdict, kDecided);
}

using AwaitedMachine = ReplacedServer;

TEST_F(AwaitedMachine, BarsOtherChangesUntilItHasStarted) {
  replace_x();
  EXPECT_THAT(decide(0, pod::Remove{{z_}}).reason, HasSubstr("awaits its blank machine"));
  pod().replace(x_);
  run_for(2s);
  EXPECT_EQ(decide(0, pod::Remove{{z_}}).verdict, kDecided);
}

}  // namespace
}  // namespace tenure::sim
