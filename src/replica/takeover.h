// What a new primary does before it serves: rules 9 and 11.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// Fences every member that is not yet a follower, and goes on as far as the reports allow.
void advance_takeover(Context& context, Shard& shard);
// The pod has answered the takeover's change, and the tenure has the set that came with the answer.
void conclude_takeover(Context& context, Shard& shard, bool is_decided);
// Every server in service, by a list that was made after the tenure began.
void compare_with_servers(Context& context, Shard& shard, const LookupAnswer& answer);
// A copy that has restarted since it answered may have another disk now, so it is asked again.
void fence_restarted_copies(Context& context, Shard& shard);

// Whether the takeover fences every server in service, and not only the members.
bool compares_all_servers(const Context& context, const Tenure& tenure);
// Whether the lookup of the tenure that is about to be made is to list the servers too.
bool wants_servers(Context& context, const Tenure& tenure);
Notice trouble_of_takeover(const Context& context, const Shard& shard);

}  // namespace tenure::replica
