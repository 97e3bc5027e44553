#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

// Every server's storage daemon calls Serve.
class Served : public testing::TestWithParam<uint32_t> {
 protected:
  using DaemonRun = ServedDaemons::Run;
  using enum pod::ServeEvent::Kind;

  static constexpr ServerId kOwn{1};

  static Plan plan() {
    Plan plan = lasting_plan(1, GetParam());
    plan.shape.shards = 60 * GetParam();
    plan.shape.candidates = 3;
    plan.tuning.keepalive = true;
    plan.tuning.failback_after = {};
    plan.tuning.most_cells_without_fanout_cache = 2;
    plan.load = {};
    return plan;
  }

  explicit Served(const Plan& given = plan(), bool starts_own = true) : simulation_(given) {
    for (const ServerId id : pod_.servers()) {
      pod_.daemon(id).stop(Trouble::kDaemonsHang);
      auto& own = daemons_.emplace_back(pod_, simulation_.auditor, simulation_.clients, id);
      runs_.push_back(starts_own || id != kOwn ? &own.start_run() : nullptr);
    }
    let_epochs_pass(10);
    for (DaemonRun* run : runs_) seen_.push_back(run ? run->events.size() : 0);
  }
  void TearDown() override {
    let_epochs_pass(3);
    for (const ServedDaemons& own : daemons_) EXPECT_EQ(own.complaint(), "");
    const auto& failure = harness_.failure();
    EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
  }

  // It ends early in an epoch.
  void let_epochs_pass(int count) { harness_.run_until(harness_.epoch() + count, 40ms); }
  ServedDaemons& own() { return daemons_[kOwn.value]; }
  DaemonRun& run() { return *runs_[kOwn.value]; }
  // Since the pod came to rest.
  int64_t told(pod::ServeEvent::Kind kind) {
    return std::ranges::count(std::span(run().events).subspan(seen_[kOwn.value]), kind,
                              &pod::ServeEvent::kind);
  }
  // One that has a copy of some shard of kOwn's.
  ServerId backup() { return run().held.begin()->second.set.servers.back(); }
  static int64_t copies_on(ServerId server, const DaemonRun& run) {
    return std::ranges::count_if(run.held, [&](const auto& held) {
      return std::ranges::count(held.second.set.servers, server) > 0;
    });
  }
  void move(uint32_t shard, ServerId to) {
    simulation_.clients.propose(pod_.process(ServerId(0)), harness_.epoch() + 1, {shard}, false, 0,
                                to);
    let_epochs_pass(1);
  }

  void list(uint32_t shard, const ownership::ServerList& servers, Operator::Done done = {}) {
    pod::Reshard reshard;
    reshard.candidates.add(shard, servers);
    simulation_.human.change(pod_.process(ServerId(0)), reshard, std::move(done));
  }
  // The set of one of kOwn's shards, and a server more.
  ownership::ServerList grown_set(uint32_t shard) {
    ownership::ServerList servers = run().held.at(shard).set.servers;
    ServerId added;
    while (std::ranges::count(servers, added) > 0) ++added;
    servers.insert(servers.begin(), added);
    return servers;
  }

  Simulation simulation_;
  Harness& harness_ = simulation_.harness;
  Pod& pod_ = simulation_.pod;
  std::deque<ServedDaemons> daemons_;
  std::vector<DaemonRun*> runs_;
  std::vector<size_t> seen_;
};

TEST_P(Served, ADeadServerLosesItsShardsAndLeavesEverySetBeforeTheNextTick) {
  const ServerId victim = backup();
  const Epoch epoch = harness_.epoch();
  pod_.process(victim).crash();
  harness_.scheduler.run_for(harness_.plan.tuning.timeout + 40ms);
  runs_[victim.value]->held.clear();
  size_t held = 0;
  for (const ServerId id : pod_.servers()) {
    if (id == victim) continue;
    DaemonRun& run = *runs_[id.value];
    EXPECT_EQ(run.dead, std::set{victim});
    held += run.held.size();
    daemons_[id.value].send(run, {.out_of_sync = {victim}});
  }
  EXPECT_EQ(held, harness_.plan.shape.shards);
  harness_.scheduler.run_for(20ms);
  for (const DaemonRun* run : runs_) EXPECT_EQ(copies_on(victim, *run), 0);
  EXPECT_EQ(harness_.epoch(), epoch);
}

TEST_P(Served, AStreamThatBreaksWithNothingLostKeepsItsTokens) {
  own().break_stream(run());
  let_epochs_pass(3);
  EXPECT_EQ(told(kGained) + told(kLost) + told(kLostAll), 0);
}

