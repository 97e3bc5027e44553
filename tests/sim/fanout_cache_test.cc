// Every server of a large pod watches its own shards, through its own process.

#include <gtest/gtest.h>

#include <set>

#include "lab/sim/simulation.h"
#include "pod/core/messages.h"

namespace tenure::sim {
namespace {

constexpr Duration kWatchedEpoch = 200ms;

Plan watched_plan(uint32_t servers, uint32_t shards_each = 5) {
  Plan plan = calm_plan(servers, servers, 5, shards_each * servers);
  plan.tuning = {.heartbeat = 25ms, .timeout = 125ms};
  return plan;
}

// Unlike the simulator's Watcher, these are light enough for a million of them and their groups.
class OwnWatchers {
 public:
  struct Own {
    std::vector<Epoch> reached;  // By group.
    std::map<uint32_t, ownership::Value> held;
    pod::CallId call;
    bool stalled = false;
    size_t gained_early = 0;
    Instant failover_heard_at;
  };

  explicit OwnWatchers(Plan plan) : simulation(std::move(plan)) {
    harness.scheduler.run_for(3 * kWatchedEpoch + 50ms);
    for (Process& process : simulation.pod.processes) {
      Own& own = owns.emplace_back(Own{std::vector<Epoch>(harness.layout.groups())});
      process.call([this, &own, id = static_cast<int32_t>(process.id().value)](pod::Node& node) {
        const auto settled = [this, &own, id](const pod::SharedEpochs& epochs) {
          for (const pod::SharedSettled& one : epochs) take(own, id, *one);
          return !own.stalled;
        };
        const auto failovers = [this, &own, id](const pod::SharedFailovers& all) {
          for (const pod::SharedFailover& one : all) {
            own.gained_early += std::ranges::count(one->primaries, id);
            own.failover_heard_at = harness.now();
          }
          return !own.stalled;
        };
        own.call = node.watch({.primary = id, .early = true}, {settled, {}, failovers}).value();
      });
    }
    run_epochs(3);
  }

  void run_epochs(int epochs) { harness.scheduler.run_for(epochs * kWatchedEpoch); }

  // The longest time from a tick until a watcher had that epoch of a group, since last asked.
  Duration take_slowest() { return std::exchange(slowest_, {}); }

  // Every watcher that runs has every epoch that has been sealed, and just its server's shards.
  void expect_up_to_date() {
    harness.scheduler.run_for(harness.layout.tick_of(harness.epoch() + 1) + 150ms - harness.wall());
    std::vector<std::map<uint32_t, ownership::Value>> held(owns.size());
    std::vector<Epoch> settled;
    for (GroupId group; group.value < harness.layout.groups(); ++group) {
      settled.push_back(simulation.auditor.settled(group));
      uint32_t index = 0;
      for (const ownership::Value value : simulation.auditor.values_in(group, settled.back())) {
        held.at(value.primary)[harness.layout.shard_at(group, index++)] = value;
      }
    }
    for (ServerId id; id.value < owns.size(); ++id) {
      if (!simulation.pod.process(id).running() || owns[id.value].stalled) continue;
      ASSERT_TRUE(owns[id.value].reached == settled) << "server " << id.value << " is behind";
      ASSERT_TRUE(owns[id.value].held == held[id.value]) << "server " << id.value << " is wrong";
    }
    ASSERT_FALSE(harness.failure())
        << harness.failure()->check << ": " << harness.failure()->detail;
  }

  Simulation simulation;
  Harness& harness = simulation.harness;
  std::deque<Own> owns;

 private:
  void take(Own& own, int32_t id, const pod::Settled& settled) {
    const Epoch before = std::exchange(own.reached[settled.group.value], settled.epoch);
    if (before != Epoch(0) && settled.epoch != before + 1)
      harness.fail("watch", "a gap or a repeat");
    slowest_ = std::max(slowest_, harness.wall() - harness.layout.tick_of(settled.epoch));
    for (size_t i = 0; i < settled.shards.size(); ++i) {
      own.held.erase(settled.shards[i]);
      if (settled.primaries[i] == id) own.held[settled.shards[i]] = {id, settled.tags[i]};
    }
  }

