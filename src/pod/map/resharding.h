// The pod map's part in adding shards and setting their lists. The lists themselves go to the
// groups' logs, between two maps: see docs/pod-map.md.
#pragma once

#include "pod/calls.h"
#include "pod/change_calls.h"
#include "pod/layout.h"

namespace tenure::pod {

// Whether the whole input makes sense by this map.
Result<> check_reshard(const Layout& layout, const Reshard& reshard);

// A dead server makes up for no drained one. `lives` are by server.
// It also refuses a server that has had a blank machine since the map on which the call was formed.
Result<> check_copies(const PodMap& map, const Reshard& reshard,
                      std::span<const ownership::Life> lives, uint64_t formed_on);

// Raises the number of shards in `map`, which is that of the layout, unless a new shard would have
// no candidate that stays.
Result<> add_shards(PodMap& map, const Layout& layout, const Reshard& reshard);

}  // namespace tenure::pod
