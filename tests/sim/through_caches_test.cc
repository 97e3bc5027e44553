// In a large pod, the daemons' changes use the connections of the fan-out caches, and a page that
// is late is not sent many times over.

#include <ranges>

#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

// Thirteen cells, with a daemon that keeps its sets on each server.
class ThroughCaches : public CellsOfEight {
 protected:
  static constexpr uint32_t kServers = 104;
  static constexpr ServerId kFollower{13};  // In a cell without groups.

  static Plan plan_with(uint32_t min_copies) {
    Plan plan = calm_plan(1, kServers, 5, 60 * kServers);
    plan.shape.groups = 6;
    plan.shape.candidates = 3;
    plan.tuning = {.heartbeat = 25ms, .timeout = 125ms};
    plan.tuning.keepalive = true;
    plan.tuning.failback_after = {};
    plan.tuning.min_copies = min_copies;
    plan.load = {.keepers = 1};
    return plan;
  }

  explicit ThroughCaches(uint32_t min_copies = 1) : CellsOfEight(plan_with(min_copies)) {
    for (const ServerId id : pod.servers()) {
      pod.daemon(id).stop(Trouble::kDaemonsHang);
      runs_.push_back(
          &daemons_.emplace_back(pod, simulation.auditor, simulation.clients, id).start_run());
    }
    EXPECT_TRUE(harness.layout.groups_in(harness.layout.cell_of(kFollower)).empty());
    run_for(1s);
    for (const ServerId id : pod.servers()) {
      pod::ServeRequest request;
      for (const auto& [shard, tenure] : runs_[id.value]->held)
        request.taken_over.push_back({shard, tenure.token});
      daemons_[id.value].send(*runs_[id.value], std::move(request));
    }
    run_for(400ms);
  }

  // Its daemon gives up every other copy of every shard.
  void drop_all_copies(ServerId primary) {
    Servers others = pod.servers();
    std::erase(others, primary);
    daemons_[primary.value].send(*runs_[primary.value], {.out_of_sync = others});
  }
  size_t copies_kept(ServerId primary) const {
    size_t copies = 0;
    for (const auto& [shard, tenure] : runs_[primary.value]->held)
      copies += tenure.set.servers.size() - 1;
    return copies;
  }
  void listen(std::function<void(Traffic, ServerId, ServerId, ByteView)> listener) {
    pod.hooks.sending = [checks = pod.hooks.sending, listener](auto... sent) {
      checks(sent...);
      listener(sent...);
    };
  }
  // It asks to have the homes back in one set that lacks some. False if there is none left.
  bool grow_one_set(ServerId primary) {
    for (const auto& [shard, tenure] : runs_[primary.value]->held) {
      if (tenure.set.servers.size() == tenure.set.homes.size() || !grown_.insert(shard).second)
        continue;
      daemons_[primary.value].send(
          *runs_[primary.value],
          {.changes = {{shard, tenure.token, tenure.set.version, tenure.set.homes}}});
      return true;
    }
    return false;
  }
  // From now on, of the changes that these send straight to a leader.
  std::shared_ptr<size_t> count_straight_changes(const Servers& senders) {
    const auto count = std::make_shared<size_t>();
    listen([=](Traffic, ServerId from, ServerId, ByteView message) {
      if (!std::ranges::count(senders, from)) return;
      for (const pod::Query& query : items_in<pod::Query>(message)) {
        *count += size_t{std::holds_alternative<pod::OutOfSyncRequest>(query.request) ||
                         std::holds_alternative<pod::ChangeSetsRequest>(query.request)};
      }
    });
    return count;
  }
  // The caches of the slices, as the follower's changes name them.
  std::set<ServerId> last_hops_of_a_lost_try() {
    const auto last_hops = std::make_shared<std::set<ServerId>>();
    pod.hooks.loses = [=](ByteView message) {
      const auto passed = items_in<pod::Passed>(message);
      for (const pod::Passed& one : passed) last_hops->insert(one.hops.last);
      return !passed.empty();
    };
    drop_all_copies(kFollower);
    run_for(5ms);
    pod.hooks.loses = [](ByteView) { return false; };
    return *last_hops;
  }

  const pod::Pace pace_{harness.plan.tuning};
  std::deque<ServedDaemons> daemons_;
  std::vector<ServedDaemons::Run*> runs_;
  std::set<uint32_t> grown_;
};

