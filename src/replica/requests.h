// What a primary asks of the pod about its own tenure.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// Asks that the set be those followers that are marked `is_asked_for`, with the homes first.
void ask_for_change(Context& context, Shard& shard);
// The servers of that change.
Servers asked_for(const Tenure& tenure);

// The process repeats a resignation until the tenure ends or it is withdrawn.
void resign(Context& context, Shard& shard);
// This also withdraws a resignation.
void say_taken_over(Context& context, Shard& shard);

// Whether a change of the set should wait, since a member has only just died. The pod may then
// excuse that one, which would void the change. And it is busy with failovers, so a change that
// would let no call go on must not get in their way.
bool gives_pod_its_turn(Context& context, Shard& shard);

// Whether a primary should let another member try rather than drop a silent one, since it reaches
// too few servers to take writes. It then resigns, or ends its interim tenure.
bool gives_way(Context& context, Shard& shard);

}  // namespace tenure::replica