TEST_P(Served, AStreamThatLosesARequestBeginsAgainWithNewTokens) {
  const size_t held = run().held.size();
  run().is_heard = false;
  own().send(run(), {.out_of_sync = {backup()}});
  run().is_heard = true;
  own().break_stream(run());
  harness_.scheduler.run_for(100ms);
  EXPECT_EQ(told(kLostAll), 0) << "its old tokens are good until the tick";
  let_epochs_pass(1);
  EXPECT_EQ(told(kLostAll), 1);
  EXPECT_EQ(told(kGained), held);
}

TEST_P(Served, ASecondDaemonEndsTheFirstAndTakesItsShardsWithNewTokens) {
  const DaemonRun& second = own().start_run();
  let_epochs_pass(3);
  EXPECT_TRUE(run().has_stopped);
  EXPECT_FALSE(second.has_stopped);
  move(run().held.begin()->first, kOwn);
  EXPECT_GT(second.held.at(run().held.begin()->first).token, run().held.begin()->second.token);
}

TEST_P(Served, ADaemonThatDoesNotReadIsToldOnlyTheLatest) {
  const uint32_t shard = run().held.begin()->first;
  const ServerId other = backup();
  run().reads = false;
  for (int round = 0; round < 4; ++round) {
    move(shard, other);
    move(shard, kOwn);
  }
  const Epoch last = harness_.epoch();
  move(shard, kOwn);  // Only its tag changes.
  run().reads = true;
  let_epochs_pass(1);
  EXPECT_EQ(told(kLost), 1) << "that response was on its way";
  EXPECT_EQ(told(kGained), 1);
  EXPECT_EQ(run().held.at(shard).token, last);
}

TEST_P(Served, AChangeOfAnOldVersionIsRefusedWithTheSetAsItIsNow) {
  const auto [shard, tenure] = *run().held.begin();
  const ownership::ServerList forced{kOwn, backup()};
  simulation_.primaries.set(pod_.process(kOwn), std::nullopt, {shard, {}, 0, forced});
  harness_.scheduler.run_for(20ms);
  for (const uint64_t version : {0, 1}) {
    const uint64_t id = own().send(run(), {.changes = {{shard, tenure.token, version, {kOwn}}}});
    harness_.scheduler.run_for(20ms);
    const pod::ServeEvent& answer = run().events.back();
    EXPECT_EQ(answer.id, id);
    EXPECT_EQ(answer.kind, version == 0 ? kRefused : kDecided);
    EXPECT_EQ(answer.set.version, version + 1);
    EXPECT_EQ(answer.set.servers, version == 0 ? forced : ownership::ServerList{kOwn});
  }
}

TEST_P(Served, AnOperatorsListAndAForcedSetAreToldAtTheNextTick) {
  const uint32_t shard = run().held.begin()->first;
  const ownership::ServerList listed{kOwn, backup()};
  pod::Reshard reshard;
  reshard.candidates.add(shard, listed);
  simulation_.human.change(pod_.process(kOwn), reshard);
  let_epochs_pass(4);
  EXPECT_EQ(run().held.at(shard).set.servers, listed);
  simulation_.primaries.set(pod_.process(kOwn), std::nullopt, {shard, {}, 1, {kOwn}});
  let_epochs_pass(1);
  EXPECT_EQ(run().held.at(shard).set.servers, ownership::ServerList{kOwn});
  EXPECT_EQ(told(kChanged), 2);
}

TEST_P(Served, OfAChangeAndAnOutOfSyncTheLaterOneCounts) {
  const uint32_t shard = run().held.begin()->first;
  const ServerId other = backup();
  const auto keep = [&] {
    const ServedDaemons::Tenure& tenure = run().held.at(shard);
    own().send(run(), {.changes = {{shard, tenure.token, tenure.set.version, {kOwn, other}}}});
  };
  const auto drop = [&] { own().send(run(), {.out_of_sync = {other}}); };
  drop();
  let_epochs_pass(1);
  keep();
  drop();
  harness_.scheduler.run_for(40ms);
  EXPECT_EQ(copies_on(other, run()), 0);
  drop();
  keep();
  let_epochs_pass(3);
  EXPECT_EQ(copies_on(other, run()), 1);
  EXPECT_EQ(told(kDecided), 2);

  const ServedDaemons::Tenure tenure = run().held.at(shard);
  drop();
  own().send(run(), {.changes = {{shard, tenure.token, tenure.set.version + 7, {kOwn, other}}}});
  let_epochs_pass(1);
  EXPECT_EQ(copies_on(other, run()), 0) << "a change that is refused overrides nothing";
}

