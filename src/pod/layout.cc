#include "pod/layout.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "base/check.h"
#include "base/random.h"
#include "ownership/table.h"
#include "pod/cells.h"

namespace tenure::pod {
namespace {

// Any group may come to a memory's cell. The map's log and its notice take two more.
static_assert(kMaxServers * kMaxGroupsPerServer + 2 <= memory::kMaxSpaces);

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
  if (shape.groups_per_cell > kCellSize) {
    return fail("groups_per_cell must be 1 to {}; for more, set groups_per_server", kCellSize);
  }
  if (shape.groups > servers) {
    return fail("groups must be 1 to {}, one for each server; for more, set groups_per_server",
                servers);
  }
  if (shape.groups == 0 && shape.groups_per_cell == 0 &&
      (shape.groups_per_server == 0 || shape.groups_per_server > kMaxGroupsPerServer)) {
    return fail("groups_per_server must be 1 to {}", kMaxGroupsPerServer);
  }
  if (shape.epoch < 1ms || shape.epoch > 1h) return fail("an epoch lasts from 1 ms to 1 hour");
  std::vector<CellId> cells = shape.cells;
  std::ranges::sort(cells);
  if (!cells.empty() && cells != cells_in_order(servers, shape.replicas)) {
    return fail("the list of cells does not fit the servers");
  }
  return {};
}

// The first servers rack by rack, so that each run of them is striped across racks. Then the rest.
std::vector<uint32_t> dealing_order(std::span<const RackId> racks, uint32_t first_servers) {
  std::vector<uint32_t> depth(racks.size(), UINT32_MAX);
  std::map<RackId, uint32_t> dealt;
  for (uint32_t i = 0; i < first_servers; ++i) depth[i] = dealt[racks[i]]++;
  std::vector<uint32_t> order(racks.size());
  std::iota(order.begin(), order.end(), 0);
  std::stable_sort(order.begin(), order.end(), [&](auto a, auto b) { return depth[a] < depth[b]; });
  return order;
}

std::vector<ServerId> memories_at(consensus::Sites sites) {
  std::vector<ServerId> memories;
  for (const consensus::Site& site : sites) memories.push_back(site.memory);
  return memories;
}

uint64_t candidate_seed_of(const Shape& shape) {
  if (shape.candidate_seed != 0) return mix(shape.candidate_seed);
  return shape.first_pod().value;
}

uint64_t most_shards(uint32_t groups) {
  return std::min<uint64_t>(uint64_t{ownership::kMaxShardsPerGroup} * groups, 1 << 30);
}

// It may have come from a peer.
bool is_sound(const PodMap& map) {
  const size_t servers = map.servers.size();
  const auto is_member = [&](ServerId id) {
    return id.value < servers && map.standing_of(id) != Standing::kRemoved;
  };
  return servers > 0 && servers <= kMaxServers && map.old_lists.is_sound(map.shards, servers) &&
         map.labels.listed.size() <= servers &&
         std::ranges::all_of(map.labels.listed, &Label::is_sound) &&
         std::ranges::all_of(map.map_replicas, is_member) &&
         std::ranges::all_of(map.leaving_with_copies, is_member) &&
         std::ranges::all_of(map.swaps, is_member, &PodMap::Swap::server) &&
         std::ranges::all_of(map.servers,
                             [&](const PodMap::Server& server) {
                               return server.cell.value < servers &&
                                      server.standing <= Standing::kRemoved;
                             }) &&
         std::ranges::all_of(map.groups, [cells = map.cells()](const PodMap::Group& group) {
           return std::max(group.home, group.goal).value < cells;
         });
}

}  // namespace

Result<Layout> Layout::make(Shape shape) {
  if (auto valid = validate(shape); !valid) return tl::unexpected(valid.error());
  Layout layout(std::move(shape));
  if (const uint64_t most = most_shards(layout.groups()); layout.shape_.shards > most) {
    return fail("this pod holds at most {} shards; add servers or groups", most);
  }
  return layout;
}

