// Work that no write waits for is in the way of no fault: sets that grow again after a return,
// checkpoints, and drops that a view is about to make needless.

#include "pod/core/messages.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// One cell with one leader. Each shard has three copies, and is given a fourth.
class Growths : public testing::Test {
 protected:
  using DaemonRun = ServedDaemons::Run;

  static constexpr uint32_t kServers = 8;
  static constexpr ServerId kOwn{1};
  static constexpr ServerId kVictim{2};
  static constexpr ServerId kAdded{3};

  static Plan plan(uint32_t shards) {
    Plan plan = lasting_plan(1, kServers);
    plan.shape.shards = shards;
    plan.shape.candidates = 3;
    plan.tuning.keepalive = true;
    plan.tuning.failback_after = {};
    plan.tuning.min_copies = 1;
    plan.load = {.keepers = 1};
    return plan;
  }

  explicit Growths(uint32_t shards = 480) : simulation_(plan(shards)) {
    for (const ServerId id : pod_.servers()) {
      pod_.daemon(id).stop(Trouble::kDaemonsHang);
      auto& own = daemons_.emplace_back(pod_, simulation_.auditor, simulation_.clients, id);
      runs_.push_back(&own.start_run());
    }
    let_epochs_pass(10);
    // A tenure's first change is its takeover, and is urgent.
    for (const ServerId id : pod_.servers()) {
      pod::ServeRequest request;
      for (const auto& [shard, tenure] : runs_[id.value]->held)
        request.taken_over.push_back({shard, tenure.token});
      daemons_[id.value].send(*runs_[id.value], std::move(request));
    }
    let_epochs_pass(2);
  }
  void TearDown() override {
    let_epochs_pass(3);
    for (const ServedDaemons& own : daemons_) EXPECT_EQ(own.complaint(), "");
    const auto& failure = harness_.failure();
    EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
  }

  void let_epochs_pass(int count) { harness_.run_until(harness_.epoch() + count, 20ms); }
  // Asks to add `added` to each of that primary's sets that has neither it nor `spared`.
  size_t grow(ServerId primary, ServerId added, std::optional<ServerId> spared = {}) {
    pod::ServeRequest request;
    for (const auto& [shard, tenure] : runs_[primary.value]->held) {
      ownership::ServerList servers = tenure.set.servers;
      if (std::ranges::count(servers, added) + std::ranges::count(servers, spared) > 0) continue;
      servers.push_back(added);
      request.changes.push_back({shard, tenure.token, tenure.set.version, servers});
    }
    const size_t count = request.changes.size();
    daemons_[primary.value].send(*runs_[primary.value], std::move(request));
    return count;
  }
  // As the log has it.
  size_t grown() const {
    size_t count = 0;
    for (uint32_t shard = 0; shard < harness_.plan.shape.shards; ++shard)
      count += size_t{simulation_.auditor.sets.set_of(shard).servers.size() > 3};
    return count;
  }
  int64_t copies_on(ServerId server, ServerId primary) const {
    return std::ranges::count_if(runs_[primary.value]->held, [&](const auto& held) {
      return std::ranges::count(held.second.set.servers, server) > 0;
    });
  }
  // Returns once the leader suspects it.
  void silence(ServerId server) {
    pod_.process(server).crash();
    runs_[server.value]->held.clear();
    harness_.scheduler.run_for(pace_.suspicion + pace_.beat);
  }

  Simulation simulation_;
  Harness& harness_ = simulation_.harness;
  Pod& pod_ = simulation_.pod;
  const pod::Pace pace_{harness_.plan.tuning};
  std::deque<ServedDaemons> daemons_;
  std::vector<DaemonRun*> runs_;
};

TEST_F(Growths, AreDecidedAtOnceInACalm) {
  const size_t asked = grow(kOwn, kAdded);
  ASSERT_GT(asked, 0);
  harness_.scheduler.run_for(5ms);
  EXPECT_EQ(grown(), asked);
}

