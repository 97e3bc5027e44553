#include "replica/forerunner.h"

#include "base/planted.h"
#include "replica/followers.h"

namespace tenure::replica {

// A number's versions go on rising through a deletion, so a fresh number is born with version 1.
// But a recovery may have lost all record of the forerunner.
void seek_forerunner(Context& context, Shard& shard) {
  const Set& set = shard.tenure.set;
  const bool is_fresh = set.version <= 1 && set.lost_through == Epoch(0);
  if (!set.is_new || set.born == Epoch(0) || is_fresh || planted(Bug::kDeletedShardsPrimaryStays))
    return;
  shard.tenure.has_forerunner = true;
  context.output.lookup.wants_servers = true;
  context.look_up(shard);
}

void fence_forerunner(Context& context, const LookupAnswer& answer) {
  if (answer.servers.empty()) return;
  for (const LookupAnswer::Entry& found : answer.entries) {
    Shard* shard = context.table.find(found.shard);
    if (shard == nullptr || !shard->tenure.has_forerunner ||
        std::exchange(shard->tenure.knows_servers, true))
      continue;
    for (const ServerId server : answer.servers)
      fence(context, *shard, server, Follower::Role::kCompared);
  }
}

// One fenced member is enough to stop the forerunner, since the pod lets it drop none. A server
// that the pod calls dead gets the whole patience too: it may have lost only its process.
bool awaits_forerunner(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  if (!tenure.has_forerunner) return false;
  const auto is_awaited = [&](const Follower& follower) {
    return !follower.has_answered() && follower.silence < context.pace.patience;
  };
  if (!tenure.knows_servers || std::ranges::any_of(tenure.followers, is_awaited)) return true;
  tenure.has_forerunner = tenure.knows_servers = false;
  tenure.followers.clear();
  tenure.stirred_at = context.now;
  return false;
}

}  // namespace tenure::replica