TEST_F(ThroughCaches, ChangesOfAllDaemonsNeedNoConnectionThatFollowingDoesNot) {
  std::set<std::pair<ServerId, ServerId>> pairs;
  listen([&](Traffic traffic, ServerId from, ServerId to, ByteView) {
    if (traffic == Traffic::kMessage) pairs.insert(std::minmax(from, to));
  });
  run_for(400ms);
  const auto to_follow = pairs;
  ASSERT_GT(copies_kept(kFollower), 0);
  for (const ServerId id : pod.servers()) drop_all_copies(id);
  run_for(pace_.beat);
  for (const ServerId id : pod.servers()) EXPECT_EQ(copies_kept(id), 0) << id.value;
  // The cache of a slice is the only one that may ask the other slices' leaders itself.
  EXPECT_LE(pairs.size() - to_follow.size(), harness.layout.groups());
}

TEST_F(ThroughCaches, AFollowerWhoseChangesAreLateTurnsToNoLeader) {
  pod.hooks.loses = [](ByteView message) { return !items_in<pod::Passed>(message).empty(); };
  std::set<ServerId> strangers;
  listen([&](Traffic, ServerId from, ServerId to, ByteView) {
    if (from == kFollower && harness.layout.cell_of(to) != harness.layout.cell_of(from))
      strangers.insert(to);
  });
  drop_all_copies(kFollower);
  run_for(pace_.longest_repeat());
  EXPECT_GT(copies_kept(kFollower), 0);
  EXPECT_EQ(strangers.size(), 0);
}

TEST_F(ThroughCaches, ChangesGoStraightIfTheCachesKeepLosingThem) {
  pod.hooks.loses = [](ByteView message) { return !items_in<pod::Passed>(message).empty(); };
  drop_all_copies(kFollower);
  run_for(pace_.patience * 2);
  EXPECT_EQ(copies_kept(kFollower), 0);
}

TEST_F(ThroughCaches, ANewLeaderIsTriedThroughThemThoughTheLastWasAskedStraight) {
  pod.hooks.loses = [](ByteView message) { return !items_in<pod::Passed>(message).empty(); };
  drop_all_copies(kFollower);
  run_for(pace_.patience * 2);
  ASSERT_EQ(copies_kept(kFollower), 0);
  pod.hooks.loses = [](ByteView) { return false; };
  for (GroupId group; group.value < harness.layout.groups(); ++group)
    pod.process(cell(harness.layout.cell_of(group).value).front()).crash();
  run_for(pace_.patience);

  const auto straight = count_straight_changes({kFollower});
  while (grow_one_set(kFollower)) continue;
  run_for(pace_.patience);
  EXPECT_GT(copies_kept(kFollower), 0);
  EXPECT_EQ(*straight, 0);
}

TEST_F(ThroughCaches, ChangesThatWaitedBehindACutStayWithThemWhenItHeals) {
  const Servers own = cell(harness.layout.cell_of(kFollower).value);
  const Servers followers(own.begin() + 1, own.end());
  const auto cut = pod.wire.cut(around(own, {}));
  for (const ServerId id : followers) drop_all_copies(id);
  run_for(pace_.hearsay(/*leads=*/false) + pace_.patience);
  const auto straight = count_straight_changes(followers);
  pod.wire.heal(cut);
  run_for(pace_.patience * 2);
  EXPECT_EQ(*straight, 0);
  for (const ServerId id : followers) EXPECT_EQ(daemons_[id.value].complaint(), "");
}

// As behind the queues of an overloaded pod, every way comes to take longer than a call waits.
TEST_F(ThroughCaches, ChangesWhoseAnswersAreSlowAreSoonSentOnlyOnce) {
  const auto has_change = [](ByteView message) {
    const auto is_change = [](const pod::Query& one) {
      return std::holds_alternative<pod::ChangeSetsRequest>(one.request);
    };
    const auto is_own = [&](const pod::Passed& one) {
      return one.from == kFollower &&
             std::ranges::any_of(items_in<pod::Query>(one.message), is_change);
    };
    return std::ranges::any_of(items_in<pod::Passed>(message), is_own) ||
           std::ranges::any_of(items_in<pod::Query>(message), is_change);
  };
  drop_all_copies(kFollower);
  run_for(pace_.patience);
  Duration delay{};
  size_t sent = 0;
  bool is_delayed = false;
  listen([&](Traffic, ServerId from, ServerId to, ByteView message) {
    is_delayed = from == kFollower && has_change(message);
    if (!is_delayed) return;
    ++sent;
    harness.scheduler.after(
        delay, [this, from, to, late = Bytes(message)] { pod.process(to).receive(from, late); });
  });
  pod.hooks.loses = [&](ByteView) { return is_delayed; };
  const auto grow_and_count = [&](Duration length) {
    sent = 0;
    EXPECT_TRUE(grow_one_set(kFollower));
    run_for(length);
    return sent;
  };
  while (delay < pace_.patience) {
    grow_and_count(delay + pace_.timeout);
    delay += pace_.patience / 5;
  }
  delay += pace_.patience / 5;
  const size_t before = copies_kept(kFollower);
  EXPECT_EQ(grow_and_count(delay + pace_.timeout), 1);
  EXPECT_EQ(copies_kept(kFollower), before + 2);
}

