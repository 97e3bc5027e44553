// A primary may die with its last writes on only some members. Its successor recalls those from the
// furthest member and passes them to the others, so that all can stay in the set without a fill.
//
// Each write keeps its old stamp, so the outcome is as if the last primary's messages had arrived
// before the fences. Rule 9 then judges the members as it would have.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// Those two have run all along, and have the latest and the earliest last write of such members.
void begin_catch_up(Context& context, Shard& shard, Follower& furthest, const Follower& hindmost);
void take_recalled(Context& context, Shard& shard, const Report& report, const Data& data);
// Returns to the phase of fencing once all have caught up, or that has taken too long.
void advance_catch_up(Context& context, Shard& shard);

// Lets the copies forget the writes that all of them have, and tells them if the last is safe.
void tell_settled(Context& context, Shard& shard, bool is_slow_round);

}  // namespace tenure::replica
