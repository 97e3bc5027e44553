// Which pod and which shard a stamp is of. Tokens and versions of two pods, or of two shards that
// have had one number, say nothing about each other. journal/identity.md has the design.
#pragma once

#include "replica/pod_calls.h"
#include "replica/stamp.h"

namespace tenure::replica {

// Neither is ever 0. A pod's mark is the first six hexadecimal digits of its id.
uint32_t mark_of_pod(uint64_t first_pod);
uint16_t mark_of_birth(Epoch born);

// Users store a stamp as four numbers, so the version shares its number with the marks. A version
// too high for its 24 bits is stored as the highest, and a restarted copy then proves less.
uint64_t stored_version(const Stamp& stamp);
Stamp stamp_from_stored(Epoch token, uint64_t stored_version, WriteId last_write);

// Whether the copy is of a shard that has had the same number, before or after the one of this set.
bool is_of_other_shard(const Set& set, const Stamp& stamp);
// Whether it is, and that shard may never have been deleted: a recovery or a restore may have lost
// its birth. Its operator then wants the data, so nothing may erase or overwrite the copy.
bool may_be_of_lost_shard(const Set& set, const Stamp& stamp);

}  // namespace tenure::replica