TEST_P(Served, ACopyLeavesOnlyTheSetsOfTenuresThatWereTakenOverBefore) {
  runs_[kOwn.value] = &own().start_run();
  let_epochs_pass(3);
  const ServerId other = backup();
  const uint32_t shard = run().held.begin()->first;
  const Epoch old_token = run().held.at(shard).token;
  run().takes_over = false;
  move(shard, other);
  move(shard, kOwn);
  const auto copies_after = [&](pod::ServeRequest request) {
    own().send(run(), std::move(request));
    let_epochs_pass(2);
    return copies_on(other, run());
  };
  EXPECT_EQ(copies_after({.taken_over = {{shard, old_token}}, .out_of_sync = {other}}), 1);
  EXPECT_EQ(told(kSkipped), 1);
  EXPECT_EQ(copies_after({.taken_over = {{shard, run().held.at(shard).token}}}), 1);
  EXPECT_EQ(copies_after({.out_of_sync = {other}}), 0);
}

TEST_P(Served, ADropIsSkippedThoughTheTakeoverComesWhileItWaits) {
  runs_[kOwn.value] = &own().start_run();
  run().takes_over = false;
  let_epochs_pass(3);
  seen_[kOwn.value] = run().events.size();
  const ServerId other = backup();
  const auto [shard, held] = *run().held.begin();
  const auto& [busy,
               changed] = *std::ranges::find_if(run().held, [&, shard = shard](const auto& one) {
    const pod::Layout& layout = pod_.process(kOwn).node().layout();
    return one.first != shard && layout.group_of_shard(one.first) == layout.group_of_shard(shard);
  });
  own().send(run(), {.changes = {{busy, changed.token, changed.set.version, changed.set.servers}}});
  own().send(run(), {.out_of_sync = {other}});
  own().send(run(), {.taken_over = {{shard, held.token}}});
  let_epochs_pass(3);
  EXPECT_EQ(std::ranges::count_if(run().events,
                                  [shard = shard](const pod::ServeEvent& event) {
                                    return event.kind == kSkipped && event.shard == shard;
                                  }),
            1);
}

TEST_P(Served, ADrainThatFollowsOneThatWasCalledOffAsksAgain) {
  const size_t held = run().held.size();
  run().releases = false;
  for (const bool drained : {true, false, true}) {
    simulation_.human.change(pod_.process(kOwn), pod::Drain{{kOwn}, drained});
    let_epochs_pass(drained ? 3 : 6);
  }
  EXPECT_EQ(told(kRelease), 2 * held);
}

TEST_P(Served, AnAnnouncedRestartTellsOnlyOfTheDeathsThatOutlastIt) {
  const ServerId victim = backup();
  simulation_.human.change(pod_.process(kOwn), pod::Restart{4s});
  let_epochs_pass(2);
  for (Process& process : pod_.processes) process.exit();
  for (Process& process : pod_.processes) {
    if (process.id() != victim) process.start();
    harness_.scheduler.run_for(30ms);
  }
  let_epochs_pass(3);
  EXPECT_EQ(told(kDead), 0);
  harness_.scheduler.run_for(4s);
  EXPECT_EQ(told(kDead), 1);
  EXPECT_EQ(run().dead, std::set{victim});
}

TEST_P(Served, AChangeOutlastsTheLeaderThatItWasSentTo) {
  const auto leader_of = [&](uint32_t shard) {
    return &*std::ranges::find_if(pod_.processes, [&](const Process& process) {
      return std::ranges::count(process.node().led_groups(), harness_.layout.group_of_shard(shard),
                                &pod::GroupStatus::id) > 0;
    });
  };
  const auto [shard, tenure] = *std::ranges::find_if(
      run().held, [&](const auto& held) { return leader_of(held.first)->id() != kOwn; });
  leader_of(shard)->crash();
  own().send(run(), {.changes = {{shard, tenure.token, 0, {kOwn}}}});
  let_epochs_pass(2);
  EXPECT_EQ(told(kDecided), 1);
}

TEST_P(Served, AFirstSetThatWasBuiltOnAnEarlierListIsRefused) {
  const auto [shard, tenure] = *run().held.begin();
  const ownership::ServerList listed{kOwn, backup()};
  const pod::SetCandidatesCall::Entry confirmation{shard, tenure.token, 0, tenure.set.servers};
  run().reads = false;
  list(shard, listed, [&](const auto&) { own().send(run(), {.changes = {confirmation}}); });
  let_epochs_pass(5);
  run().reads = true;
  let_epochs_pass(1);
  EXPECT_EQ(told(kRefused), 1);
  EXPECT_EQ(run().held.at(shard).set.servers, listed);
  EXPECT_TRUE(run().held.at(shard).set.is_new);
}

