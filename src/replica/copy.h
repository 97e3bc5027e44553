// A copy's side of the protocol: it obeys only the highest token, admits each session's writes in
// order, and reports what is synced.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// Each returns the report that is due now, if any. For `admit` it goes to the asker, and otherwise
// to Copy::primary.
std::optional<Report> admit(Context& context, Shard& shard, ServerId from, const Ask& ask,
                            const Data& data);
std::optional<Report> note_done(Shard& shard, const OpenJob& job, const Data& result);

// For the primary of this same server. It sees every write that the copy has admitted.
void read_copy(Context& context, Shard& shard, const Data& query, uint64_t round);
void read_piece(Context& context, Shard& shard, uint32_t piece, const Data& last_result,
                uint32_t fence);

}  // namespace tenure::replica
