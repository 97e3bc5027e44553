// A tenure from its beginning to its end. It takes each input to the part that it concerns, and
// then lets all parts go on.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

void begin_tenure(Context& context, Shard& shard, Epoch token, const Set& set,
                  Tenure::Source source);
void end_tenure(Context& context, Shard& shard);

// The shard must have a tenure for these. Each may end it.
void advance(Context& context, Shard& shard);
void take_event(Context& context, Shard& shard, const Event& event);
void take_report(Context& context, Shard& shard, ServerId from, const Report& report,
                 const Data& data);
void take_result(Shard& shard, const OpenJob& job, const Data& result, bool is_last);

// At each tick while the shard is watched, and otherwise in each slow round.
void tend(Context& context, Shard& shard, bool is_slow_round);

}  // namespace tenure::replica
