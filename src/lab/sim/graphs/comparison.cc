#include "lab/sim/graphs/comparison.h"

#include <atomic>
#include <future>

#include "base/cores.h"

namespace tenure::sim::graphs {
namespace {

constexpr uint32_t kUsualServers = 48;
constexpr uint32_t kLeastServers = 24;
constexpr uint64_t kMostSeeds = 100'000;
constexpr size_t kGraphs = 3;

pod::Layout layout_of(uint32_t servers) {
  const uint32_t racks = std::max(std::min(servers / 8, 6U), servers / 40);
  pod::Shape shape{.pod = PodId(1), .shards = servers};
  for (uint32_t id = 0; id < servers; ++id) shape.racks.emplace_back(id % racks);
  return pod::Layout::make(shape).value();
}

std::array<Graph, kGraphs> graphs_of(const pod::Layout& layout, uint64_t seed) {
  Dice dice(~seed);
  return {cells(layout), ring(layout), expander(layout, dice)};
}

}  // namespace

Result<std::vector<Series>> compare(const SweepOptions& options, Costs costs) {
  const uint32_t servers = options.servers.value_or(kUsualServers);
  if (servers < kLeastServers || options.last_seed - options.first_seed >= kMostSeeds) {
    return fail("graphs are compared on at least {} servers, and at most {} seeds", kLeastServers,
                kMostSeeds);
  }
  const uint64_t seeds = options.last_seed - options.first_seed + 1;
  const pod::Layout layout = layout_of(servers);
  const std::vector<Deaths> kinds = kinds_of_deaths(layout);
  std::vector<Series> all;
  for (const Deaths& kind : kinds) {
    for (const Graph& graph : graphs_of(layout, 0)) {
      all.push_back({kind.name, graph.name, std::vector<Outcome>(seeds)});
    }
  }

  std::atomic<uint64_t> next = 0;
  const auto work = [&]() -> Result<> {
    for (uint64_t run = next++; run < seeds; run = next++) {
      const uint64_t seed = options.first_seed + run;
      const auto graphs = graphs_of(layout, seed);
      for (size_t i = 0; i < all.size(); ++i) {
        const Graph& graph = graphs[i % kGraphs];
        Dice dice(seed);
        const auto outcome = run_trial(layout, graph, kinds[i / kGraphs].draw(graph, dice), costs);
        if (!outcome) {
          return fail("seed {}, {}, {}: {}", seed, graph.name, all[i].deaths, outcome.error());
        }
        all[i].outcomes[run] = *outcome;
      }
    }
    return {};
  };
  std::vector<std::future<Result<>>> workers(options.threads > 0 ? options.threads
                                                                 : available_cores());
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  Result<> done;
  for (auto& worker : workers) done = done.and_then([&] { return worker.get(); });
  workers.clear();
  return done.map([&] { return std::move(all); });
}

}  // namespace tenure::sim::graphs