  Duration slowest_{};
};

// Of one server, on average. Signals, which need no connection, are left out.
struct WatchCost {
  double messages_an_epoch = 0;
  double connections = 0;
};

WatchCost cost_of_watching(Plan plan) {
  constexpr int kEpochs = 4;
  OwnWatchers watchers(std::move(plan));
  uint64_t messages = 0;
  uint64_t bytes = 0;
  std::set<std::pair<ServerId, ServerId>> connections;
  watchers.simulation.pod.hooks.sending = [&](Traffic traffic, ServerId from, ServerId to,
                                              ByteView message) {
    if (traffic != Traffic::kMessage) return;
    ++messages;
    bytes += message.size();
    connections.emplace(from, to);
  };
  watchers.run_epochs(kEpochs);
  const double servers = watchers.owns.size();
  std::vector<uint32_t> connections_from(watchers.owns.size());
  for (const auto& [from, to] : connections) ++connections_from[from.value];
  const WatchCost cost{messages / servers / kEpochs, connections.size() / servers};
  fmt::print(
      "{} servers, each: {:.1f} messages and {:.0f} bytes an epoch, {:.1f} connections, at most "
      "{}\n",
      servers, cost.messages_an_epoch, bytes / servers / kEpochs, cost.connections,
      std::ranges::max(connections_from));
  watchers.expect_up_to_date();
  return cost;
}

TEST(FanoutCaches, AServerOfAThousandPaysAtMostTwiceWhatOneOf48Does) {
  const WatchCost small = cost_of_watching(watched_plan(48));
  for (const uint32_t servers : {200, 1000}) {
    const WatchCost large = cost_of_watching(watched_plan(servers));
    EXPECT_LE(large.messages_an_epoch, 2 * small.messages_an_epoch);
    EXPECT_LE(large.connections, 2 * small.connections);
  }
}

TEST(FanoutCaches, WatchesOfFarEpochsLeaveRoomForRunningOnes) {
  OwnWatchers watchers(watched_plan(104));
  watchers.take_slowest();
  watchers.simulation.pod.process(ServerId(1)).call([](pod::Node& node) {
    for (uint32_t i = 0; i < 1500; ++i) {
      const pod::WatchCall far{Epoch(1'000'000 + i), {GroupId(0)}, 1};
      ASSERT_TRUE(node.watch(far, {[](const auto&) { return true; }, {}}));
    }
  });
  watchers.run_epochs(3);
  watchers.expect_up_to_date();
  EXPECT_LT(watchers.take_slowest(), kWatchedEpoch / 2);
}

// Half of the fan-out caches die too.
TEST(FanoutCaches, SurvivorsOfAMassFaultHearAlmostAsSoonAsAWatcherOfTheLeaders) {
  for (const Duration into_epoch : {1ms, 100ms, 195ms}) {
    OwnWatchers watchers(watched_plan(200));
    Harness& harness = watchers.harness;
    Pod& pod = watchers.simulation.pod;
    std::vector<ServerId> dying = harness.rng.sample(pod.servers(), 102);
    Duration slowest_direct{};
    const auto note = [&](const pod::SharedEpochs& epochs) {
      for (const pod::SharedSettled& settled : epochs) {
        slowest_direct =
            std::max(slowest_direct, harness.wall() - harness.layout.tick_of(settled->epoch));
      }
      return true;
    };
    pod.process(dying.back()).call([&](pod::Node& node) {
      ASSERT_TRUE(node.watch({}, {note, {}}));
    });
    dying.pop_back();
    watchers.run_epochs(1);

    harness.scheduler.run_for(harness.layout.tick_of(harness.epoch() + 1) + into_epoch -
                              harness.wall());
    watchers.take_slowest();
    slowest_direct = {};
    for (const ServerId id : dying) pod.process(id).crash();
    watchers.run_epochs(4);
    watchers.expect_up_to_date();
    const Duration slowest = watchers.take_slowest();
    fmt::print("{} ms into an epoch: slowest {:.1f} ms, and {:.1f} straight from the leaders\n",
               in_ms(into_epoch), in_ms(slowest), in_ms(slowest_direct));
    EXPECT_LT(slowest, slowest_direct + harness.plan.tuning.timeout / 2);
    EXPECT_LT(slowest, kWatchedEpoch);
  }
}

TEST(FanoutCaches, AGroupWithoutAMajorityHoldsUpNoOtherAndIsCaughtUpLater) {
  OwnWatchers watchers(watched_plan(104));
  Pod& pod = watchers.simulation.pod;
  const std::vector<ServerId> memories = watchers.harness.layout.first_memories(GroupId(40));
  for (const ServerId id : std::span(memories).first(3)) pod.memory(id).die(Death::kKilled);
  watchers.run_epochs(8);
  watchers.expect_up_to_date();
  EXPECT_LT(watchers.simulation.auditor.settled(GroupId(40)) + 5, watchers.harness.epoch());

  for (const ServerId id : std::span(memories).first(3)) pod.memory(id).start(Back::kIntact);
  watchers.run_epochs(8);
  watchers.expect_up_to_date();
  EXPECT_EQ(watchers.simulation.auditor.settled(GroupId(40)), watchers.harness.epoch());
}

// It falls so far behind that it first catches up from the leaders.
TEST(FanoutCaches, AStalledWatcherDelaysNobodyAndResumesWithNoGap) {
  Plan plan = watched_plan(24);
  plan.tuning.most_cells_without_fanout_cache = 0;
  plan.load.calls_per_epoch = 5;
  OwnWatchers watchers(plan);
  watchers.simulation.clients.start_load();
  watchers.take_slowest();
  OwnWatchers::Own& own = watchers.owns[5];
  own.stalled = true;
  watchers.run_epochs(150);
  EXPECT_LT(watchers.take_slowest(), 20ms);
  EXPECT_LT(own.reached[0] + 140, watchers.harness.epoch());

  own.stalled = false;
  watchers.simulation.pod.process(ServerId(5)).call([&](pod::Node& node) {
    node.resume(own.call);
  });
  watchers.expect_up_to_date();
}

// Server 103 is the fan-out cache of a slice, and server 8 that of a cell. Both stay alive.
TEST(FanoutCaches, WatchersFindAWayRoundFanoutCachesWhoseMessagesAreCut) {
  OwnWatchers watchers(watched_plan(104));
  std::vector<bool> picked(104);
  picked[103] = picked[8] = true;
  watchers.simulation.pod.wire.cut({.picked = picked, .memory = false});
  watchers.run_epochs(20);
  watchers.take_slowest();
  watchers.run_epochs(20);
  watchers.expect_up_to_date();
  EXPECT_LT(watchers.take_slowest(), kWatchedEpoch);
}

TEST(FanoutCaches, TheLastSurvivorIsToldOfMoreShardsThanFitInADelivery) {
  Plan plan = watched_plan(16, 20'000);
  plan.tuning.most_cells_without_fanout_cache = 0;
  OwnWatchers watchers(plan);
  for (ServerId id(1); id.value < 16; ++id) watchers.simulation.pod.process(id).crash();
  watchers.run_epochs(6);
  watchers.expect_up_to_date();
  EXPECT_EQ(watchers.owns[0].held.size(), plan.shape.shards);
}

// A round through the fan-out caches takes most of such an epoch, and brings only one.
TEST(ShortEpochs, AServersWatchThatHasFallenBehindSoonCatchesUp) {
  Plan plan = calm_plan(1, 24, 3, 24);
  plan.shape.epoch = 5ms;
  plan.tuning.most_cells_without_fanout_cache = 0;
  plan.conditions.message_delay = plan.conditions.step_delay = 800us;
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  const Watcher& watcher = simulation.start_server_watchers()[4];
  harness.scheduler.run_for(1s);
  simulation.pod.processes[4].pause();
  harness.scheduler.run_for(550ms);
  simulation.pod.processes[4].resume();
  harness.scheduler.run_for(400ms);
  for (GroupId group; group.value < harness.layout.groups(); ++group) {
    ASSERT_GE((watcher.reached(group) + 2).value, harness.epoch().value) << group.value;
  }
}

// Most fan-out caches die too, with the subscriptions that they hold.
TEST(FanoutCaches, TellEveryServerOfItsFailoversInTime) {
  for (const uint32_t victims : {1, 101}) {
    Plan plan = shipped_plan(victims, 200);
    plan.shape.shards = 20'000;
    plan.shape.candidates = 0;
    plan.shape.epoch = 2 * kWatchedEpoch;
    OwnWatchers watchers(plan);
    Harness& harness = watchers.harness;
    Pod& pod = watchers.simulation.pod;
    harness.run_until(harness.epoch() + 1, 30ms);
    const Instant struck = harness.now();
    size_t orphans = 0;
    for (const ServerId id : harness.rng.sample(pod.servers(), victims)) {
      pod.process(id).crash();
      orphans += watchers.owns[id.value].held.size();
    }
    harness.scheduler.run_for(usual_bounds(plan).failover);
    size_t gained = 0;
    Instant last;
    for (const OwnWatchers::Own& own : watchers.owns) {
      gained += own.gained_early;
      last = std::max(last, own.failover_heard_at);
    }
    fmt::print("{} dead: the last server heard after {:.1f} ms, with a timeout of {:g}\n", victims,
               in_ms(last - struck), in_ms(plan.tuning.timeout));
    EXPECT_GT(orphans, 0);
    EXPECT_EQ(gained, orphans);
  }
}

// The beat is that of a crowded machine, and the groups' memories answer after different times.
TEST(FanoutCaches, PassAllOfADeathsFailoversToAServerInOneDelivery) {
  Plan plan = watched_plan(104, 2000);
  plan.shape.candidates = 0;
  plan.shape.epoch = 3 * kWatchedEpoch;
  OwnWatchers watchers(plan);
  Harness& harness = watchers.harness;
  Pod& pod = watchers.simulation.pod;
  for (const ServerId id : harness.layout.servers_in(CellId(2))) pod.wire.slow(id, 3ms);
  harness.run_until(harness.epoch() + 2, 100ms);
  const auto mates = harness.layout.servers_in(CellId(4));
  int deliveries = 0;
  pod.hooks.sending = [&, tag = encode(pod::Item(pod::Delivery())).front()](
                          Traffic traffic, ServerId, ServerId to, ByteView message) {
    deliveries += traffic == Traffic::kMessage && to == mates[5] && message.starts_with(tag);
  };
  pod.process(ServerId(61)).crash();
  harness.scheduler.run_for(2 * plan.tuning.timeout);
  EXPECT_GT(watchers.owns[mates[5].value].gained_early, 0);
  EXPECT_EQ(deliveries, 1);
}

// Server 103 is the fan-out cache of a slice. Server 8 is that of a cell, and leads its groups.
TEST(FanoutCaches, ThatLoseTheirMessagesAsAServerDiesDelayNoFailover) {
  for (const uint32_t cut_off : {103, 8}) {
    Plan plan = shipped_plan(cut_off, 104);
    plan.shape.shards = 10'000;
    plan.shape.candidates = 0;
    OwnWatchers watchers(plan);
    Harness& harness = watchers.harness;
    harness.run_until(harness.epoch() + 1, 31ms);
    const Instant struck = harness.now();
    std::vector<bool> picked(104);
    picked[cut_off] = true;
    watchers.simulation.pod.wire.cut({.picked = picked, .memory = false});
    watchers.simulation.pod.process(ServerId(61)).crash();
    harness.scheduler.run_for(usual_bounds(plan).failover);

    std::vector<size_t> gained(104);
    for (const auto& [shard, value] : watchers.owns[61].held) {
      const auto values =
          watchers.simulation.auditor.values_in_force(harness.layout.group_of_shard(shard));
      ++gained.at(values[harness.layout.index_of_shard(shard)].primary);
    }
    Instant last;
    for (uint32_t id = 0; id < 104; ++id) {
      if (id == cut_off) continue;
      EXPECT_EQ(watchers.owns[id].gained_early, gained[id]) << "server " << id;
      last = std::max(last, watchers.owns[id].failover_heard_at);
    }
    fmt::print("{} cut off: the last server heard after {:.1f} ms\n", cut_off,
               in_ms(last - struck));
  }
}

// Loses the next message between these two that begins with such an item. Yields whether it has.
std::shared_ptr<bool> lose_next(Pod& pod, const pod::Item& item, ServerId sender,
                                ServerId receiver) {
  const auto is_lost = std::make_shared<bool>();
  pod.hooks.sending = [=, &pod, tag = encode(item).front(), checks = pod.hooks.sending](
                          Traffic traffic, ServerId from, ServerId to, ByteView message) {
    checks(traffic, from, to, message);
    if (traffic != Traffic::kMessage || from != sender || to != receiver ||
        !message.starts_with(tag) || std::exchange(*is_lost, true)) {
      return;
    }
    std::vector<bool> picked(pod.processes.size());
    picked[from.value] = true;
    const auto cut = pod.wire.cut({.picked = picked,
                                   .memory = false,
                                   .one_way = true,
                                   .only_from = {to},
                                   .spares_signals = true});
    pod.harness.scheduler.after(1us, [&pod, cut] { pod.wire.heal(cut); });
  };
  return is_lost;
}

// The cell's leader dies, and so its mates go to the next in rank.
TEST(FanoutCaches, ASubscriptionThatIsLostOnItsWayToANewOneDelaysNoFailover) {
  Plan plan = shipped_plan(1, 104);
  plan.shape.shards = 100'000;
  plan.shape.candidates = 0;
  OwnWatchers watchers(plan);
  Harness& harness = watchers.harness;
  const auto mates = harness.layout.servers_in(CellId(4));
  harness.run_until(harness.epoch() + 1, 1ms + plan.shape.epoch / 10);
  const auto is_lost = lose_next(watchers.simulation.pod, pod::Subscription(), mates[5], mates[1]);
  watchers.simulation.pod.process(mates[0]).crash();
  harness.scheduler.run_for(plan.tuning.timeout + 2 * plan.tuning.heartbeat);
  EXPECT_TRUE(*is_lost);
  EXPECT_GT(watchers.owns[mates[4].value].gained_early, 0);
  EXPECT_GT(watchers.owns[mates[5].value].gained_early, 0);
}

TEST(FanoutCaches, ALostSubscriptionOrDeliveryCostsLittleMoreThanABeat) {
  OwnWatchers watchers(watched_plan(104));
  Harness& harness = watchers.harness;
  Pod& pod = watchers.simulation.pod;
  const auto mates = harness.layout.servers_in(CellId(4));
  watchers.take_slowest();
  watchers.run_epochs(2);
  const Duration usual = watchers.take_slowest();

  const auto subscription = lose_next(pod, pod::Subscription(), mates[5], mates[0]);
  watchers.run_epochs(4);
  EXPECT_TRUE(*subscription);
  EXPECT_LT(watchers.take_slowest(), usual + harness.plan.tuning.heartbeat);

  const auto delivery = lose_next(pod, pod::Delivery(), mates[0], mates[5]);
  watchers.run_epochs(4);
  EXPECT_TRUE(*delivery);
  EXPECT_LT(watchers.take_slowest(), usual + 2 * harness.plan.tuning.heartbeat);
  watchers.expect_up_to_date();
}

}  // namespace
}  // namespace tenure::sim