TEST_P(Served, AnOperatorWhoAddsACopyIsAnsweredOnceThePrimaryHasReleasedTheShard) {
  const auto [shard, tenure] = *run().held.begin();
  std::vector<int64_t> releases_at_answers;
  const auto count = [&] { releases_at_answers.push_back(told(kRelease)); };
  const auto note = [&](const auto&) { count(); };
  list(shard, grown_set(shard), note);
  let_epochs_pass(5);
  const Epoch second_token = run().held.at(shard).token;
  const ownership::ServerList forced = grown_set(shard);
  simulation_.primaries.set(pod_.process(ServerId(0)), std::nullopt, {shard, {}, 1, forced}, note);
  harness_.scheduler.run_for(60ms);
  EXPECT_EQ(releases_at_answers, (std::vector<int64_t>{1, 2}));
  EXPECT_GT(second_token, tenure.token);
  EXPECT_GT(run().held.at(shard).token, second_token);
  EXPECT_EQ(run().held.at(shard).set.servers, forced);
}

TEST_P(Served, AShardGainsNoCopyUntilItsPrimaryHasReleasedIt) {
  const auto [shard, tenure] = *run().held.begin();
  run().releases = false;
  std::optional<ownership::SetVerdict> verdict;
  simulation_.primaries.set(pod_.process(ServerId(0)), std::nullopt,
                            {shard, {}, 0, grown_set(shard)},
                            [&](pod::SetAnswer answer) { verdict = answer.verdict; });
  harness_.scheduler.run_for(60ms);
  EXPECT_FALSE(verdict);
  let_epochs_pass(3);
  EXPECT_EQ(simulation_.auditor.sets.set_of(shard).version, 0) << "it may still be writing";
  own().send(run(), {.releases = {{shard, tenure.token}}});
  harness_.scheduler.run_for(60ms);
  EXPECT_EQ(verdict, ownership::SetVerdict::kDecided);
  EXPECT_GT(run().held.at(shard).token, tenure.token);
}

TEST_P(Served, ASealGivesAnOverruledShardAnewThoughItIsNotReleased) {
  const auto [shard, tenure] = *run().held.begin();
  list(shard, {});
  let_epochs_pass(5);
  const ServedDaemons::Tenure open = run().held.at(shard);
  ASSERT_TRUE(open.set.servers.empty()) << "so the next change keeps no copy";
  run().releases = false;
  std::optional<ownership::SetVerdict> verdict;
  simulation_.primaries.set(pod_.process(ServerId(0)), std::nullopt,
                            {shard, {}, open.set.version, tenure.set.servers},
                            [&](pod::SetAnswer answer) { verdict = answer.verdict; });
  harness_.scheduler.run_for(60ms);
  EXPECT_FALSE(verdict);
  let_epochs_pass(3);
  EXPECT_EQ(verdict, ownership::SetVerdict::kDecided);
  EXPECT_GT(run().held.at(shard).token, open.token);
}

TEST_P(Served, AnOutOfSyncThatIsRepeatedSparesACopyThatAReplacedChangeHasAdded) {
  std::map<GroupId, std::vector<uint32_t>> by_group;
  for (const auto& [shard, tenure] : run().held)
    by_group[harness_.layout.group_of_shard(shard)].push_back(shard);
  const std::vector<uint32_t> shards = std::ranges::max_element(by_group, {}, [](const auto& any) {
                                         return any.second.size();
                                       })->second;
  const ServerId x(2);
  const ServerId y(3);
  const auto change = [&](uint32_t shard, const ownership::ServerList& servers) {
    const ServedDaemons::Tenure& tenure = run().held.at(shard);
    own().send(run(), {.changes = {{shard, tenure.token, tenure.set.version, servers}}});
  };
  for (const uint32_t shard : shards) change(shard, {kOwn, x});
  let_epochs_pass(1);
  // The pod refuses to drop x from this shard, so the process goes on trying.
  simulation_.clients.propose(pod_.process(kOwn), harness_.epoch() + 50, {shards.at(1)}, true, 0,
                              x);
  let_epochs_pass(1);
  own().send(run(), {.out_of_sync = {x}});
  let_epochs_pass(1);
  harness_.scheduler.run_for(50ms);
  ASSERT_EQ(run().held.at(shards[0]).set.servers, ownership::ServerList{kOwn});

  const uint64_t version = run().held.at(shards[0]).set.version;
  change(shards[0], {kOwn, x});
  while (simulation_.auditor.sets.set_of(shards[0]).version == version)
    harness_.scheduler.run_for(1us);
  change(shards[0], {kOwn, x, y});
  let_epochs_pass(3);
  ASSERT_EQ(told(kRefused), 1);
  EXPECT_EQ(run().held.at(shards[0]).set.servers, (ownership::ServerList{kOwn, x}));
}

