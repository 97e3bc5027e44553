// How what operators have decided in the pod map comes into a group's log. No decision about a
// shard reads the map itself.
#pragma once

#include "ownership/home_picker.h"
#include "ownership/table.h"
#include "pod/layout.h"

namespace tenure::pod {

ownership::Roster roster_of(const PodMap& map);
// By server. No homes have been counted, and only those that serve are ready.
std::vector<ownership::HomePicker::Server> places_for_homes(const PodMap& map);

// The next record that the log needs to be up to date with this map. Empty if it needs none, or has
// followed a newer map. The lists of a map of format 1 or 2 come first, so a roster shows that the
// log has them.
std::optional<ownership::Change> next_record_from(const Layout& layout, GroupId group,
                                                  const ownership::Table& table);

// Whether the table has yet to be given the lists that a map of format 1 or 2 holds. Until then it
// cannot say who any shard's candidates are.
bool lacks_old_lists(const Layout& layout, const ownership::Table& table);

// Whether it has yet to be given those, and release 0.4.0 has dropped them from the map.
bool has_lost_old_lists(const Layout& layout, const ownership::Table& table);

// Gives up on every epoch through this one, for a recovery or a restore. The layout must be by the
// newest map. The records that followed that map may be among those lost, so the table takes them
// again at once. Lists cannot be brought back, so a pod that has any withholds every shard.
void write_off(const Layout& layout, GroupId group, ownership::Table& table, Epoch through);

}  // namespace tenure::pod