TEST_F(ThroughCaches, GrowthsShareTheMessagesOfABusyCache) {
  for (const ServerId id : pod.servers()) drop_all_copies(id);
  run_for(pace_.patience);
  std::map<std::pair<ServerId, ServerId>, size_t> messages;
  size_t passed_on = 0;
  listen([&](Traffic, ServerId from, ServerId to, ByteView message) {
    const auto passed = items_in<pod::Passed>(message);
    const auto is_own = [&](const pod::Passed& one) { return one.from == from; };
    if (passed.empty() || std::ranges::any_of(passed, is_own)) return;
    passed_on += passed.size();
    // The others would have left anyway.
    if (items_in<pod::Delivery>(message).empty() && items_in<pod::Subscription>(message).empty() &&
        items_in<pod::Query>(message).empty()) {
      ++messages[{from, to}];
    }
  });
  const Instant began = harness.now();
  for (bool any = true; any;) {
    any = false;
    for (const ServerId id : pod.servers()) {
      any |= grow_one_set(id);
      run_for(100us);
    }
  }
  run_for(pace_.first_repeat() + pace_.between_growths);
  for (const ServerId id : pod.servers())
    EXPECT_EQ(copies_kept(id), 2 * runs_[id.value]->held.size()) << id.value;
  const auto most = std::ranges::max(messages | std::views::values);
  fmt::print("{} passed on, in at most {} messages between two\n", passed_on, most);
  EXPECT_LE(most, (harness.now() - began) / pace_.between_passes + 1);
}

TEST_F(ThroughCaches, OneThatHasOutlivedAVerdictDoesNotTakeItsSliceBack) {
  std::set<ServerId> caches;
  listen([&](Traffic, ServerId, ServerId to, ByteView message) {
    for (const pod::Subscription& one : items_in<pod::Subscription>(message)) {
      if (one.line.slice) caches.insert(to);
    }
  });
  run_for(400ms);
  const size_t slices = caches.size();
  const ServerId sick = *caches.rbegin();
  pod.process(sick).pause();
  run_for(pace_.timeout * 2);
  pod.process(sick).resume();
  run_for(pace_.patience);
  caches.clear();
  run_for(pace_.patience);
  EXPECT_FALSE(caches.contains(sick));
  EXPECT_EQ(caches.size(), slices);
}

TEST_F(ThroughCaches, ChangesGoAgainAsSoonAsACacheIsKnownToBeDead) {
  const std::set<ServerId> last_hops = last_hops_of_a_lost_try();
  ASSERT_FALSE(last_hops.empty());
  for (const ServerId id : last_hops) pod.process(id).crash();
  run_for(pace_.first_repeat() - pace_.beat);
  size_t left = 0;
  for (const auto& [shard, tenure] : runs_[kFollower.value]->held)
    left += size_t{tenure.token + 2 < harness.epoch() && tenure.set.servers.size() > 1};
  EXPECT_EQ(left, 0);
}

// A leader's pages are for all servers if they go to the cache of a slice.
TEST_F(ThroughCaches, ACellThatReachesNoCacheFetchesOnlyItsOwnShares) {
  const std::set<ServerId> last_hops = last_hops_of_a_lost_try();
  Servers caches;
  for (const ServerId id : last_hops) caches.insert(caches.end(), {id, ServerId(id.value - 1)});
  const Servers own = cell(harness.layout.cell_of(kFollower).value);
  pod.wire.cut(around(own, {.memory = false, .only_from = caches}));
  size_t narrow = 0;
  size_t wide = 0;
  listen([&](Traffic, ServerId from, ServerId, ByteView message) {
    for (const pod::Query& query : items_in<pod::Query>(message)) {
      const auto* watch = std::get_if<pod::WatchRequest>(&query.request);
      if (watch && from == own.front()) ++(watch->channel.primaries.empty() ? wide : narrow);
    }
  });
  run_for(pace_.patience * 4);
  EXPECT_GT(narrow, 0);
  EXPECT_EQ(wide, 0);
}