TEST_P(Served, OfTwoOutOfSyncsOnlyTheOneThatWouldEmptyASetIsPassedOver) {
  const auto [shard, tenure] = *run().held.begin();
  const ServerId other = backup();
  own().send(run(), {.changes = {{shard, tenure.token, 0, {kOwn, other}}}});
  own().send(run(), {.out_of_sync = {other}});
  own().send(run(), {.out_of_sync = {kOwn}});
  let_epochs_pass(2);
  EXPECT_EQ(run().held.at(shard).set.servers, ownership::ServerList{kOwn});
}

TEST_P(Served, ALaterOutOfSyncDoesNotOvertakeOneThatThePodRefusesForNow) {
  const auto [shard, tenure] = *run().held.begin();
  const ServerId other = backup();
  own().send(run(), {.changes = {{shard, tenure.token, 0, {kOwn, other}}}});
  simulation_.clients.propose(pod_.process(kOwn), harness_.epoch() + 5, {shard}, true, 0, kOwn);
  for (const ServerId server : {kOwn, other}) {
    harness_.scheduler.run_for(30ms);
    own().send(run(), {.out_of_sync = {server}});
  }
  let_epochs_pass(8);
  EXPECT_EQ(simulation_.auditor.sets.set_of(shard).servers, ownership::ServerList{other});
}

TEST_P(Served, AFirstRunNeedsATakeoverOnlyWhereTheCandidatesHaveChanged) {
  const ServerId other = backup();
  const uint32_t shard = run().held.begin()->first;
  run().takes_over = false;
  for (const int64_t left : {0, 1}) {
    move(shard, other);
    move(shard, kOwn);
    own().send(run(), {.out_of_sync = {other}});
    let_epochs_pass(2);
    EXPECT_EQ(copies_on(other, run()), left);
    own().send(run(), {.changes = {{shard, run().held.at(shard).token, 1, {kOwn, other}}}});
    let_epochs_pass(1);
  }
}

// No log hears of kOwn's first run, which may have taken writes all the same.
class UnloggedRun : public Served {
 protected:
  UnloggedRun() : Served(plan(), /*starts_own=*/false) {}

  void expect_second_run_to_need_takeovers(const std::function<void()>& between_runs) {
    harness_.scheduler.run_for(harness_.plan.tuning.cold_start * 2);
    for (const ServerId id : pod_.servers()) pod_.memory(id).die(Death::kKilled);
    DaemonRun& first = own().start_run();
    harness_.scheduler.run_for(1s);
    first.has_stopped = true;
    between_runs();
    DaemonRun& second = own().start_run();
    second.takes_over = false;
    harness_.scheduler.run_for(1s);
    for (const ServerId id : pod_.servers()) pod_.memory(id).start(Back::kIntact);
    let_epochs_pass(30);

    uint32_t shard = 0;
    while (harness_.layout.candidates().of(shard).back() != kOwn) ++shard;
    move(shard, kOwn);
    const ServerId other = harness_.layout.candidates().of(shard).front();
    const int64_t copies = copies_on(other, second);
    ASSERT_GT(copies, 0);
    own().send(second, {.out_of_sync = {other}});
    let_epochs_pass(2);
    EXPECT_EQ(copies_on(other, second), copies);
  }
};

TEST_P(UnloggedRun, IsRememberedByItsProcess) {
  expect_second_run_to_need_takeovers([] {});
}

TEST_P(UnloggedRun, IsAllowedForByAProcessThatHasLostItsList) {
  expect_second_run_to_need_takeovers([&] {
    ASSERT_FALSE(pod_.process(kOwn).keeps_runs());
    pod_.process(kOwn).crash();
    pod_.process(kOwn).start();
  });
}

INSTANTIATE_TEST_SUITE_P(OneCell, UnloggedRun, testing::Values(8));

TEST_P(Served, AnOldDaemonThatTakesNothingOverIsEndedAndNotLeftWaiting) {
  DaemonRun& second = own().start_run();
  second.takes_over = false;
  second.expects_end = true;
  let_epochs_pass(3);
  own().send(second, {.out_of_sync = {backup()}, .predates_taken_over = true});
  let_epochs_pass(1);
  EXPECT_TRUE(second.has_stopped);
  own().start_run();
}

