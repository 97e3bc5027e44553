#include "lab/bench/load/clients.h"

#include <algorithm>

#include "lab/bench/shuffle.h"

namespace tenure::bench {
namespace {

// A client uses one server, and no real pod would have all of a large load pass through a few.
constexpr double kEntriesPerSecondPerCaller = 400'000;
constexpr uint32_t kShardsPerWatcher = 1 << 16;
constexpr uint32_t kLeastCallers = 3;
constexpr uint32_t kMaxCallers = 24;
constexpr uint32_t kMaxWatchers = 8;

uint32_t count_callers(const scenario::Scenario& scenario, Duration epoch, uint32_t chosen) {
  uint32_t count = chosen > 0 ? chosen : kLeastCallers;
  for (const auto& [from, load] : scenario.phases) {
    const double entries_per_second =
        load.moves_per_epoch / in_seconds(epoch) * load.contenders + load.reads_per_second;
    const double needed =
        std::min<double>(entries_per_second / kEntriesPerSecondPerCaller, kMaxCallers);
    count = std::max({count, load.contenders, chosen > 0 ? 0 : static_cast<uint32_t>(needed)});
  }
  return count;
}

// Each begins at another server, as long as there are others.
Result<Clients> connect(System& system, uint32_t count, uint64_t seed) {
  const std::vector<uint32_t> servers = shuffled(system.geometry().servers(), seed);
  Clients clients;
  for (uint32_t i = 0; i < count; ++i) {
    auto client = system.connect(ServerId(servers[i % servers.size()]));
    if (!client) return tl::unexpected(client.error());
    clients.push_back(std::move(*client));
  }
  return clients;
}

}  // namespace

Result<Clients> connect_callers(System& system, const scenario::Scenario& scenario, uint32_t chosen,
                                uint64_t seed) {
  return connect(system, count_callers(scenario, system.geometry().epoch, chosen), seed);
}

Result<Clients> connect_watchers(System& system, uint32_t chosen, uint64_t seed) {
  const Geometry& geometry = system.geometry();
  const uint32_t suited = std::min((geometry.shards - 1) / kShardsPerWatcher + 1, kMaxWatchers);
  return connect(system, std::min(chosen > 0 ? chosen : suited, geometry.groups), seed);
}

}  // namespace tenure::bench
