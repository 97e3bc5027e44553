// A primary's link with each of its copies: what it has sent, what has been reported, and for how
// long a report has been overdue. The primary's own copy is a follower like the others.
#pragma once

#include "replica/context.h"

namespace tenure::replica {

// Makes the server a follower if it is none, and begins a new session with it.
Follower& fence(Context& context, Shard& shard, ServerId server, Follower::Role role);
// The ask gets the shard, the token and the session. The own copy's report is noted at once.
void send(Context& context, Shard& shard, Follower& follower, Ask ask, const Data& data = {});
void check(Context& context, Shard& shard, Follower& follower);
// Sends whatever writes, piece and stamp the follower lacks and has not been sent.
void feed(Context& context, Shard& shard, Follower& follower);

void note_report(Shard& shard, Follower& follower, const Report& report);

// Counts a tick against each follower that owes a report, and reminds it now and then. Returns
// whether one of them should be looked at again at the next tick.
bool count_silence(Context& context, Shard& shard, bool is_slow_round);

bool is_stamped(const Tenure& tenure, const Follower& follower);
// Whether the primary should go on without it.
bool is_given_up(Context& context, const Follower& follower);
// Whether one of those that are given up may be well, since the pod has not called it dead.
bool has_unexplained_silence(Context& context, const Tenure& tenure, Tick for_at_most);
// Counts the members and homes that could keep a copy for this primary, by their replies to pings.
// It means something only while a member is silent, since the pings are sent then.
size_t servers_within_reach(Context& context, const Tenure& tenure);

uint32_t copies_needed(const Context& context, const Set& set);
// Only with a planted bug.
bool is_wrongly_passed_over(const Context& context, const Follower& follower);

}  // namespace tenure::replica
