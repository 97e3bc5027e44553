// The part of check_spared() that counts votes.
#pragma once

#include "pod/map/sparing.h"

namespace tenure::pod {

// Its cell may not have answered, or have yet to see it back. One that votes is up all the same.
bool is_memory_up(ServerId id, const PodStatus& status);
std::string name_shards(ownership::Tally shards);

// Such a repeat changes no standing, and its servers may have been stopped already.
bool repeats_checked_drain(const PodMap& map, const Change& change);
// Whether the change lets servers be stopped before others have taken their places, unforced.
bool stops_servers(const PodMap& map, const Change& change, const PodStatus& status);

// Whether every group keeps a majority, and in a drain every shard a copy, without these servers
// and those that are down or out of service.
Result<> check_stop(const Layout& layout, const Withdrawal& taken, const PodStatus& status);
// Whether every group keeps a majority that has all its history, if a replacement empties a memory.
Result<> check_majorities(const Layout& layout, const Withdrawal& taken, const PodStatus& status);

}  // namespace tenure::pod
