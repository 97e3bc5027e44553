// Which copies may have acknowledged writes that the set lacks. A shard's history *forks* when a
// takeover goes on by an operator's word, or after a loss, and so perhaps without the newest copy.
// journal/no-guesses.md has the design.
#pragma once

#include "replica/shard.h"

namespace tenure::replica {

// The takeover is about to go on from the copy with this stamp, and forks the shard's history.
void fork_history(Tenure& tenure, const Stamp& source);
// For the stamps that the primary gives out now.
Lineage lineage_of(const Tenure& tenure);
// Unless this is false, the copy must be set aside before it is filled or erased.
bool may_have_other_writes(const Tenure& tenure, const Stamp& stamp);

// Users store a stamp as four numbers, so the last write's token shares its number with the
// lineage.
uint64_t stored_write_token(const Stamp& stamp);
// For a stamp whose last write still has such a number for its token.
Stamp with_lineage_unpacked(Stamp stamp);

}  // namespace tenure::replica
