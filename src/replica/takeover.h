// What a new primary does before it serves: rules 9 and 11.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// Fences every member that is not yet a follower, and goes on as far as the reports allow.
void advance_takeover(Context& context, Shard& shard);
// The pod has answered the takeover's change, and the tenure has the set that came with the answer.
void conclude_takeover(Context& context, Shard& shard, bool is_decided);
// Every server in service, by a list that was made after the tenure began.
void compare_with_servers(Context& context, Shard& shard, const std::vector<ServerId>& servers);
// A copy that has restarted since it answered may have another disk now, so it is asked again.
void fence_restarted_copies(Context& context, Shard& shard);

// Whether rule 11 wants the stamp of every server in service.
bool compares_all_servers(const Tenure& tenure);
Notice trouble_of_takeover(const Context& context, const Shard& shard);

}  // namespace tenure::replica
