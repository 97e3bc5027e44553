// The part of check_spared() that judges servers which are stopped or swapped at an operator's
// leisure, and the words that its refusals share with those of sparing_logs.h.
#pragma once

#include "pod/map/sparing.h"

namespace tenure::pod {

// Its cell may not have answered, or have yet to see it back. One that votes is up all the same.
bool is_memory_up(ServerId id, const PodStatus& status);
std::string name_shards(ownership::Tally shards);

// Such a repeat changes no standing, and its servers may have been stopped already.
bool repeats_checked_drain(const PodMap& map, const Change& change);
// Whether the change lets a running memory be stopped before another has taken its place.
bool stops_servers(const PodMap& map, const Change& change, const PodStatus& status);

std::string how_to_overrule(const Withdrawal& taken, const PodStatus& status);
// A refusal that names the harm, the other servers that are away, and how to go on.
Result<> refuse_with_way_on(std::string_view harm, const PodMap& map, const Withdrawal& taken,
                            const PodStatus& status);

// Whether a process is left, and in a drain `min_copies` of every shard, without these servers and
// those that are down or out of service.
Result<> check_stop(const Layout& layout, const Withdrawal& taken, const PodStatus& status);

// Whether each log keeps a majority if all the machines that await a swap are swapped at once.
Result<> check_swaps(const Layout& layout, const Withdrawal& taken, const PodStatus& status);
Result<> check_swaps_in_map_log(const PodMap& map, const Withdrawal& taken, const PodStatus& status,
                                const consensus::Health& map_log);

}  // namespace tenure::pod
