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
  // An operator's change of a set. Empty if it has had no answer soon.
  std::optional<ownership::SetVerdict> force(const pod::SetCandidatesCall::Entry& entry) {
    const auto verdict = std::make_shared<std::optional<ownership::SetVerdict>>();
    simulation_.primaries.set(pod_.process(ServerId(0)), std::nullopt, entry,
                              [verdict](pod::SetAnswer answer) { *verdict = answer.verdict; });
    harness_.scheduler.run_for(30ms);
    return *verdict;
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

TEST_P(Served, NewHomesAndAShrunkSetAreToldAtTheNextTick) {
  const uint32_t shard = run().held.begin()->first;
  const ownership::ServerList listed{kOwn, backup()};
  pod::Reshard reshard;
  reshard.candidates.add(shard, listed);
  simulation_.human.change(pod_.process(kOwn), reshard);
  let_epochs_pass(4);
  EXPECT_EQ(run().held.at(shard).set.homes, listed);
  simulation_.primaries.set(pod_.process(kOwn), std::nullopt, {shard, {}, 0, {kOwn}});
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

TEST_P(Served, AFirstSetThatWasBuiltBeforeAShrinkIsRefused) {
  const auto [shard, tenure] = *run().held.begin();
  const ownership::ServerList listed{kOwn, backup()};
  const pod::SetCandidatesCall::Entry confirmation{shard, tenure.token, 0, tenure.set.servers};
  run().reads = false;
  force({shard, {}, 0, listed});
  own().send(run(), {.changes = {confirmation}});
  let_epochs_pass(5);
  run().reads = true;
  let_epochs_pass(1);
  EXPECT_EQ(told(kRefused), 1);
  EXPECT_EQ(run().held.at(shard).set.servers, listed);
  EXPECT_TRUE(run().held.at(shard).set.is_new);
}

TEST_P(Served, AResignationThatIsLostBehindASlowHelloIsNotTakenForSent) {
  const auto [shard, tenure] = *run().held.begin();
  own().break_stream(run());
  pod_.process(kOwn).hang();
  while (run().process_life == 0) harness_.scheduler.run_for(100us);
  run().failed.insert(shard);
  own().send(run(), {.resignations = {{shard, tenure.token}}});
  pod_.process(kOwn).unhang();
  let_epochs_pass(5);
  EXPECT_FALSE(run().held.contains(shard));
}

TEST_P(Served, NoOperatorAddsACopyBesideThePrimarys) {
  const auto [shard, tenure] = *run().held.begin();
  EXPECT_EQ(force({shard, {}, 0, grown_set(shard)}), ownership::SetVerdict::kRefused);
  list(shard, grown_set(shard));
  let_epochs_pass(5);
  EXPECT_EQ(simulation_.auditor.sets.set_of(shard).version, 0);
  EXPECT_EQ(run().held.at(shard).token, tenure.token);
  EXPECT_EQ(told(kRelease), 0);
}

TEST_P(Served, APrimaryMovesItsCopiesToNewHomesAndNeverHasFewer) {
  for (DaemonRun* each : runs_) each->follows_homes = true;
  const auto [shard, tenure] = *run().held.begin();
  ownership::ServerList homes = grown_set(shard);
  homes.erase(std::ranges::find(homes, kOwn));
  list(shard, homes);
  let_epochs_pass(8);
  EXPECT_EQ(simulation_.auditor.sets.set_of(shard), (ownership::CandidateSet{2, homes}));
  EXPECT_FALSE(run().held.contains(shard));
  EXPECT_EQ(runs_[homes.front().value]->held.at(shard).set.homes, homes);
  for (const pod::ServeEvent& event : run().events) {
    if (event.shard == shard && event.kind == kDecided) {
      EXPECT_GE(event.set.servers.size(), tenure.set.servers.size());
    }
  }
}

TEST_P(Served, AResetEndsTheTenureAtOnceThoughItsServerStays) {
  const auto [shard, tenure] = *run().held.begin();
  const Epoch epoch = harness_.epoch();
  EXPECT_EQ(force({.shard = shard, .servers = {kOwn}, .resets = true}),
            ownership::SetVerdict::kDecided);
  EXPECT_EQ(harness_.epoch(), epoch);
  EXPECT_GT(run().held.at(shard).token, tenure.token);
  EXPECT_TRUE(run().held.at(shard).set.is_new);
  EXPECT_EQ(run().held.at(shard).set.homes, tenure.set.homes);
  EXPECT_EQ(told(kChanged), 0) << "the last tenure must not be told of that set";
}

TEST_P(Served, AResetIsToldThatItWasMadeThoughItsPrimaryHasFilledTheSetSince) {
  for (DaemonRun* each : runs_) each->follows_homes = true;
  const uint32_t shard = run().held.begin()->first;
  const pod::SetCandidatesCall::Entry reset{.shard = shard, .servers = {kOwn}, .resets = true};
  EXPECT_EQ(force(reset), ownership::SetVerdict::kDecided);
  let_epochs_pass(8);
  const auto filled = run().held.at(shard);
  ASSERT_GT(filled.set.version, 1);
  EXPECT_EQ(force(reset), ownership::SetVerdict::kDecided);
  EXPECT_EQ(run().held.at(shard).token, filled.token) << "the repeat must reset nothing";
}

TEST_P(Served, AResetWaitsWhileItsShardHasHadAllTheHopsOfItsEpoch) {
  const uint32_t shard = run().held.begin()->first;
  std::optional<ownership::SetVerdict> verdict;
  for (uint64_t version = 0; version <= ownership::kMostHops; ++version)
    verdict = force({.shard = shard, .version = version, .servers = {kOwn}, .resets = true});
  EXPECT_EQ(verdict, std::nullopt);
  let_epochs_pass(1);
  EXPECT_EQ(run().held.at(shard).set.version, ownership::kMostHops + 1);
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

class HomesOnSlowDisks : public Served {
 protected:
  static Plan syncing(Plan given) {
    given.sync_writes = true;
    return given;
  }
  HomesOnSlowDisks() : Served(syncing(plan())) {}

  uint64_t sealed_by(GroupId group) {
    for (const Process& process : pod_.processes) {
      for (const pod::GroupStatus& led : process.node().led_groups()) {
        if (led.id == group) return led.map_version;
      }
    }
    return 0;
  }
};

TEST_P(HomesOnSlowDisks, TakeOneMapAndCountAsInForceOnlyAfterTheNextSeal) {
  for (Memory& memory : pod_.memories) memory.slow_disk(500ms);
  harness_.scheduler.run_for(5s);
  const auto [shard, tenure] = *run().held.begin();
  const GroupId group = harness_.layout.group_of_shard(shard);
  const ownership::ServerList homes = grown_set(shard);
  const uint64_t ticket = harness_.layout.map().version + 1;
  std::optional<pod::Changed> answer;
  list(shard, homes, [&](const pod::Changed& changed) { answer = changed; });
  const Instant limit = harness_.now() + 7500ms;
  while (simulation_.auditor.sets.homes_of(shard) != homes && harness_.now() < limit)
    harness_.scheduler.run_for(1ms);
  EXPECT_LT(sealed_by(group), ticket);
  harness_.scheduler.run_for(limit - harness_.now());
  ASSERT_TRUE(answer && answer->verdict == pod::Changed::Verdict::kDecided);
  EXPECT_EQ(answer->map_version, ticket);
  EXPECT_EQ(sealed_by(group), ticket);
  EXPECT_EQ(run().held.at(shard).set.homes, homes);
  EXPECT_EQ(run().held.at(shard).token, tenure.token);
  for (Memory& memory : pod_.memories) memory.slow_disk(0ns);
  let_epochs_pass(10);
}

INSTANTIATE_TEST_SUITE_P(Pods, HomesOnSlowDisks, testing::Values(8));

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
