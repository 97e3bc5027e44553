// A member counts as a copy only once its primary has confirmed it in its daemon's present run.

#include <gmock/gmock.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// Every server's daemon calls Serve, with or without `keepalive`. None ever drops a copy by itself.
// The only shard has the set that was drawn for it, and A holds it.
class UnchangedSet : public testing::TestWithParam<bool> {
 protected:
  static Plan plan() {
    Plan plan = lasting_plan(1, 8);
    plan.shape.shards = 1;
    plan.shape.groups = 1;
    plan.shape.candidates = 3;
    plan.tuning.keepalive = GetParam();
    plan.tuning.min_copies = 2;
    plan.load = {};
    return plan;
  }

  UnchangedSet() {
    for (const ServerId id : pod_.servers()) {
      pod_.daemon(id).stop(Trouble::kDaemonsHang);
      runs_.push_back(
          &daemons_.emplace_back(pod_, simulation_.auditor, simulation_.clients, id).start_run());
    }
    run_for(2s);
    a_ = ServerId(simulation_.auditor.values_in_force(GroupId(0))[0].primary);
  }
  void TearDown() override {
    const auto& failure = simulation_.harness.failure();
    EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
  }

  void run_for(Duration time) { simulation_.harness.scheduler.run_for(time); }
  ServedDaemons::Run& run(ServerId id) { return *runs_[id.value]; }
  const ServedDaemons::Tenure& tenure() { return run(a_).held.at(0); }
  void restart_daemon(ServerId id) { runs_[id.value] = &daemons_[id.value].start_run(); }
  void change_set(const ownership::ServerList& members) {
    daemons_[a_.value].send(run(a_),
                            {.changes = {{0, tenure().token, tenure().set.version, members}}});
    run_for(100ms);
  }
  bool is_allowed(pod::Change change) {
    std::optional<pod::Changed> answer;
    simulation_.human.change(pod_.process(a_), std::move(change),
                             [&](const pod::Changed& changed) { answer = changed; });
    for (int tries = 0; tries < 20'000 && !answer; ++tries) run_for(1ms);
    return answer.value().verdict == pod::Changed::Verdict::kDecided;
  }
  bool may_stop(ServerId id) {
    return is_allowed(pod::Drain{{id}, true, pod::Drain::Check::kOnly});
  }
  uint32_t short_sets() { return status_of(simulation_, 300ms).groups.at(0).short_sets.all.count; }

  Simulation simulation_{plan()};
  Pod& pod_ = simulation_.pod;
  std::deque<ServedDaemons> daemons_;
  std::vector<ServedDaemons::Run*> runs_;
  ServerId a_;
};

TEST_P(UnchangedSet, RestartedMembersCountOnlyAfterATakeover) {
  ASSERT_EQ(tenure().set.version, 0);
  ASSERT_TRUE(may_stop(a_));
  const Epoch token = tenure().token;
  run(a_).takes_over = false;
  for (const ServerId id : ownership::ServerList(tenure().set.servers)) {
    if (id != a_) restart_daemon(id);
  }
  run_for(6s);
  const Epoch renewed = tenure().token;
  ASSERT_GT(renewed, token);
  EXPECT_FALSE(may_stop(a_));
  ASSERT_FALSE(is_allowed(pod::Replace{.server = a_, .force = true}));
  run_for(6s);
  ASSERT_EQ(tenure().token, renewed) << "a slow takeover is left to end";
  change_set(tenure().set.servers);
  EXPECT_TRUE(may_stop(a_));
}

INSTANTIATE_TEST_SUITE_P(Keepalive, UnchangedSet, testing::Bool());

// The set is A, B and C.
class ConfirmedCopies : public UnchangedSet {
 protected:
  static constexpr ServerId kFirst{4};

  ConfirmedCopies() {
    EXPECT_TRUE(is_allowed(pod::Reshard{0, {{0, {kFirst, b_, c_}}}}));
    run_for(500ms);
    change_set({kFirst});
    run_for(1s);
    a_ = kFirst;
    change_set({a_, b_, c_});
  }

