// How a primary that serves keeps the set equal to the copies that are in sync, and brings it to
// the homes.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// For any phase. The set must have come in an event of this tenure, or with a verdict.
void adopt_set(Context& context, Shard& shard, const Set& set);
// The pod has refused a change of the present version.
void note_refusal(Context& context, Shard& shard);
// Asks for the change that is due, if one is. It resigns if the shard is better off elsewhere.
void mend_set(Context& context, Shard& shard);

Notice trouble_of_serving(const Context& context, const Shard& shard);

}  // namespace tenure::replica
