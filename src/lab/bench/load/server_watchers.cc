#include "lab/bench/load/server_watchers.h"

#include "base/clock.h"
#include "lab/bench/measure/distribution.h"

namespace tenure::bench {

ServerWatchers::ServerWatchers(const Geometry& geometry)
    : geometry_(geometry), servers_(geometry.servers()) {}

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
}

void ServerWatchers::on_settled(ServerId id, std::span<const pod::Settled> epochs) {
  const Instant now = clock_now();
  Server& server = servers_[id.value];
  const std::lock_guard lock(server.mutex);
  OwnStream& stream = server.streams.back();
  for (const pod::Settled& settled : epochs) {
    stream.take(settled, server.violations);
    server.newest = std::max(server.newest, settled.epoch);
  }
  const Epoch reached = stream.reached();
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

void ServerWatchers::on_failover(ServerId id, const Failover& failover) {
  Server& server = servers_[id.value];
  const std::lock_guard lock(server.mutex);
  server.streams.back().take(failover, server.violations);
}

bool ServerWatchers::have(Epoch epoch) {
  return std::ranges::all_of(servers_, [&](Server& server) {
    const std::lock_guard lock(server.mutex);
    return server.live_since == kNever || server.reached >= epoch;
  });
}

Epoch ServerWatchers::stop() {
  watching_.reset();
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
