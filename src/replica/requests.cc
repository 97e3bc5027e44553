#include "replica/requests.h"

#include "base/check.h"
#include "replica/calls.h"
#include "replica/followers.h"

namespace tenure::replica {
namespace {

// The pod says nothing of daemons without a process, so silent members get one turn at each set.
bool sits_a_round_out(const Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  Tick silence = 0;
  for (const Follower& follower : tenure.followers) {
    if (follower.role == Follower::Role::kMember && !follower.is_cut_off)
      silence = std::max<Tick>(silence, follower.silence);
  }
  if (silence < Pace::kBrief || shard.gave_way_at == tenure.set.version + 1)
    return tenure.steps_down;
  tenure.steps_down = silence >= context.pace.patience;
  if (tenure.steps_down) shard.gave_way_at = tenure.set.version + 1;
  return true;
}

}  // namespace

Servers asked_for(const Tenure& tenure) {
  Servers servers;
  for (const ServerId home : tenure.set.homes) {
    const Follower* follower = tenure.find(home);
    if (follower != nullptr && follower->is_asked_for) servers.push_back(home);
  }
  for (const Follower& follower : tenure.followers) {
    if (follower.is_asked_for && !has(servers, follower.server)) servers.push_back(follower.server);
  }
  return servers;
}

void ask_for_change(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  tenure.is_asking = true;
  tenure.asked_at = context.now;
  tenure.asked_version = tenure.set.version;
  context.watch(shard);
  const Servers members = asked_for(tenure);
  TENURE_CHECK(members.size() <= kMostMembers);
  if (tenure.source == Tenure::Source::kClaim) {
    if (has(members, context.self))
      return context.output.interim_calls.push_back({shard.id, tenure.token, tenure.set, members});
    // It now steps down, and one of these must claim the shard even if no client calls for it.
    const Ask hint{.kind = Ask::Kind::kLookUp, .shard = shard.id, .stamp = {tenure.token}};
    for (const ServerId member : members) context.peers.send(member, hint, {});
  } else if (tenure.source == Tenure::Source::kStream) {
    context.output.stream.changes.push_back(
        {shard.id, tenure.token, tenure.set.version, members, tenure.set.lost_through});
  }
}

void resign(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  if (tenure.source == Tenure::Source::kStream && !std::exchange(tenure.has_resigned, true))
    context.output.stream.resignations.push_back({shard.id, tenure.token});
}

void say_taken_over(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  tenure.has_resigned = false;
  if (tenure.source == Tenure::Source::kStream)
    context.output.stream.taken_over.push_back({shard.id, tenure.token});
}

bool gives_pod_its_turn(Context& context, Shard& shard) {
  const Tenure& tenure = shard.tenure;
  const auto is_alive = [&](ServerId server) { return !context.peers[server].is_dead; };
  const auto has_just_died = [&](ServerId server) {
    return !is_alive(server) &&
           context.since(context.peers[server].dead_at) < context.pace.pods_turn;
  };
  const Set& set = tenure.set;
  if (tenure.source != Tenure::Source::kStream || std::ranges::none_of(set.members, has_just_died))
    return false;
  const bool is_excusable =
      std::ranges::count_if(set.members, is_alive) >= context.options.min_copies;
  const bool could_write =
      std::ranges::count_if(set.homes, is_alive) >= copies_needed(context, set);
  if (!is_excusable && (could_write || has_open_read(tenure))) return false;
  context.watch(shard);
  return true;
}

bool gives_way(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  if (tenure.source == Tenure::Source::kLapsed ||
      servers_within_reach(context, tenure) >= copies_needed(context, tenure.set))
    return false;
  if (tenure.source == Tenure::Source::kClaim) return sits_a_round_out(context, shard);
  if (!has_unexplained_silence(context, tenure, context.pace.patience_of_last_copy)) return false;
  resign(context, shard);
  return true;
}

}  // namespace tenure::replica
