// Whether servers may be stopped, and what the pod map keeps of a drain. See docs/maintenance.md.
#pragma once

#include "consensus/membership.h"
#include "pod/calls.h"
#include "pod/change_calls.h"
#include "pod/layout.h"
#include "pod/status.h"

namespace tenure::pod {

// Null unless the change is a drain that asks for the check.
const Drain* checked_drain_in(const Change& change);

// The servers that an operator may stop at any moment, so that no check may count on them.
std::vector<ServerId> out_of_service(const PodMap& map);

// Whether every log keeps a majority, and every shard a candidate, without the drain's servers and
// those that are down or out of service. The status must have been asked about both lists. The
// repeat of a drain passes, since it changes no standing.
Result<> check_stop(const Layout& layout, const Drain& drain, const PodStatus& status);
Result<> check_stop_in_map_log(const PodMap& map, const Drain& drain, const PodStatus& status,
                               const consensus::Health& map_log);

// For a server that is to be removed or replaced. While another's checked drain lasts, that is
// allowed only if this one is down or drained too.
Result<> check_not_counted_on(const PodMap& map, ServerId id, const PodStatus& status);

// One undrain ends a drain, so no two operators may count on the same.
Result<> check_owner(const PodMap& map, const Drain& drain);

// Notes when the drain of one of its servers begins or ends, and how long that one's memory is
// kept. It must come before the server's standing is changed.
void note_drain(PodMap& map, const Drain& drain, ServerId server);

}  // namespace tenure::pod
