// Rule 10: a primary fences a home that the set lacks, reads the set, and fills that copy from its
// own while it goes on serving. A shard has one fill at a time.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// Puts the shard in line, if it has a home to fill.
void seek_fill(Context& context, Shard& shard);
// As many as the limits allow.
void begin_fills(Context& context);

// Each of these is only for a shard that has a fill.
void advance_fill(Context& context, Shard& shard);
void note_set_read(Context& context, Shard& shard, uint64_t lookup, const Set& set);
void note_piece_read(Shard& shard, const Data& piece, bool is_last);
// The target has reported the result of a piece.
void note_piece_result(Context& context, Shard& shard, const Data& result);
// The target stays a follower only if it has been filled.
void end_fill(Context& context, Shard& shard);

void note_failed_fill(Context& context, Tenure& tenure);

}  // namespace tenure::replica
