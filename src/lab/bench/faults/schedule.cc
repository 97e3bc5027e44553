#include "lab/bench/faults/schedule.h"

#include <algorithm>

#include "lab/bench/shuffle.h"

namespace tenure::bench {

std::vector<Occurrence> schedule(const scenario::Scenario& scenario) {
  std::vector<Occurrence> all;
  Random seeds(scenario.seed);
  for (const scenario::Fault& fault : scenario.faults) {
    Random repeats(seeds.next());
    for (Duration at = fault.at; at < scenario.length; at += fault.every) {
      if (at > fault.at && fault.until != Duration::zero() && at > fault.until) break;
      all.push_back({&fault, at, repeats.next()});
      if (fault.every == Duration::zero()) break;
    }
  }
  std::ranges::stable_sort(all, {}, &Occurrence::at);
  return all;
}

std::vector<ServerId> pick_servers(const scenario::Pick& pick, const Geometry& geometry,
                                   Placement& placement, const std::vector<bool>& up,
                                   uint64_t seed) {
  const std::vector<uint32_t>& numbers = pick.numbers;
  const auto group = [&] { return GroupId(numbers[0] % geometry.groups); };
  const auto has = [](const auto& list, auto item) { return std::ranges::count(list, item) > 0; };

  // In random order, and those that are up first.
  std::vector<ServerId> servers;
  for (const uint32_t id : shuffled(geometry.servers(), seed)) servers.emplace_back(id);
  std::ranges::stable_partition(servers, [&](ServerId server) { return up[server.value]; });
  const auto keep_if = [&](auto wanted) { std::erase_if(servers, std::not_fn(wanted)); };
  const auto keep_first = [&](size_t count) { servers.resize(std::min(count, servers.size())); };
  keep_if([&](ServerId server) { return !has(geometry.removed, server); });

  using enum scenario::Pick::Kind;
  switch (pick.kind) {
    case kIds:
      keep_if([&](ServerId server) { return has(numbers, server.value); });
      break;
    case kRacks:
      keep_if([&](ServerId server) { return has(numbers, geometry.racks[server.value].value); });
      break;
    case kZones:
      keep_if([&](ServerId server) { return has(numbers, geometry.labels.of(server).zone.value); });
      break;
    case kRandom:
      keep_if([&](ServerId server) { return up[server.value]; });
      keep_first(numbers[0]);
      break;
    case kAll:
      break;
    case kAllBut:
      servers.erase(servers.begin(),
                    servers.begin() + std::min<ptrdiff_t>(numbers[0], std::ssize(servers)));
      break;
    case kLeader:
      keep_if([leader = placement.leader(group())](ServerId server) { return server == leader; });
      break;
    case kMemories:
      keep_if([&, held = placement.memories(group())](ServerId id) { return has(held, id); });
      keep_first(numbers[1]);
      break;
    case kNeighbors:
      servers = placement.neighbors(group());
      break;
  }
  std::ranges::sort(servers);
  return servers;
}

}  // namespace tenure::bench
