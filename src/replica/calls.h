// A primary's reads and writes: when each may begin, and when it may be answered.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// The shard must have a tenure.
void submit(Context& context, Shard& shard, Call call);
// While it serves: begins the calls that wait, feeds the followers, and answers what it can.
void advance_calls(Context& context, Shard& shard);
// That lookup has found the tenure's own set.
void note_tenure_confirmed(Tenure& tenure, uint64_t lookup);
// The primary's own copy has done a write or a read.
void note_result(Shard& shard, const OpenJob& job, const Data& result);

void withdraw_waiting_writes(Context& context, Shard& shard);
void refuse_waiting_calls(Context& context, Shard& shard);
// Those that have been kept waiting for too long are answered as busy.
void expire_waiting_calls(Context& context, Shard& shard);
// Those that wait stay.
void abandon_begun_calls(Context& context, Shard& shard);

bool has_begun_calls(const Tenure& tenure);
bool has_open_read(const Tenure& tenure);
bool may_begin_write(const Context& context, const Shard& shard);
// Whether a read would show a write that the loss of fewer than `min_copies` disks could undo.
bool holds_reads_up(const Context& context, const Shard& shard);
// Whether it has every write that any answer may have shown.
bool has_all_answered(const Tenure& tenure, const Follower& follower);

}  // namespace tenure::replica
