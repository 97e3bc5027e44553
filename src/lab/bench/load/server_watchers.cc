#include "lab/bench/load/server_watchers.h"

#include "base/clock.h"
#include "base/priority.h"
#include "lab/bench/measure/distribution.h"

namespace tenure::bench {
namespace {

constexpr size_t kMostEntriesCheckedAtOnce = 64;
constexpr Duration kCheckEvery = 20ms;

}  // namespace

ServerWatchers::ServerWatchers(const Geometry& geometry, Recorder& recorder)
    : geometry_(geometry),
      recorder_(recorder),
      servers_(geometry.servers()),
      checker_([this](const std::stop_token& stop) {
        make_thread_background();
        for (; !stop.stop_requested(); std::this_thread::sleep_for(kCheckEvery)) run_checks();
      }) {}

void ServerWatchers::run_checks() {
  for (Server& server : servers_) {
    std::unique_lock lock(server.mutex);
    while (!server.checks.empty()) {
      const auto check = std::move(server.checks.front());
      lock.unlock();
      check();
      lock.lock();
      server.checks.pop_front();
    }
  }
}

template <typename Lists>
size_t ServerWatchers::record_gains(ServerId server, const Lists& lists) {
  Handed handed{server};
  size_t entries = 0;
  for (const pod::Settled& list : lists) {
    const size_t before = handed.shards.size();
    for (size_t i = 0; i < std::min(list.shards.size(), list.primaries.size()); ++i) {
      if (std::cmp_equal(list.primaries[i], server.value)) handed.shards.push_back(list.shards[i]);
    }
    const size_t gained = handed.shards.size() - before;
    if (gained > 0) handed.gains.push_back({list.group, list.epoch, gained});
    entries += list.shards.size();
  }
  if (!handed.gains.empty()) recorder_.record(std::move(handed));
  return entries;
}

Result<> ServerWatchers::start(System& system) {
  return system.watch_own_shards(*this).map([&](auto watching) { watching_ = watching; });
}

void ServerWatchers::set_live(const std::vector<bool>& live) {
  for (size_t id = 0; id < servers_.size(); ++id) {
    Server& server = servers_[id];
    const std::lock_guard lock(server.mutex);
    server.live_since = live[id] ? std::min(server.live_since, clock_now()) : kNever;
  }
}

void ServerWatchers::on_stream(ServerId id) {
  Server& server = servers_[id.value];
  const std::lock_guard lock(server.mutex);
  server.streams.emplace_back(geometry_, id);
  server.ready_since = kNever;
  server.reached = {};
  server.last_epochs.assign(geometry_.groups, Epoch(0));
}

void ServerWatchers::on_settled(ServerId id, std::span<const pod::Settled> epochs) {
  const Instant now = clock_now();
  const size_t entries = record_gains(id, epochs);
  Server& server = servers_[id.value];
  const std::lock_guard lock(server.mutex);
  const auto check = [&server, &stream = server.streams.back()](std::span<const pod::Settled> all) {
    for (const pod::Settled& settled : all) stream.take(settled, server.violations);
  };
  if (server.checks.empty() && entries <= kMostEntriesCheckedAtOnce) {
    check(epochs);
  } else {
    server.checks.emplace_back(std::bind_front(check, std::vector(epochs.begin(), epochs.end())));
  }
  for (const pod::Settled& settled : epochs) {
    server.newest = std::max(server.newest, settled.epoch);
    if (settled.group.value >= geometry_.groups) continue;
    Epoch& last = server.last_epochs[settled.group.value];
    if (last == Epoch(0) || settled.epoch == last + 1) last = settled.epoch;
  }
  const Epoch reached = std::ranges::min(server.last_epochs);
  if (reached != Epoch(0) && server.reached == Epoch(0)) {
    server.ready_since = now;
    server.reached = reached;
  }
  while (server.reached < reached) {
    const Instant tick = geometry_.tick_of(++server.reached);
    if (tick < std::max(server.ready_since, server.live_since)) continue;
    server.times.emplace_back(server.reached, now - tick);
  }
}

void ServerWatchers::on_failovers(ServerId id, std::vector<Failover> failovers) {
  record_gains(id, failovers);
  Server& server = servers_[id.value];
  const std::lock_guard lock(server.mutex);
  server.checks.emplace_back(
      [&server, &stream = server.streams.back(), all = std::move(failovers)] {
        for (const Failover& failover : all) stream.take(failover, server.violations);
      });
}

bool ServerWatchers::have(Epoch epoch) {
  return std::ranges::all_of(servers_, [&](Server& server) {
    const std::lock_guard lock(server.mutex);
    return server.live_since == kNever || server.reached >= epoch;
  });
}

Epoch ServerWatchers::stop() {
  watching_.reset();
  checker_ = {};
  run_checks();
  Epoch newest;
  for (const Server& server : servers_) newest = std::max(newest, server.newest);
  return newest;
}

ServerWatchFigures ServerWatchers::conclude(const Evaluators& evaluators, const Window& window,
                                            Violations& violations) {
  const auto is_behind = [&](const OwnStream& stream) {
    for (GroupId group; group.value < geometry_.groups; ++group) {
      const Epoch owed = std::min(window.last(), evaluators.history_of(group).next() - 1);
      if (stream.run_of(group).last < owed) return true;
    }
    return false;
  };
  ServerWatchFigures figures;
  std::vector<const OwnStream*> streams;
  std::map<Epoch, Duration> slowest;
  for (const Server& server : servers_) {
    violations.merge(server.violations);
    for (const OwnStream& stream : server.streams) {
      streams.push_back(&stream);
      figures.entries_checked += stream.entries();
    }
    for (const auto& [epoch, time] : server.times) {
      if (window.has(epoch)) slowest[epoch] = std::max(slowest[epoch], time);
    }
    if (server.live_since == kNever) continue;
    figures.unfinished += server.streams.empty() || is_behind(server.streams.back());
  }
  for (GroupId group; group.value < geometry_.groups; ++group) {
    figures.unfinished +=
        check_own_streams(geometry_, group, evaluators.history_of(group), streams, violations);
  }
  check_fences(geometry_, streams, violations);
  std::vector<double> times_ms;
  for (const auto& [epoch, time] : slowest) times_ms.push_back(in_ms(time));
  figures.settle_ms = distribution_of(std::move(times_ms));
  return figures;
}

}  // namespace tenure::bench
