#include "pod/layout.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/random.h"

namespace tenure::pod {
namespace {

// Seven neighbours leave each memory one place for a rescuer.
constexpr uint32_t kCellSize = 8;
constexpr uint32_t kMaxServers = 4096;
constexpr uint32_t kMaxGroupsPerServer = 4;
// A group's checkpoint must fit in one write.
constexpr uint32_t kMaxShardsPerGroup = 1 << 20;

Result<> validate(const Shape& shape) {
  const size_t servers = shape.racks.size();
  const size_t racks = std::set(shape.racks.begin(), shape.racks.end()).size();
  if (servers < 3 || servers > kMaxServers) {
    return fail("a pod has 3 to {} servers, not {}", kMaxServers, servers);
  }
  if (shape.replicas != 3 && shape.replicas != 5 && shape.replicas != 7) {
    return fail("replicas must be 3, 5 or 7, not {}", shape.replicas);
  }
  if (shape.replicas > servers) {
    return fail("{0} replicas need at least {0} servers; with {1} servers use {2} replicas",
                shape.replicas, servers, servers < 5 ? 3 : 5);
  }
  if (shape.shards == 0) return fail("a pod needs at least 1 shard");
  if (const size_t most = std::min(racks, ownership::kMaxCandidates); shape.candidates > most) {
    return fail("candidates stand in different racks, so use at most {}, or 0 for any server",
                most);
  }
  if (shape.groups_per_server == 0 || shape.groups_per_server > kMaxGroupsPerServer) {
    return fail("groups_per_server must be 1 to {}", kMaxGroupsPerServer);
  }
  if (shape.epoch < 1ms || shape.epoch > 1h) return fail("an epoch lasts from 1 ms to 1 hour");
  return {};
}

}  // namespace

Result<Layout> Layout::make(Shape shape) {
  if (auto valid = validate(shape); !valid) return tl::unexpected(valid.error());
  Layout layout(std::move(shape));
  if (const uint64_t most = uint64_t{kMaxShardsPerGroup} * layout.groups();
      layout.shape_.shards > std::min<uint64_t>(most, 1 << 30)) {
    return fail("this pod holds at most {} shards; add servers or raise groups_per_server",
                std::min<uint64_t>(most, 1 << 30));
  }
  return layout;
}

Layout::Layout(Shape shape)
    : shape_(std::move(shape)),
      candidates_(shape_.racks, shape_.candidates,
                  shape_.candidate_seed != 0 ? mix(shape_.candidate_seed) : shape_.pod.value) {
  form_cells();
  place_groups();
}

void Layout::form_cells() {
  // Deal the servers out rack by rack, so that each run of them is striped across racks.
  std::vector<uint32_t> depth(servers());
  for (uint32_t i = 0; i < servers(); ++i) {
    depth[i] = std::count(shape_.racks.begin(), shape_.racks.begin() + i, shape_.racks[i]);
  }
  std::vector<uint32_t> order(servers());
  std::iota(order.begin(), order.end(), 0);
  std::stable_sort(order.begin(), order.end(), [&](auto a, auto b) { return depth[a] < depth[b]; });

  // Cells are of even size, unless that would leave all of them too small to hold a group.
  cells_.resize((servers() + kCellSize - 1) / kCellSize);
  const bool even = servers() / cells() >= shape_.replicas;
  cell_of_server_.resize(servers());
  for (uint32_t i = 0; i < servers(); ++i) {
    const CellId cell(even ? i * cells() / servers() : i / kCellSize);
    cell_of_server_[order[i]] = cell;
    cells_[cell.value].servers.emplace_back(order[i]);
  }
}

void Layout::place_groups() {
  for (uint32_t round = 0; round < shape_.groups_per_server; ++round) {
    for (const CellId cell : cell_of_server_) {
      if (servers_in(cell).size() < shape_.replicas || groups() == shape_.shards) continue;
      cells_[cell.value].groups.emplace_back(groups());
      cell_of_group_.push_back(cell);
    }
  }
}

std::vector<ServerId> Layout::first_memories(GroupId group) const {
  const CellId cell = cell_of(group);
  const auto siblings = groups_in(cell);
  const auto turn = std::find(siblings.begin(), siblings.end(), group) - siblings.begin();
  std::vector<ServerId> rest(servers_in(cell).begin(), servers_in(cell).end());
  std::rotate(rest.begin(), rest.begin() + turn % std::ssize(rest), rest.end());

  std::vector<ServerId> chosen;
  const auto in_same_rack = [&](ServerId server) {
    return std::count_if(chosen.begin(), chosen.end(),
                         [&](ServerId other) { return rack_of(other) == rack_of(server); });
  };
  while (chosen.size() < shape_.replicas) {
    const auto best = std::min_element(rest.begin(), rest.end(), [&](ServerId a, ServerId b) {
      return in_same_rack(a) < in_same_rack(b);
    });
    chosen.push_back(*best);
    rest.erase(best);
  }
  return chosen;
}

Epoch Layout::epoch_at(WallTime time) const {
  return Epoch(time < shape_.genesis ? 0 : (time - shape_.genesis) / shape_.epoch);
}

WallTime Layout::tick_of(Epoch epoch) const {
  const uint64_t last = 24h * 365 * 100 / shape_.epoch;
  return shape_.genesis + shape_.epoch * static_cast<int64_t>(std::min(epoch.value, last));
}

}  // namespace tenure::pod