TEST_P(Served, AnAdditionIsNotAnsweredWhileThePrimarysStreamIsBroken) {
  const uint32_t shard = run().held.begin()->first;
  const ownership::ServerList forced = grown_set(shard);
  own().send(run(), {.changes = {{shard, run().held.at(shard).token, 0, {kOwn}}}});
  let_epochs_pass(1);
  pod::CallId stream;
  const pod::ServeSink deaf{[](const auto&) {}, [](const auto&) {}};
  pod_.process(kOwn).call([&](pod::Node& node) { stream = node.serve({kOwn, 60s}, deaf).value(); });
  let_epochs_pass(3);
  pod_.process(kOwn).call([&](pod::Node& node) { node.cancel(stream); });
  std::optional<ownership::SetVerdict> verdict;
  simulation_.primaries.set(pod_.process(ServerId(0)), std::nullopt, {shard, {}, 1, forced},
                            [&](pod::SetAnswer answer) { verdict = answer.verdict; });
  let_epochs_pass(10);
  EXPECT_EQ(verdict, ownership::SetVerdict::kUnavailable);
  own().start_run();
}

// An operator adds a copy to one of kOwn's shards by force, and to another by a list.
class AddedCopy : public Served {
 protected:
  explicit AddedCopy(const Plan& given = plan()) : Served(given) {}

  void add_by_force(uint64_t version, const ownership::ServerList& set) {
    verdict_.reset();
    simulation_.primaries.set(pod_.process(ServerId(0)), std::nullopt, {forced_, {}, version, set},
                              [this](pod::SetAnswer answer) { verdict_ = answer.verdict; });
  }
  void add_copies() {
    add_by_force(0, set_);
    list(listed_, list_);
  }
  void expect_versions(uint64_t version) {
    EXPECT_EQ(simulation_.auditor.sets.set_of(forced_).version, version);
    EXPECT_EQ(simulation_.auditor.sets.set_of(listed_).version, version);
    EXPECT_EQ(verdict_ == ownership::SetVerdict::kDecided, version > 0);
  }
  void add_while_the_daemon_is_deaf_and_again_afterwards() {
    pod::CallId stream;
    const pod::ServeSink deaf{[](const auto&) {}, [](const auto&) {}};
    pod_.process(kOwn).call([&](pod::Node& node) {
      stream = node.serve({kOwn, 60s}, deaf).value();
    });
    let_epochs_pass(3);
    add_copies();
    for (int turn = 0; turn < 300; ++turn) {
      pod_.process(kOwn).call([&](pod::Node& node) { node.resume(stream); });
      harness_.scheduler.run_for(10ms);
    }
    expect_versions(0);
    const DaemonRun& next = own().start_run();
    let_epochs_pass(3);
    add_copies();
    let_epochs_pass(5);
    expect_versions(1);
    EXPECT_EQ(next.held.at(forced_).set.servers, set_);
  }

  const uint32_t forced_ = run().held.begin()->first;
  const uint32_t listed_ = run().held.rbegin()->first;
  const ownership::ServerList set_ = grown_set(forced_);
  const ownership::ServerList list_ = grown_set(listed_);
  std::optional<ownership::SetVerdict> verdict_;
};

TEST_P(AddedCopy, IsNotWrittenIfThePrimarysProcessHasJustDied) {
  pod_.process(kOwn).crash();
  run().held.clear();
  add_copies();
  harness_.scheduler.run_for(harness_.plan.tuning.timeout / 2);
  expect_versions(0);
}

TEST_P(AddedCopy, IsNotWrittenWhileTheDaemonsLinkIsSilent) {
  add_while_the_daemon_is_deaf_and_again_afterwards();
}

TEST_P(AddedCopy, ThatIsRepeatedAsksAgainADaemonThatIgnoredTheFirstRequest) {
  run().releases = false;
  add_copies();
  let_epochs_pass(15);
  expect_versions(0);
  run().releases = true;
  add_copies();
  let_epochs_pass(5);
  expect_versions(1);
}

TEST_P(AddedCopy, ThatIsVoidedHoldsNoReleasedShardBack) {
  const ServedDaemons::Tenure tenure = run().held.at(forced_);
  run().releases = false;
  add_by_force(0, set_);
  harness_.scheduler.run_for(20ms);
  own().send(run(), {.changes = {{forced_, tenure.token, 0, {kOwn}}}});
  harness_.scheduler.run_for(20ms);
  own().send(run(), {.releases = {{forced_, tenure.token}}});
  harness_.scheduler.run_for(60ms);
  EXPECT_EQ(verdict_, ownership::SetVerdict::kConflict);
  EXPECT_GT(run().held.at(forced_).token, tenure.token);
}

