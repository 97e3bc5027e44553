// The proof that the logs can do without a disk. A disk goes only if every log that it may hold
// keeps a majority of other members that are whole, in service and just heard. Whatever cannot show
// that is refused, whatever the reason. See journal/proof-before-a-disk-goes.md.
#pragma once

#include "pod/map/sparing.h"

namespace tenure::pod {

// Demands the proof of every group, for each disk that the change gives up now.
Result<> check_groups(const Layout& layout, const Change& change, const PodStatus& status);

// The same for the map's own log, which only its leader can judge.
Result<> check_map_log(const PodMap& map, const Change& change, const PodStatus& status,
                       const consensus::Health& map_log);

// A server whose memory ran when its removal began needs the proof only at the removal's last step.
// These are the servers for which this group cannot give it yet.
std::vector<ServerId> removals_held_by(const GroupStatus& group, const Layout& layout,
                                       const PodStatus& status);

}  // namespace tenure::pod