Result<Layout> Layout::make_new(Shape shape) {
  shape.cells.clear();
  if (shape.candidates > 0 && !shape.labels.listed.empty())
    shape.draw_rule = ownership::Candidates::kNewestRule;
  Result<Layout> striped = make(shape);
  if (!striped) return striped;
  std::vector<consensus::Site> sites;
  std::vector<ZoneId> zones;
  for (ServerId id; id.value < striped->servers(); ++id) {
    zones.push_back(sites.emplace_back(striped->map().site_for_map(id)).zone);
  }
  const std::string lacking = servers_to_add(zones, shape.replicas);
  if (!lacking.empty() && std::set(zones.begin(), zones.end()).size() >= 3) {
    return fail(
        "one zone would hold {} of some group's {} memories, and its loss would stop that group. "
        "Add {}",
        shape.replicas / 2 + 1, shape.replicas, lacking);
  }
  spread_over_cells(sites, 0, shape.replicas);
  for (const consensus::Site& site : sites) shape.cells.push_back(site.cell);
  if (shape.cells == striped->cell_of_server_) return striped;
  return make(std::move(shape));
}

Result<Layout> Layout::with(PodMap map) const {
  if (map.shards > most_shards(groups())) {
    return fail("this pod's {} groups hold at most {} shards", groups(), most_shards(groups()));
  }
  if (!map.may_belong_to(shape_.pod) || map.groups.size() != groups() ||
      map.shards < first_shards_ || map.servers.size() < first_servers_ || !is_sound(map)) {
    return fail("that is no map of this pod");
  }
  std::set<CellId> cells;
  for (const PodMap::Server& server : map.servers) cells.insert(server.cell);
  if (cells.size() != map.cells()) return fail("that map has a cell that never had a server");
  Layout layout = *this;
  layout.follow(std::move(map));
  for (const Cell& cell : layout.cells_) {
    if (cell.servers.size() > kCellSize ||
        (!cell.groups.empty() && cell.servers.size() < shape_.replicas)) {
      return fail("a cell with groups has {} to {} servers", shape_.replicas, kCellSize);
    }
  }
  return layout;
}

void Layout::follow(PodMap map) {
  map_ = std::make_shared<const PodMap>(std::move(map));
  in_flux_ = map_->is_in_flux();
  shape_.shards = map_->shards;
  shape_.labels = map_->labels;
  std::set<ZoneId> zones;
  for (ServerId id; id.value < map_->servers.size(); ++id) {
    if (map_->stays(id)) zones.insert(zone_of(id));
  }
  zones_ = zones.size();

  // Those that were in a cell at first keep their succession order.
  cells_.assign(map_->cells(), {});
  shape_.racks.clear();
  cell_of_server_.clear();
  for (const PodMap::Server& server : map_->servers) {
    shape_.racks.push_back(server.rack);
    cell_of_server_.push_back(server.cell);
  }
  for (const uint32_t id : dealing_order(shape_.racks, first_servers_)) {
    if (map_->servers[id].standing == Standing::kRemoved) continue;
    cells_[cell_of_server_[id].value].servers.emplace_back(id);
  }
  for (GroupId id; id.value < groups(); ++id) {
    cell_of_group_[id.value] = map_->groups[id.value].home;
    cells_[cell_of(id).value].groups.push_back(id);
  }
  plan_memories();
}

Layout::Layout(Shape shape)
    : shape_(std::move(shape)),
      first_servers_(servers()),
      first_shards_(shape_.shards),
      candidates_(shape_.racks, shape_.candidates, candidate_seed_of(shape_), shape_.labels,
                  shape_.draw_rule) {
  form_cells();
  place_groups();

  PodMap map{.shards = shape_.shards, .format = shape_.format, .labels = shape_.labels};
  for (ServerId id; id.value < servers(); ++id) map.servers.push_back({rack_of(id), cell_of(id)});
  for (const CellId cell : cell_of_group_) map.groups.push_back({cell, cell});
  map.choose_map_replicas();
  map_ = std::make_shared<const PodMap>(std::move(map));
  plan_first_memories();
}

void Layout::form_cells() {
  const std::vector<uint32_t> order = dealing_order(shape_.racks, servers());
  const std::vector<CellId> in_order = cells_in_order(servers(), shape_.replicas);
  cells_.resize(cells_for(servers()));
  cell_of_server_.resize(servers());
  for (uint32_t i = 0; i < servers(); ++i) {
    const CellId cell = shape_.cells.empty() ? in_order[i] : shape_.cells[order[i]];
    cell_of_server_[order[i]] = cell;
    cells_[cell.value].servers.emplace_back(order[i]);
  }
}

