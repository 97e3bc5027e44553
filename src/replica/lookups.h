// What a daemon does for shards of which the stream tells it nothing: those without a primary,
// those in doubt, and copies that are left over.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// A client has called for a shard of which this server has no tenure.
void note_caller(Context& context, Shard& shard);
// In each slow round, for a shard without a tenure. It may free the row.
void tend_copy(Context& context, Shard& shard);

void take_lookup(Context& context, const LookupAnswer& answer);
void take_interim_verdict(Context& context, const InterimCall& call, Verdict verdict);

}  // namespace tenure::replica