TEST_P(AddedCopy, CountsAReleaseThatIsOlderThanItsWait) {
  // After one hand-over, the next has to wait for the tick.
  add_by_force(0, set_);
  harness_.scheduler.run_for(20ms);
  const ServedDaemons::Tenure tenure = run().held.at(forced_);
  run().releases = false;
  add_by_force(1, grown_set(forced_));
  harness_.scheduler.run_for(20ms);
  own().send(run(), {.changes = {{forced_, tenure.token, 1, {kOwn}}}});
  harness_.scheduler.run_for(20ms);
  own().send(run(), {.releases = {{forced_, tenure.token}}});
  harness_.scheduler.run_for(20ms);
  add_by_force(2, set_);
  let_epochs_pass(2);
  EXPECT_EQ(verdict_, ownership::SetVerdict::kDecided);
  EXPECT_GT(run().held.at(forced_).token, tenure.token);
}

TEST_P(AddedCopy, RestsOnNoReleaseOfATenureThatHasFencedNobody) {
  own().send(run(), {.changes = {{forced_, run().held.at(forced_).token, 0, {kOwn, backup()}}}});
  let_epochs_pass(1);
  move(forced_, run().held.at(forced_).set.servers.back());
  run().takes_over = run().releases = false;
  move(forced_, kOwn);
  simulation_.human.change(pod_.process(ServerId(0)), pod::Drain{{kOwn}, true});
  let_epochs_pass(2);
  add_by_force(1, grown_set(forced_));
  harness_.scheduler.run_for(20ms);
  own().send(run(), {.releases = {{forced_, run().held.at(forced_).token}}});
  harness_.scheduler.run_for(20ms);
  ASSERT_FALSE(run().held.contains(forced_));
  EXPECT_EQ(simulation_.auditor.sets.set_of(forced_).version, 1);
  let_epochs_pass(10);
}

TEST_P(AddedCopy, ThatWaitsInVainHoldsUpNoOtherEntryOfItsCall) {
  const pod::ServeSink deaf{[](const auto&) {}, [](const auto&) {}};
  pod::CallId stream;
  pod_.process(kOwn).call([&](pod::Node& node) { stream = node.serve({kOwn, 60s}, deaf).value(); });
  let_epochs_pass(3);
  pod_.process(kOwn).call([&](pod::Node& node) { node.cancel(stream); });
  let_epochs_pass(1);
  const uint32_t other = forced_ + harness_.layout.groups();
  const ServerId kept = simulation_.auditor.sets.candidates_of(other).front();
  pod::SetAnswers answers;
  simulation_.primaries.send(pod_.process(ServerId(0)),
                             {.entries = {{forced_, {}, 0, set_}, {other, {}, 0, {kept}}}},
                             [&](const pod::SetAnswers& given) { answers = given; });
  let_epochs_pass(10);
  EXPECT_EQ(answers.at(0).verdict, ownership::SetVerdict::kUnavailable);
  EXPECT_EQ(answers.at(1).verdict, ownership::SetVerdict::kDecided);
  own().start_run();
}

class AddedCopyWithoutEarlyFailover : public AddedCopy {
 protected:
  static Plan plan_with_ticks() {
    Plan given = plan();
    given.tuning.fails_over_early = false;
    return given;
  }
  AddedCopyWithoutEarlyFailover() : AddedCopy(plan_with_ticks()) {}
};

TEST_P(AddedCopyWithoutEarlyFailover, WaitsForTheReleaseToo) {
  add_while_the_daemon_is_deaf_and_again_afterwards();
}

class AddedCopyWithoutKeepAlive : public AddedCopy {
 protected:
  static Plan plan_without_keepalive() {
    Plan given = plan();
    given.tuning.keepalive = false;
    return given;
  }
  AddedCopyWithoutKeepAlive() : AddedCopy(plan_without_keepalive()) {}
};

TEST_P(AddedCopyWithoutKeepAlive, IsNotWrittenHoweverLongTheStreamHasBeenBroken) {
  const pod::ServeSink deaf{[](const auto&) {}, [](const auto&) {}};
  pod_.process(kOwn).call([&](pod::Node& node) {
    node.cancel(node.serve({kOwn, 1s}, deaf).value());
  });
  harness_.scheduler.run_for(5s);
  add_copies();
  let_epochs_pass(15);
  expect_versions(0);
  own().start_run();
  let_epochs_pass(3);
  add_copies();
  let_epochs_pass(5);
  expect_versions(1);
}

