// Which cell each group should lie in. None is sent where awaited swaps could take its majority.
#pragma once

#include "pod/calls.h"
#include "pod/layout.h"

namespace tenure::pod {

// The servers that stay in each cell, and the groups that are meant for it or have yet to leave it.
struct Load {
  uint32_t servers = 0;
  uint32_t groups = 0;
  uint32_t crowding = 0;  // How many pairs of a group's members must share a rack there.

  double with(int more) const { return static_cast<double>(groups + more) / servers; }
};

std::vector<Load> loads_of(const PodMap& map, const Layout& layout);
ptrdiff_t working_memories_in(CellId cell, const PodMap& map, const Layout& layout,
                              const PodStatus& status);

// For a group whose goal has too few servers that stay. Returns whether any cell has room.
bool choose_goal(PodMap::Group& group, const PodMap& map, const Layout& layout,
                 const PodStatus& status, std::span<Load> loads);
// A group moves only if that leaves its new cell no busier than its old, and no more crowded.
void share_groups(PodMap& map, const Layout& layout, std::vector<bool> grown);

}  // namespace tenure::pod
