#include "lab/sim/graphs/deaths.h"

namespace tenure::sim::graphs {
namespace {

Dead some_of(uint32_t all, uint32_t count, Dice& dice) {
  Dead dead(all);
  std::fill_n(dead.begin(), count, true);
  for (uint32_t i = 0; i < all; ++i) Dead::swap(dead[i], dead[i + dice.below(all - i)]);
  return dead;
}

Dead in_racks(const pod::Layout& layout, const Dead& racks) {
  Dead dead;
  for (const RackId rack : layout.shape().racks) dead.push_back(racks[rack.value]);
  return dead;
}

// Again and again it kills all successors of the group that has the fewest left, while its budget
// lasts. That is greedy, so a better adversary may exist.
Dead strand_most(const Graph& graph, uint32_t budget, Dice& dice) {
  std::vector<Servers> left;
  for (GroupId group; group.value < graph.servers(); ++group) {
    left.push_back(graph.successors_of(group));
  }
  left = dice.sample(std::move(left), graph.servers());
  Dead dead(graph.servers());
  while (!left.empty()) {
    const Servers& victims = *std::ranges::min_element(left, {}, &Servers::size);
    if (victims.size() > budget) break;
    budget -= victims.size();
    for (const ServerId id : victims) dead[id.value] = true;
    for (Servers& some : left) std::erase_if(some, [&](ServerId id) { return dead[id.value]; });
    std::erase(left, Servers());
  }
  return dead;
}

}  // namespace

std::vector<Deaths> kinds_of_deaths(const pod::Layout& layout) {
  const uint32_t servers = layout.servers();
  const uint32_t racks = std::ranges::max(layout.shape().racks).value + 1;
  std::vector<Deaths> kinds;
  for (const uint32_t count : {servers / 4, servers / 2 + 1, servers * 3 / 4, servers - 1}) {
    kinds.push_back({fmt::format("{} at random", count),
                     [=](const Graph&, Dice& dice) { return some_of(servers, count, dice); }});
  }
  const uint32_t most = racks / 2 + 1;
  kinds.push_back({fmt::format("{} racks at random", most), [=, &layout](const Graph&, Dice& dice) {
                     return in_racks(layout, some_of(racks, most, dice));
                   }});
  kinds.push_back({fmt::format("{} adjacent racks", most), [=, &layout](const Graph&, Dice& dice) {
                     Dead dead(racks);
                     const uint32_t first = dice.below(racks);
                     for (uint32_t i = 0; i < most; ++i) dead[(first + i) % racks] = true;
                     return in_racks(layout, dead);
                   }});
  for (const uint32_t budget : {memory::kPlaces, servers / 2 + 1}) {
    kinds.push_back(
        {fmt::format("Up to {}, by an adversary", budget),
         [=](const Graph& graph, Dice& dice) { return strand_most(graph, budget, dice); }});
  }
  return kinds;
}

}  // namespace tenure::sim::graphs
