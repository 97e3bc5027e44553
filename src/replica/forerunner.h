// A shard's forerunner is the deleted one that last had its number. Its primary may not have heard
// of the deletion, and would answer calls that name only the number. The pod does not say where its
// copies lie, so the first primary of the new shard fences every server before its takeover.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// For a tenure that has just begun.
void seek_forerunner(Context& context, Shard& shard);
void fence_forerunner(Context& context, const LookupAnswer& answer);
// Returns whether the takeover must still wait.
bool awaits_forerunner(Context& context, Shard& shard);

}  // namespace tenure::replica