TEST_F(Growths, WaitFromASuspicionUntilItsFailoverIsOver) {
  silence(kVictim);
  const size_t asked = grow(kOwn, kAdded, kVictim);
  ASSERT_GT(asked, 0);
  ASSERT_GT(copies_on(kVictim, kOwn), 0);
  harness_.scheduler.run_for(pace_.timeout);
  EXPECT_EQ(copies_on(kVictim, kOwn), 0);
  EXPECT_EQ(grown(), 0);
  let_epochs_pass(2);
  EXPECT_EQ(grown(), asked);
}

TEST_F(Growths, ThatWaitHoldUpNoDrop) {
  constexpr ServerId kSlow{4};
  silence(kVictim);
  ASSERT_GT(grow(kOwn, kAdded, kVictim), 0);
  harness_.scheduler.run_for(2ms);
  ASSERT_GT(copies_on(kSlow, kOwn), 0);
  daemons_[kOwn.value].send(*runs_[kOwn.value], {.out_of_sync = {kSlow}});
  harness_.scheduler.run_for(pace_.beat);
  EXPECT_EQ(copies_on(kSlow, kOwn), 0);
  // Only those that the drop had to wait for have been decided.
  EXPECT_EQ(grown(), 0);
}

TEST_F(Growths, ThatWaitDoNotBringBackACopyThatHasFallenOutOfSyncSince) {
  silence(kVictim);
  ASSERT_GT(grow(kOwn, kAdded, kVictim), 0);
  harness_.scheduler.run_for(2ms);
  daemons_[kOwn.value].send(*runs_[kOwn.value], {.out_of_sync = {kAdded}});
  let_epochs_pass(3);
  EXPECT_EQ(copies_on(kAdded, kOwn), 0);
}

class LateView : public Growths {
 protected:
  // Whether some item of the message is a `Kind` that passes the test.
  template <typename Kind>
  static bool has(ByteView message, auto passes) {
    for (Reader in(message); in.ok() && !in.rest().empty();) {
      pod::Item item;
      get(in, item);
      if (const auto* one = std::get_if<Kind>(&item); one && passes(*one)) return true;
    }
    return false;
  }
};

// The first death's view is recent news when the second comes, as a hand-over would be in a return.
TEST_F(LateView, IsWaitedForByTheDaemonsDropsWhateverOtherNewsHasCome) {
  constexpr ServerId kFirst{5};
  silence(kFirst);
  silence(kVictim);
  ASSERT_EQ(copies_on(kFirst, kOwn), 0);
  ASSERT_FALSE(runs_[kOwn.value]->dead.contains(kVictim));

  pod_.hooks.loses = [](ByteView message) {
    return has<pod::Response>(message, [](const pod::Response& response) {
      return std::holds_alternative<pod::WatchReply>(response.reply);
    });
  };
  size_t drops = 0;
  const auto checks = pod_.hooks.sending;
  pod_.hooks.sending = [&](Traffic traffic, ServerId from, ServerId to, ByteView message) {
    checks(traffic, from, to, message);
    drops += size_t{traffic == Traffic::kMessage &&
                    has<pod::Query>(message, [](const pod::Query& query) {
                      return std::holds_alternative<pod::OutOfSyncRequest>(query.request);
                    })};
  };
  harness_.scheduler.run_for(pace_.suspicion);
  ASSERT_TRUE(runs_[kOwn.value]->dead.contains(kVictim));
  daemons_[kOwn.value].send(*runs_[kOwn.value], {.out_of_sync = {kVictim}});
  harness_.scheduler.run_for(pace_.timeout * 3);
  ASSERT_GT(copies_on(kVictim, kOwn), 0);
  EXPECT_EQ(drops, 0);

  pod_.hooks.loses = [](ByteView) { return false; };
  pod_.hooks.sending = checks;
  let_epochs_pass(4);
  EXPECT_EQ(copies_on(kVictim, kOwn), 0);
}