void Layout::place_groups() {
  const auto add_to = [&](CellId cell) {
    if (servers_in(cell).size() < shape_.replicas || groups() == shape_.shards) return;
    cells_[cell.value].groups.emplace_back(groups());
    cell_of_group_.push_back(cell);
  };
  if (shape_.groups != 0) {
    // Even gaps on the ring give each slice's fan-out cache the same share of the groups, and each
    // rescuer as few as can be.
    std::vector<CellId> able;
    for (CellId cell; cell.value < cells(); ++cell) {
      if (servers_in(cell).size() >= shape_.replicas) able.push_back(cell);
    }
    const size_t count = std::min(shape_.groups, shape_.shards);
    for (size_t turn = 0; turn < count; ++turn) add_to(able[turn * able.size() / count]);
    return;
  }
  for (uint32_t round = 0; round < shape_.groups_per_cell; ++round) {
    for (CellId cell; cell.value < cells(); ++cell) add_to(cell);
  }
  if (shape_.groups_per_cell != 0) return;
  for (uint32_t round = 0; round < shape_.groups_per_server; ++round) {
    for (const CellId cell : cell_of_server_) add_to(cell);
  }
}

bool Layout::is_turning_back(GroupId group) const {
  const auto [home, goal] = map_->groups[group.value];
  const auto stays = [&](ServerId id) { return map_->stays(id); };
  return home != goal && std::ranges::count_if(servers_in(goal), stays) < shape_.replicas;
}

std::vector<ServerId> Layout::first_memories(GroupId group) const {
  if (group == kMapGroup)
    return {map_->map_replicas.begin(), map_->map_replicas.begin() + shape_.replicas};
  const auto [home, goal] = map_->groups[group.value];
  if (home == goal && planned_memories(group).size() == shape_.replicas) {
    return (*plan_)[group.value];
  }
  // A backup may have been taken in the middle of a change.
  std::vector<consensus::Site> members;
  fill_up(members, sites_in(home, Standing::kLeaving), shape_.replicas);
  TENURE_CHECK(members.size() == shape_.replicas);
  return memories_at(members);
}

std::vector<consensus::Site> Layout::sites_in(CellId cell, Standing at_most) const {
  std::vector<consensus::Site> sites;
  for (const ServerId id : servers_in(cell)) {
    if (map_->standing_of(id) <= at_most) sites.push_back(map_->site_of(id));
  }
  return sites;
}

void Layout::plan_first_memories() {
  Plan plan(groups());
  for (CellId cell; cell.value < cells(); ++cell) {
    const auto siblings = groups_in(cell);
    for (ptrdiff_t turn = 0; turn < std::ssize(siblings); ++turn) {
      std::vector<consensus::Site> pool = sites_in(cell, Standing::kServing);
      // A few groups begin far apart.
      const bool are_few = shape_.groups != 0 || shape_.groups_per_cell != 0;
      const ptrdiff_t first = are_few ? turn * std::ssize(pool) / std::ssize(siblings) : turn;
      std::ranges::rotate(pool, pool.begin() + first % std::ssize(pool));
      std::vector<consensus::Site> members;
      fill_up(members, pool, shape_.replicas);
      plan[siblings[turn].value] = memories_at(members);
    }
  }
  first_plan_ = std::make_shared<const Plan>(std::move(plan));
  plan_memories();
  first_plan_ = plan_;
}

void Layout::plan_memories() {
  std::vector<std::vector<GroupId>> meant_for(cells());
  for (GroupId id; id.value < groups(); ++id) {
    meant_for[map_->groups[id.value].goal.value].push_back(id);
  }
  Plan plan(groups());
  for (CellId cell; cell.value < cells(); ++cell) {
    const std::vector<GroupId>& ids = meant_for[cell.value];
    const std::vector<consensus::Site> pool = sites_in(cell, Standing::kDrained);
    std::vector<std::vector<consensus::Site>> members(ids.size());
    for (size_t turn = 0; turn < ids.size(); ++turn) {
      for (const ServerId first : (*first_plan_)[ids[turn].value]) {
        const auto site = std::ranges::find(pool, first, &consensus::Site::memory);
        if (site != pool.end()) members[turn].push_back(*site);
      }
    }
    even_out_history(members, pool, shape_.replicas);
    for (size_t turn = 0; turn < ids.size(); ++turn) {
      plan[ids[turn].value] = memories_at(members[turn]);
    }
  }
  plan_ = std::make_shared<const Plan>(std::move(plan));
}

Epoch Layout::epoch_at(WallTime time) const {
  return Epoch(time < shape_.genesis ? 0 : (time - shape_.genesis) / shape_.epoch);
}

WallTime Layout::tick_of(Epoch epoch) const {
  const uint64_t last = 24h * 365 * 100 / shape_.epoch;
  return shape_.genesis + shape_.epoch * static_cast<int64_t>(std::min(epoch.value, last));
}

}  // namespace tenure::pod