// No view takes a server out of a set of three.
class WithoutExcusals : public ThroughCaches {
 protected:
  WithoutExcusals() : ThroughCaches(/*min_copies=*/3) {}
};

TEST_F(WithoutExcusals, ADaemonsDropOfTheDeadWaitsForNoView) {
  ServedDaemons::Run& run = *runs_[kFollower.value];
  const auto& [shard, tenure] = *run.held.begin();
  const ServerId victim = tenure.set.servers[tenure.set.servers[0] == kFollower ? 1 : 0];
  pod.process(victim).crash();
  while (!run.dead.contains(victim) && harness.epoch() < Epoch(30)) run_for(1ms);
  daemons_[kFollower.value].send(run, {.out_of_sync = {victim}});
  run_for(pace_.beat);
  EXPECT_EQ(std::ranges::count(run.held.at(shard).set.servers, victim), 0);
}

// Two cells, and pages of many kilobytes.
class LargePages : public CellsOfEight {
 protected:
  static Plan large() {
    Plan plan = calm_plan(1, 16, 5, 40'000);
    plan.shape.groups = 1;
    plan.load = {};
    return plan;
  }
  explicit LargePages(const Plan& plan = large()) : CellsOfEight(plan) {}

  static bool is_large_page(ByteView message) {
    return std::ranges::any_of(items_in<pod::Response>(message), [](const pod::Response& one) {
      const auto* news = std::get_if<pod::WatchReply>(&one.reply);
      return news && news->page.size() > 20'000;
    });
  }
};

TEST_F(LargePages, OneThatIsAskedForManyTimesAtOnceIsSentOnce) {
  size_t pages = 0;
  pod.hooks.sending = [&](Traffic, ServerId, ServerId, ByteView sent) {
    pages += size_t{is_large_page(sent)};
  };
  const pod::WatchRequest request{{pod::Channel::Kind::kValues},
                                  pod::Topic::whole(harness.epoch() - 1)};
  const auto ask = [&] {
    const Bytes query = encode(pod::Item(pod::Query{pod::QueryId(7), GroupId(0), request}));
    for (const ServerId id : pod.servers())
      pod.process(id).call([=](pod::Node& node) { node.on_message(ServerId(5), query); });
    run_for(5ms);
  };
  for (int time = 0; time < 4; ++time) ask();
  EXPECT_EQ(pages, 1);
  // The first may have been lost.
  run_for(harness.plan.tuning.timeout);
  ask();
  EXPECT_EQ(pages, 2);
}

class LargePagesOfALargePod : public LargePages {
 protected:
  static Plan with_caches() {
    Plan plan = large();
    plan.tuning.most_cells_without_fanout_cache = 0;
    return plan;
  }
  LargePagesOfALargePod() : LargePages(with_caches()) {}
};

TEST_F(LargePagesOfALargePod, TryTheConnectionFirstAndGoByMailWhileThatFails) {
  const Servers home = cell(harness.layout.cell_of(GroupId(0)).value);
  const ServerId asker = cell(1 - harness.layout.cell_of(GroupId(0)).value).back();
  std::string ways;
  pod.hooks.sending = [&](Traffic, ServerId, ServerId to, ByteView sent) {
    if (to == asker && is_large_page(sent)) ways += "connection ";
    for (const pod::Forwarded& one : items_in<pod::Forwarded>(sent))
      ways += is_large_page(one.message) ? "mail " : "";
  };
  const auto ask_by_mail = [&](uint64_t id) {
    const pod::WatchRequest request{{pod::Channel::Kind::kValues},
                                    pod::Topic::whole(harness.epoch() - 1)};
    const Bytes query = encode(pod::Item(pod::Query{pod::QueryId(id), GroupId(0), request}));
    const Bytes letter = encode(pod::Item(pod::Forwarded{asker, home.back(), home.front(), query}));
    pod.process(home.back()).call([=](pod::Node& node) { node.on_message(asker, letter); });
    run_for(harness.plan.tuning.timeout * 2);
    return std::exchange(ways, {});
  };
  EXPECT_EQ(ask_by_mail(7), "connection ");
  EXPECT_EQ(ask_by_mail(7), "mail ");
  EXPECT_EQ(ask_by_mail(8), "mail ");
  run_for(harness.plan.tuning.patience);
  EXPECT_EQ(ask_by_mail(9), "connection ");
}

}  // namespace
}  // namespace tenure::sim
