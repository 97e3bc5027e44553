#include "replica/lookups.h"

#include "base/planted.h"
#include "replica/calls.h"
#include "replica/copy.h"
#include "replica/fills.h"
#include "replica/mending.h"
#include "replica/origin.h"
#include "replica/primary.h"
#include "replica/takeover.h"

namespace tenure::replica {
namespace {

using Found = LookupAnswer::Entry;

// Rivals would otherwise depose each other for ever. One that is taking over may be waiting for a
// silent member, and gets time for that.
bool is_left_alone(const Context& context, const Copy& copy) {
  return context.since(copy.used_at) >=
         (copy.is_only_fenced ? context.pace.rivals_takeover : 2 * Pace::kBrief);
}

// A set that has been read may be from after the tenure, so it is never adopted (rule 5).
bool has_ended(const Context& context, const Tenure& tenure, const Found& found) {
  if (tenure.source == Tenure::Source::kClaim &&
      found.set.version > tenure.set.version + (tenure.is_asking ? 1 : 0))
    return true;
  if (found.epoch <= tenure.token) return false;
  if (found.is_vacant || found.set.born != tenure.set.born) return true;
  if (tenure.source == Tenure::Source::kLapsed) return true;
  // New homes raise no version, and nothing else tells an interim primary of them.
  if (tenure.source == Tenure::Source::kClaim && found.set.homes != tenure.set.homes) return true;
  if (found.set.lost_through >= tenure.token) return true;
  // Only a reset, or a later primary, leaves none of the copies that this one uses.
  const auto is_used = [&](ServerId member) { return tenure.find(member) != nullptr; };
  if (found.set.version > tenure.set.version && !found.set.members.empty() && tenure.is_serving() &&
      std::ranges::none_of(found.set.members, is_used))
    return true;
  return found.primary &&
         (found.primary != context.self || tenure.source == Tenure::Source::kClaim);
}

void follow_tenure(Context& context, Shard& shard, const LookupAnswer& answer, const Found& found) {
  Tenure& tenure = shard.tenure;
  if (planted(Bug::kAdoptSetThatWasRead) && !found.is_vacant) {
    adopt_set(context, shard, found.set);
  } else if (has_ended(context, tenure, found)) {
    return end_tenure(context, shard);
  }
  if (tenure.source == Tenure::Source::kStream && found.epoch > tenure.token && !found.primary)
    context.stream_was_behind_at = context.now;
  if (tenure.fill) note_set_read(context, shard, answer.id, found.set);
  if (found.epoch >= tenure.token && found.set.version == tenure.set.version && found.set.is_new) {
    tenure.knows_if_reset = true;
    tenure.is_reset = found.may_be_reset;
  }
  if (found.set.version == tenure.set.version && !found.set.is_in_doubt)
    note_tenure_confirmed(tenure, answer.id);
  // The servers were listed after the read, and so after the tenure began.
  if (tenure.phase == Tenure::Phase::kFencing && !answer.servers.empty() &&
      found.epoch >= tenure.token && compares_all_servers(context, tenure))
    compare_with_servers(context, shard, answer);
  advance(context, shard);
}

// Whether the set differs from the homes or is not stamped, and no primary is at work on that. An
// interim primary that is says so in each of its slow rounds, which take longer in a large table.
bool is_neglected(const Context& context, const Shard& shard, const Set& set) {
  const Tick round = context.table.size() / Pace::kRowsPerTick;
  return (!set.is_at_home() || shard.copy.stamp.version < set.version) && !set.homes.empty() &&
         context.since(shard.copy.used_at) >= context.pace.rivals_takeover + 2 * round;
}

// A group has room for only so many interim tenures, and most of that is kept for shards in use.
bool has_room_for_idle_claim(Context& context, const Shard& shard) {
  if (context.idle_claims.size() < Pace::kMostIdleClaims) context.idle_claims.insert(shard.id);
  return context.idle_claims.contains(shard.id);
}

// A shard is claimed if a client calls for it, or if it is neglected.
// The last primary serves on without its process until it needs the pod.
bool should_claim(Context& context, const Shard& shard, const Found& found) {
  const Tenure& tenure = shard.tenure;
  const Set& set = found.set;
  if (!has(set.members, context.self) || found.epoch <= shard.copy.token) return false;
  if (!tenure.exists()) {
    return (shard.is_called_for && is_left_alone(context, shard.copy)) ||
           (is_neglected(context, shard, set) && has_room_for_idle_claim(context, shard));
  }
  if (tenure.source != Tenure::Source::kStream || found.epoch <= tenure.token) return false;
  const bool has_missed_change = set.version > tenure.set.version || set.homes != tenure.set.homes;
  return tenure.is_asking || tenure.has_resigned ||
         (has_missed_change && has_room_for_idle_claim(context, shard));
}

// Only a member may claim the shard, and the members may not know that their primary has gone.
void ask_members_to_look(Context& context, const Found& found) {
  for (const ServerId member : found.set.members) {
    const Ask hint{.kind = Ask::Kind::kLookUp, .shard = found.shard, .stamp = {found.epoch}};
    context.peers.send(member, hint, {});
  }
}

// The pod names only members, and this server may be none since the set went back. It may also be
// drained, so it names itself only once, and then any member.
void nominate(Context& context, Shard& shard, const Found& found, uint64_t turn) {
  const Servers& members = found.set.members;
  const bool is_first = !std::exchange(shard.has_nominated, true);
  const bool suits = members.empty() || (is_first && has(members, context.self));
  const ServerId primary = suits ? context.self : members[turn % members.size()];
  context.output.nominations.push_back({found.shard, primary, found.set.lost_through, found.epoch});
}

void ask_to_be_erased(Context& context, Shard& shard, ServerId primary) {
  if (planted(Bug::kEraseWithoutPrimarysWord)) {
    const Ask word{Ask::Kind::kErase, shard.id, shard.copy.session, 0, {shard.copy.token}};
    admit(context, shard, primary, word, {});
  } else if (primary != context.self) {
    const Report request{.kind = Report::Kind::kMayErase,
                         .shard = shard.id,
                         .session = shard.copy.session,
                         .stamp = shard.copy.stamp};
    context.peers.send(primary, request, {});
  }
}

void take_found(Context& context, Shard& shard, const LookupAnswer& answer, const Found& found) {
  if (shard.tenure.exists()) follow_tenure(context, shard, answer, found);
  const Set& set = found.set;
  const bool is_left_over = !found.is_vacant && !shard.copy.stamp.is_blank() &&
                            !has(set.members, context.self) && !has(set.homes, context.self) &&
                            !set.homes.empty() && !may_be_of_lost_shard(set, shard.copy.stamp);
  const bool is_served = !found.is_vacant && context.serves(shard.id, set);
  // No stream tells of an operator's change to a shard that has no primary.
  const bool is_untended = is_served && !found.primary &&
                           (!shard.copy.stamp.is_blank() || has(set.members, context.self) ||
                            has(set.homes, context.self));
  shard.needs_lookup = !found.is_vacant && (set.is_in_doubt || is_left_over || is_untended);
  if (!is_untended) context.idle_claims.erase(shard.id);
  if (!is_served) return;
  if (is_left_over && !shard.tenure.exists() &&
      (found.primary || planted(Bug::kEraseWithoutPrimarysWord)))
    ask_to_be_erased(context, shard, found.primary.value_or(context.self));
  if (!found.primary && set.is_in_doubt && may_be_of_lost_shard(set, shard.copy.stamp)) {
    // The pod lets the lost shard take its number back only while this one has had no primary.
    if (!std::exchange(shard.has_nominated, true))
      context.output.notices.push_back({shard.id, Trouble::kEarlierShard, {context.self}});
  } else if (!found.primary && set.is_in_doubt) {
    nominate(context, shard, found, mix(answer.id));
  } else if (!found.primary && should_claim(context, shard, found)) {
    context.output.interim_calls.push_back({shard.id, found.epoch, set});
  } else if (is_untended && !has(set.members, context.self) && !set.is_at_home()) {
    ask_members_to_look(context, found);
  }
  shard.has_nominated &= set.is_in_doubt;
  shard.is_called_for = false;
}

}  // namespace

void note_caller(Context& context, Shard& shard) {
  shard.is_called_for = true;
  if (is_left_alone(context, shard.copy) &&
      context.since(shard.looked_up_at) >= context.pace.patience)
    context.look_up(shard);
}

void tend_copy(Context& context, Shard& shard) {
  const Copy& copy = shard.copy;
  const Tick idle = std::min(context.since(copy.used_at), context.since(shard.looked_up_at));
  if (idle < context.pace.rivals_takeover) return;
  if (shard.needs_lookup || (idle >= context.pace.between_lookups && !copy.stamp.is_blank()))
    return context.look_up(shard);
  // To forget a blank copy's fence is no worse than to restart.
  const bool is_pointed_to =
      copy.jobs > 0 || shard.is_watched || shard.awaits_fill || shard.awaits_urgent_fill;
  if (copy.stamp == Stamp() && idle >= context.pace.between_lookups && !is_pointed_to)
    context.table.remove(shard);
}

void take_lookup(Context& context, const LookupAnswer& answer) {
  for (const auto [server, through] : answer.lost_disks)
    context.lost_disks[server] = std::max(context.lost_disks[server], through);
  for (const Found& found : answer.entries) {
    if (Shard* shard = context.table.find(found.shard)) take_found(context, *shard, answer, found);
  }
}

void take_interim_verdict(Context& context, const InterimCall& call, Verdict verdict) {
  Shard* shard = context.table.find(call.shard);
  if (shard == nullptr || verdict == Verdict::kUnavailable) return;
  if (call.members.empty()) {
    if (verdict == Verdict::kDecided && call.token > shard->copy.token)
      begin_tenure(context, *shard, call.token, call.set, Tenure::Source::kClaim);
    return;
  }
  const Tenure& tenure = shard->tenure;
  if (call.token != tenure.token || call.set.version != tenure.set.version) return;
  Event event{Event::Kind::kLost, call.shard, call.token, call.set};
  if (verdict == Verdict::kRefused) event.kind = Event::Kind::kRefused;
  if (verdict == Verdict::kDecided) {
    event.kind = Event::Kind::kDecided;
    ++event.set.version;
    event.set.members = call.members;
    event.set.is_new = false;
  }
  take_event(context, *shard, event);
}

}  // namespace tenure::replica
