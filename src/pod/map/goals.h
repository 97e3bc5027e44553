// Which cell each group should lie in. None is sent where drains or swaps could take its majority.
#pragma once

#include "pod/calls.h"
#include "pod/layout.h"
#include "pod/status.h"

namespace tenure::pod {

// Whether a group in some cell must have a majority in one zone, and in one rack. Less is better.
struct Exposure {
  bool to_zone = false;
  bool to_rack = false;
  friend auto operator<=>(Exposure, Exposure) = default;
};

// The servers that stay in each cell, and the groups that are meant for it or have yet to leave it.
struct Load {
  uint32_t servers = 0;
  uint32_t groups = 0;
  Exposure exposure;
  uint32_t crowding = 0;  // How many pairs of a group's members must share a rack there.

  double with(int more) const { return static_cast<double>(groups + more) / servers; }
};

std::vector<Load> loads_of(const PodMap& map, const Layout& layout);
ptrdiff_t working_memories_in(CellId cell, const PodMap& map, const Layout& layout,
                              const PodStatus& status);

// For a group whose goal has too few servers that stay. Returns whether any cell has room.
bool choose_goal(PodMap::Group& group, const PodMap& map, const Layout& layout,
                 const PodStatus& status, std::span<Load> loads);
// For the servers that the layout has joining. A group moves only for shelter, or if that leaves
// its new cell no busier than its old, and no more crowded.
void share_groups(PodMap& map, const Layout& layout, const PodStatus& status);
// A drained server that would keep some group from such a move.
std::optional<ServerId> drained_in_way_of_sharing(const Layout& layout, const PodStatus& status);

// The groups that bear the loss of any zone by the layout's map, and would not by this one.
std::vector<GroupId> groups_newly_exposed(const Layout& layout, const PodMap& after);

// Sends a group that is at home to a cell where it is less exposed, if one has room and working
// memories. Exposure follows from the map alone and no other move raises it but that of a removal,
// so no group goes to and fro.
bool shelter(PodMap::Group& group, const PodMap& map, const Layout& layout, const PodStatus& status,
             std::span<Load> loads);
// Whether that would move some group, if all memories worked.
bool has_group_to_shelter(const Layout& layout);
// With no operator, so it moves just one, which is whole, and only in a pod where nothing else is
// being changed or drained.
void shelter_one_group(PodMap& map, const Layout& layout, const PodStatus& status);

}  // namespace tenure::pod
