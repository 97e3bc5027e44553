#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "ownership/group_draw.h"
#include "pod/pod_map.h"
#include "pod/settings.h"

namespace tenure::pod {

// Where everything lies: servers in cells, groups in cells, shards in groups, epochs in time.
class Layout {
 public:
  // Fails with a message that says which shapes would work.
  static Result<Layout> make(Shape shape);
  // For a pod that is about to be formatted. It chooses the shape's `cells`, and refuses three or
  // more zones if one of them would have to hold a majority of some group.
  static Result<Layout> make_new(Shape shape);

  // The same pod under another version of its map.
  Result<Layout> with(PodMap map) const;

  const PodMap& map() const { return *map_; }
  bool is_in_flux() const { return in_flux_; }
  const Shape& shape() const { return shape_; }
  uint32_t servers() const { return static_cast<uint32_t>(shape_.racks.size()); }
  uint32_t cells() const { return static_cast<uint32_t>(cells_.size()); }
  uint32_t groups() const { return static_cast<uint32_t>(cell_of_group_.size()); }
  uint32_t zones() const { return zones_; }  // That have a server which stays.
  bool is_serving(ServerId server) const { return map_->standing_of(server) == Standing::kServing; }
  bool is_removed(ServerId server) const { return map_->is_removed(server); }
  RackId rack_of(ServerId server) const { return shape_.racks[server.value]; }
  ZoneId zone_of(ServerId server) const { return shape_.labels.of(server).zone; }

  CellId cell_of(ServerId server) const { return cell_of_server_[server.value]; }
  CellId cell_of(GroupId group) const { return cell_of_group_[group.value]; }
  // Removed servers are left out, so a cell may have none.
  std::span<const ServerId> servers_in(CellId cell) const { return cells_[cell.value].servers; }
  std::span<const GroupId> groups_in(CellId cell) const { return cells_[cell.value].groups; }

  // Whether too few servers stay in the cell that it was moving to. A group lies in two cells at
  // most, so it gathers at home before it is sent anywhere else.
  bool is_turning_back(GroupId group) const;

  // Of the cell that it is meant for: those that spread it best, and the cell's history evenly.
  // They are a function of the map, and differ from the first as little as they can.
  std::span<const ServerId> planned_memories(GroupId group) const { return (*plan_)[group.value]; }
  // The memories that hold a group, or the map, when the pod is formatted.
  std::vector<ServerId> first_memories(GroupId group) const;

  GroupId group_of_shard(uint32_t shard) const { return GroupId(shard % groups()); }
  // Within its group, a shard is known by its index.
  uint32_t index_of_shard(uint32_t shard) const { return shard / groups(); }
  uint32_t shard_at(GroupId group, uint32_t index) const { return index * groups() + group.value; }
  uint32_t shards_in(GroupId group) const { return share_of(shape_.shards, group); }
  uint32_t first_shards_in(GroupId group) const { return share_of(first_shards_, group); }
  // Those that are drawn. A group's table has the lists and sets that take their place.
  const ownership::Candidates& candidates() const { return candidates_; }
  ownership::GroupDraw draw_of(GroupId group) const { return {candidates_, group, groups()}; }

  // The newest epoch whose tick is at or before this time. 0 before the first.
  Epoch epoch_at(WallTime time) const;
  // Whether the first tick is soon to come. A time long before it is more likely a wrong one: a
  // process that reaches too few memories has only its own clock.
  bool is_starting_at(WallTime time) const {
    return time < tick_of(Epoch(1)) && time > tick_of(Epoch(1)) - 1min;
  }
  // Epochs beyond a century from genesis all tick then.
  WallTime tick_of(Epoch epoch) const;

 private:
  struct Cell {
    std::vector<ServerId> servers;
    std::vector<GroupId> groups;
  };

  using Plan = std::vector<std::vector<ServerId>>;  // By group.

  explicit Layout(Shape shape);
  void form_cells();
  void place_groups();
  void plan_first_memories();
  void plan_memories();
  std::vector<consensus::Site> sites_in(CellId cell, Standing at_most) const;
  void follow(PodMap map);
  uint32_t share_of(uint32_t shards, GroupId group) const {
    return (shards - group.value + groups() - 1) / groups();
  }

  Shape shape_;
  uint32_t first_servers_;
  uint32_t first_shards_;
  std::shared_ptr<const PodMap> map_;
  std::shared_ptr<const Plan> first_plan_;
  std::shared_ptr<const Plan> plan_;
  bool in_flux_ = false;
  uint32_t zones_ = 0;
  ownership::Candidates candidates_;
  std::vector<Cell> cells_;
  std::vector<CellId> cell_of_server_;
  std::vector<CellId> cell_of_group_;
};

}  // namespace tenure::pod