class AddedCopyOnSlowDisks : public AddedCopy {
 protected:
  static Plan syncing(Plan given) {
    given.sync_writes = true;
    return given;
  }
  AddedCopyOnSlowDisks() : AddedCopy(syncing(plan())) {}
};

TEST_P(AddedCopyOnSlowDisks, IsWrittenAtItsNextTurn) {
  for (Memory& memory : pod_.memories) memory.slow_disk(300ms);
  harness_.scheduler.run_for(5s);
  add_copies();
  harness_.scheduler.run_for(20s);
  EXPECT_EQ(simulation_.auditor.sets.set_of(forced_).servers, set_);
  for (Memory& memory : pod_.memories) memory.slow_disk(0ns);
  let_epochs_pass(10);
}

TEST_P(AddedCopyOnSlowDisks, LeavesItsShardUnservedForOnlyAFewRecords) {
  for (Memory& memory : pod_.memories) memory.slow_disk(500ms);
  harness_.scheduler.run_for(5s);
  const Epoch token = run().held.at(listed_).token;
  std::optional<pod::Changed::Verdict> verdict;
  list(listed_, list_, [&](const pod::Changed& changed) { verdict = changed.verdict; });
  Duration unserved{}, took{};
  for (Duration passed{}; passed < 30s; passed += 100ms) {
    harness_.scheduler.run_for(100ms);
    if (told(kRelease) > 0 && run().held.at(listed_).token == token) unserved += 100ms;
    if (!verdict) took += 100ms;
  }
  EXPECT_EQ(verdict, pod::Changed::Verdict::kDecided);
  EXPECT_LE(unserved, 2500ms);
  EXPECT_LE(took, 7500ms);
  for (Memory& memory : pod_.memories) memory.slow_disk(0ns);
  let_epochs_pass(10);
}

INSTANTIATE_TEST_SUITE_P(Pods, AddedCopyOnSlowDisks, testing::Values(8));
INSTANTIATE_TEST_SUITE_P(Pods, AddedCopyWithoutKeepAlive, testing::Values(8));
INSTANTIATE_TEST_SUITE_P(Pods, AddedCopy, testing::Values(8, 40));
INSTANTIATE_TEST_SUITE_P(Pods, AddedCopyWithoutEarlyFailover, testing::Values(8));

TEST_P(Served, ADrainAsksADaemonWhoseProcessIsCutOffFromMessages) {
  std::vector<bool> picked(pod_.servers().size());
  picked[kOwn.value] = true;
  const size_t held = run().held.size();
  const Wire::CutId cut = pod_.wire.cut({.picked = picked, .memory = false});
  let_epochs_pass(10);
  ASSERT_EQ(run().held.size(), held);
  simulation_.human.change(pod_.process(ServerId(0)), pod::Drain{{kOwn}, true});
  let_epochs_pass(15);
  EXPECT_EQ(told(kRelease), held);
  EXPECT_TRUE(run().held.empty());
  pod_.wire.heal(cut);
}

class ServedWithoutOptions : public Served {
 protected:
  ServedWithoutOptions() : Served(bare_plan()) {}

  static Plan bare_plan() {
    Plan bare = plan();
    bare.tuning.keepalive = bare.shape.keeps_sets = false;
    return bare;
  }
};

TEST_P(ServedWithoutOptions, ANewRunMovesNoShardAndClearsNoTag) {
  const uint32_t shard = run().held.begin()->first;
  const ServerId chosen = backup();
  move(shard, chosen);
  const GroupId group = harness_.layout.group_of_shard(shard);
  const auto before = simulation_.auditor.values_in_force(group);
  const DaemonRun& second = daemons_[chosen.value].start_run();
  let_epochs_pass(5);
  EXPECT_EQ(simulation_.auditor.values_in_force(group), before);
  EXPECT_GT(second.held.at(shard).token, runs_[chosen.value]->held.at(shard).token);
}

TEST_P(ServedWithoutOptions, ADropOfACopyIsRefusedAndTheRunGoesOn) {
  own().send(run(), {.out_of_sync = {backup()}});
  let_epochs_pass(3);
  EXPECT_EQ(told(kRefused), copies_on(backup(), run()));
  EXPECT_FALSE(run().has_stopped);
}

INSTANTIATE_TEST_SUITE_P(Servers, ServedWithoutOptions, testing::Values(16));
// The larger has fan-out caches.
INSTANTIATE_TEST_SUITE_P(Servers, Served, testing::Values(16, 40));

}  // namespace
}  // namespace tenure::sim
