// Which servers share a cell, and which of a cell's memories hold each of its groups.
#pragma once

#include <string>
#include <vector>

#include "consensus/placement.h"

namespace tenure::pod {

// Whether the cell has too few zones for a group, and that server would help.
bool adds_to_zones(const consensus::Site& server, consensus::Sites cell, size_t replicas);

// Lets the servers from `first_free` on trade cells, if groups could then be spread better. Cells
// keep their sizes. When all are free, every cell gets enough zones if any way of dealing does
// that.
void spread_over_cells(std::span<consensus::Site> servers, size_t first_free, size_t replicas);

// What a new pod with servers in these zones must gain, so that no zone need hold a majority of any
// group: such as "3 servers to zone 2". Empty if nothing.
std::string servers_to_add(std::span<const ZoneId> zones, size_t replicas);

// Fills these groups up from the pool. Then it swaps their members for as long as that spreads a
// group better, or as well and with more even numbers of groups on the memories.
void even_out_history(std::span<std::vector<consensus::Site>> groups, consensus::Sites pool,
                      size_t replicas);

}  // namespace tenure::pod