  const ServerId b_{5};
  const ServerId c_{6};
};

TEST_P(ConfirmedCopies, ARestartedMemberCountsOnceItHasBeenAddedAgain) {
  ASSERT_TRUE(may_stop(b_));
  run(a_).releases = false;
  const Epoch token = tenure().token;
  restart_daemon(c_);
  EXPECT_FALSE(may_stop(b_));
  EXPECT_FALSE(is_allowed(pod::Replace{b_}));
  EXPECT_EQ(short_sets(), 1);
  change_set({a_, b_, c_});
  EXPECT_FALSE(may_stop(b_)) << "a change that only keeps it says nothing of it";
  change_set({a_, b_});
  change_set({a_, b_, c_});
  EXPECT_TRUE(may_stop(b_));
  EXPECT_EQ(short_sets(), 0);
  EXPECT_EQ(tenure().token, token);
}

TEST_P(ConfirmedCopies, AnAdditionThatWasAskedForBeforeARestartConfirmsNothing) {
  change_set({a_, b_});
  run(a_).releases = false;
  daemons_[a_.value].send(run(a_),
                          {.changes = {{0, tenure().token, tenure().set.version, {a_, b_, c_}}}});
  run_for(20us);
  restart_daemon(c_);
  run_for(500ms);
  ASSERT_EQ(tenure().set.servers.size(), 3);
  EXPECT_FALSE(may_stop(b_));
}

TEST_P(ConfirmedCopies, APrimaryThatKeepsARestartedMemberIsAskedToTakeOverAgain) {
  const Epoch token = tenure().token;
  restart_daemon(c_);
  run_for(6s);
  EXPECT_GT(tenure().token, token);
  EXPECT_TRUE(may_stop(b_));
  const Epoch renewed = tenure().token;
  run_for(6s);
  EXPECT_EQ(tenure().token, renewed);
}

TEST_P(ConfirmedCopies, NoMemberCountsUntilTheShardIsTakenOver) {
  for (const ServerId id : {a_, b_, c_}) run(id).takes_over = false;
  restart_daemon(a_);
  run(a_).takes_over = false;
  run_for(500ms);
  for (const ServerId id : {a_, b_, c_}) {
    EXPECT_FALSE(is_allowed(pod::Replace{.server = id, .force = true}));
    EXPECT_FALSE(is_allowed(pod::Remove{.servers = {id}, .force = true}));
  }
  EXPECT_EQ(short_sets(), 1);
}

TEST_P(ConfirmedCopies, ADaemonThatHangsIsNoCopy) {
  run(c_).is_heard = false;
  EXPECT_FALSE(may_stop(b_));
}

TEST_P(ConfirmedCopies, ANewLeaderIsToldOfThem) {
  const Epoch token = tenure().token;
  const auto leader = [&] { return status_of(simulation_, 300ms).groups.at(0).leader.value(); };
  const ServerId first = leader();
  ASSERT_THAT((std::array{a_, b_, c_}), testing::Not(testing::Contains(first)));
  pod_.process(first).crash();
  run_for(1s);
  ASSERT_NE(leader(), first);
  EXPECT_TRUE(may_stop(b_));
  EXPECT_EQ(tenure().token, token);
}

TEST_P(ConfirmedCopies, AMembersProcessMayRestartUnderItsDaemon) {
  const Epoch token = tenure().token;
  pod_.process(c_).crash();
  pod_.process(c_).start();
  run_for(6s);
  ASSERT_EQ(tenure().set.servers.size(), 3);
  EXPECT_TRUE(may_stop(b_));
  EXPECT_EQ(tenure().token, token);
}

INSTANTIATE_TEST_SUITE_P(Keepalive, ConfirmedCopies, testing::Bool());

}  // namespace
}  // namespace tenure::sim