TEST_F(LateView, OvertakesGrowthsThatTheLeaderThenNeverSees) {
  pod::ServeRequest request;
  for (const auto& [shard, tenure] : runs_[kOwn.value]->held) {
    ownership::ServerList servers = tenure.set.servers;
    if (!std::ranges::count(servers, kVictim) || std::ranges::count(servers, kAdded)) continue;
    servers.push_back(kAdded);
    request.changes.push_back({shard, tenure.token, tenure.set.version, servers});
  }
  const auto overtaken = std::ssize(request.changes);
  ASSERT_GT(overtaken, 8);
  silence(kVictim);
  harness_.scheduler.run_for(pace_.timeout);
  ASSERT_EQ(copies_on(kVictim, kOwn), 0);
  int64_t sent = 0;
  const auto checks = pod_.hooks.sending;
  pod_.hooks.sending = [&](Traffic traffic, ServerId from, ServerId to, ByteView message) {
    checks(traffic, from, to, message);
    if (traffic != Traffic::kMessage) return;
    has<pod::Query>(message, [&](const pod::Query& query) {
      if (const auto* change = std::get_if<pod::ChangeSetsRequest>(&query.request)) {
        for (const ownership::SetRequest& set : change->requests)
          sent += std::ranges::count(set.servers, kVictim);
      }
      return false;
    });
  };
  daemons_[kOwn.value].send(*runs_[kOwn.value], std::move(request));
  let_epochs_pass(3);
  pod_.hooks.sending = checks;
  EXPECT_EQ(sent, 0);
  EXPECT_EQ(std::ranges::count(runs_[kOwn.value]->events, pod::ServeEvent::Kind::kRefused,
                               &pod::ServeEvent::kind),
            overtaken);
}

// A checkpoint falls due after most seals. In each epoch a process is suspected just before that.
TEST(Checkpoints, WaitWhileAVerdictMayBeAboutToFall) {
  Plan plan = lasting_plan(1, 8);
  plan.tuning.checkpoint_bytes = 1;
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  Process& suspect = simulation.pod.processes.back();
  harness.count("checkpoints", 0);
  const auto checkpoints = [&] { return harness.tally().find("checkpoints")->second; };
  harness.scheduler.run_for(1s);
  const uint64_t at_first = checkpoints();
  for (int round = 0; round < 30; ++round) {
    harness.run_until(harness.epoch() + 1, 10ms);
    suspect.pause();
    harness.scheduler.run_for(plan.tuning.timeout * 3 / 4);
    suspect.resume();
    const uint64_t before = checkpoints();
    harness.scheduler.run_for(plan.tuning.timeout / 2);
    EXPECT_EQ(checkpoints(), before) << round;
  }
  EXPECT_GT(checkpoints(), at_first + 10);
  expect_progress(simulation);
}

class ManyGrowths : public Growths {
 protected:
  ManyGrowths() : Growths(24'000) {}
};

TEST_F(ManyGrowths, AreTakenAFewThousandAtATimeAndAllInTheEnd) {
  size_t asked = 0;
  for (const ServerId id : pod_.servers()) asked += grow(id, ServerId((id.value + 1) % kServers));
  ASSERT_GT(asked, 15'000);
  uint64_t decided = 0;
  const auto checks = pod_.hooks.event;
  pod_.hooks.event = [&](ServerId process, Event event, GroupId group) {
    decided += uint64_t{event == Event::kRecordDecided};
    checks(process, event, group);
  };
  size_t most_at_a_time = 0;
  for (size_t steps = 0, before = 0; before < asked && steps < 2000; ++steps) {
    // A seal may have to wait behind one record of each group.
    for (decided = 0; decided < harness_.layout.groups();) harness_.scheduler.run_for(10us);
    const size_t now = grown();
    most_at_a_time = std::max(most_at_a_time, now - std::exchange(before, now));
  }
  pod_.hooks.event = checks;
  EXPECT_EQ(grown(), asked);
  EXPECT_LT(most_at_a_time, 4096);
}

}  // namespace
}  // namespace tenure::sim
