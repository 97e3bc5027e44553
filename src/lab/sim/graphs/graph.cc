#include "lab/sim/graphs/graph.h"

#include <map>
#include <numeric>

#include "consensus/quorum.h"

namespace tenure::sim::graphs {
namespace {

constexpr uint32_t kCycles = memory::kMaxRemoteAccessors / 2;

Servers all_of(const pod::Layout& layout) {
  Servers servers(layout.servers());
  std::iota(servers.begin(), servers.end(), ServerId());
  return servers;
}

Graph unconnected(std::string_view name, const pod::Layout& layout) {
  Graph graph{name};
  for (const ServerId id : all_of(layout)) graph.neighbours.push_back({id});
  return graph;
}

void join(Graph& graph, ServerId a, ServerId b) {
  graph.neighbours[a.value].push_back(b);
  graph.neighbours[b.value].push_back(a);
}

// Each group gets the nearest memories that are spread over racks as evenly as can be.
Graph with_groups(Graph graph, const pod::Layout& layout) {
  for (Servers rest : graph.neighbours) {
    Servers& chosen = graph.members.emplace_back();
    while (chosen.size() < layout.shape().replicas) {
      const auto best = std::ranges::min_element(rest, {}, [&](ServerId id) {
        return std::ranges::count(chosen, layout.rack_of(id),
                                  [&](ServerId other) { return layout.rack_of(other); });
      });
      chosen.push_back(*best);
      rest.erase(best);
    }
  }
  return graph;
}

}  // namespace

Servers Graph::successors_of(GroupId group) const {
  const Servers& memories = members[group.value];
  std::map<ServerId, size_t> reach;
  Servers successors;
  for (const ServerId memory : memories) {
    for (const ServerId process : neighbours[memory.value]) {
      if (++reach[process] == consensus::majority_of(memories.size()))
        successors.push_back(process);
    }
  }
  return successors;
}

Graph cells(const pod::Layout& layout) {
  Graph graph{"Cells"};
  for (const ServerId id : all_of(layout)) {
    const auto cell = layout.servers_in(layout.cell_of(id));
    Servers& neighbours = graph.neighbours.emplace_back(cell.begin(), cell.end());
    std::ranges::rotate(neighbours, std::ranges::find(neighbours, id));
  }
  return with_groups(std::move(graph), layout);
}

Graph ring(const pod::Layout& layout) {
  Graph graph = unconnected("Ring", layout);
  for (uint32_t step = 1; step <= kCycles; ++step) {
    for (const ServerId id : all_of(layout)) {
      join(graph, id, ServerId((id.value + step) % layout.servers()));
    }
  }
  return with_groups(std::move(graph), layout);
}

Graph expander(const pod::Layout& layout, Dice& dice) {
  Graph graph = unconnected("Expander", layout);
  for (uint32_t cycles = 0; cycles < kCycles;) {
    Servers cycle = dice.sample(all_of(layout), layout.servers());
    cycle.push_back(cycle.front());
    const auto is_edge = [&](ServerId a, ServerId b) {
      return std::ranges::count(graph.neighbours[a.value], b) > 0;
    };
    if (std::ranges::adjacent_find(cycle, is_edge) != cycle.end()) continue;
    for (size_t i = 1; i < cycle.size(); ++i) join(graph, cycle[i - 1], cycle[i]);
    ++cycles;
  }
  return with_groups(std::move(graph), layout);
}

}  // namespace tenure::sim::graphs
