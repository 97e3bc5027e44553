#include "replica/mending.h"

#include "replica/calls.h"
#include "replica/fills.h"
#include "replica/followers.h"
#include "replica/requests.h"

namespace tenure::replica {
namespace {

using Role = Follower::Role;

// A copy that was being added keeps its session and has missed nothing, so it may be asked for
// again. A former member has to be filled anew.
void regroup_followers(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  const Set& set = tenure.set;
  if (tenure.fill && has(set.members, tenure.fill->target)) end_fill(context, shard);
  tenure.remove_if([&](const Follower& follower) {
    if (follower.role != Role::kMember || has(set.members, follower.server)) return false;
    if (follower.server == context.self) {
      shard.needs_lookup = true;
    } else if (!has(set.homes, follower.server)) {
      const Ask hint{.kind = Ask::Kind::kLookUp, .shard = shard.id, .stamp = {tenure.token}};
      context.peers.send(follower.server, hint, {});
    }
    return true;
  });
  for (const ServerId server : set.members) {
    Follower* follower = tenure.find(server);
    if (follower == nullptr)
      follower = &tenure.followers.emplace_back(Follower{.server = server, .is_cut_off = true});
    if (follower->role == Role::kJoining) tenure.failed_fills = 0;
    follower->role = Role::kMember;
  }
  for (Follower& follower : tenure.followers)
    follower.may_be_added = follower.is_asked_for = follower.is_stamp_sent = false;
  if (tenure.followers.capacity() > 3) tenure.followers.shrink_to_fit();
  tenure.is_asking = false;
  tenure.wants_stamps = has_begun_calls(tenure) || !has(set.members, context.self);
}

// The members that answer, and the copies that are ready to join them. Once the homes are all
// members, it is just those (rule 2).
Servers wanted_members(Context& context, const Tenure& tenure) {
  Servers wanted;
  for (const Follower& follower : tenure.followers) {
    if (follower.role == Role::kMember &&
        (!is_given_up(context, follower) || is_wrongly_passed_over(context, follower)))
      wanted.push_back(follower.server);
  }
  if (wanted.empty()) return wanted;
  const Servers& homes = tenure.set.homes;
  const bool must_stay = tenure.source == Tenure::Source::kClaim && !has(homes, context.self);
  if (!homes.empty() && !must_stay &&
      std::ranges::all_of(homes, [&](ServerId home) { return has(wanted, home); }))
    return homes;
  const size_t members = wanted.size();
  for (const Follower& follower : tenure.followers) {
    if (follower.role == Role::kJoining && !is_given_up(context, follower) &&
        has_all_answered(tenure, follower))
      wanted.push_back(follower.server);
  }
  // The pod may allow a set only one member more than it has homes, so others make room for these.
  const bool adds_copies = wanted.size() > members;
  const auto may_go = [&](ServerId id) { return id != context.self && !has(homes, id); };
  const size_t most = std::min(homes.size() + 1, kMostMembers);
  while (adds_copies && wanted.size() > most && std::ranges::any_of(wanted, may_go))
    wanted.erase(std::ranges::find_if(wanted, may_go));
  // The homes alone fill the set, so the primary's own copy must go too.
  if (wanted.size() > kMostMembers) return homes;
  return wanted;
}

// Until the primary has asked to add it, a copy can leave without the pod's word.
void forget_failed_joiners(Context& context, Tenure& tenure) {
  tenure.remove_if([&](const Follower& follower) {
    if (follower.role != Role::kJoining || follower.may_be_added) return false;
    const bool is_unwanted =
        is_given_up(context, follower) || !has(tenure.set.homes, follower.server);
    if (is_unwanted) note_failed_fill(context, tenure);
    return is_unwanted;
  });
}

// The successor would otherwise find members that differ, or that it cannot trust.
bool is_ready_to_leave(const Tenure& tenure) {
  return !has_begun_calls(tenure) &&
         std::ranges::all_of(tenure.followers, [&](const Follower& follower) {
           return follower.role != Role::kMember || is_stamped(tenure, follower);
         });
}

}  // namespace

void adopt_set(Context& context, Shard& shard, const Set& set) {
  Tenure& tenure = shard.tenure;
  if (set.version < tenure.set.version) return;
  const bool has_changed = set.version > tenure.set.version || set.members != tenure.set.members;
  tenure.set = set;
  tenure.may_need_change = true;
  if (!has_changed) return;
  tenure.stirred_at = context.now;
  tenure.was_refused = false;
  if (tenure.is_serving()) return regroup_followers(context, shard);
  for (Follower& follower : tenure.followers)
    follower.role = has(set.members, follower.server) ? Role::kMember : Role::kCompared;
  if (tenure.phase == Tenure::Phase::kBeginning) tenure.phase = Tenure::Phase::kFencing;
  if (tenure.knows_servers || tenure.phase == Tenure::Phase::kRecording) return;
  tenure.remove_if([](const Follower& follower) { return follower.role != Role::kMember; });
}

// The pod may be refusing a copy that was to be added. Only a higher version lets the primary go on
// without that copy, so it then asks for the members alone.
void note_refusal(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  tenure.is_asking = false;
  tenure.may_need_change = true;
  bool has_added = false;
  for (Follower& follower : tenure.followers) {
    if (follower.may_be_added && follower.is_asked_for) has_added = follower.is_cut_off = true;
  }
  tenure.was_refused = !has_added;
  tenure.asked_at = context.now;
}

void mend_set(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  forget_failed_joiners(context, tenure);
  const Servers wanted = wanted_members(context, tenure);
  const bool has_own_copy = has(tenure.set.members, context.self);
  bool is_due = false;
  bool is_asked = tenure.is_asking;
  tenure.may_need_change = !has_own_copy;
  for (const Follower& follower : tenure.followers) {
    const bool is_wanted = has(wanted, follower.server);
    is_due |= follower.role == Role::kMember ? !is_wanted : is_wanted || follower.may_be_added;
    is_asked &= follower.is_asked_for == is_wanted;
    tenure.may_need_change |= follower.role == Role::kJoining && !is_wanted;
  }

  if (wanted.empty() || (!has_own_copy && is_ready_to_leave(tenure))) return resign(context, shard);
  if (is_due && gives_way(context, shard)) return;
  if (tenure.has_resigned && has_own_copy) say_taken_over(context, shard);
  seek_fill(context, shard);
  if (!is_due) tenure.was_refused = false;
  if (!is_due || is_asked) return;
  if (gives_pod_its_turn(context, shard)) {
    tenure.may_need_change = true;
    return;
  }
  if (tenure.was_refused && context.since(tenure.asked_at) < context.pace.patience) return;
  for (Follower& follower : tenure.followers) {
    follower.is_asked_for = has(wanted, follower.server);
    follower.may_be_added |= follower.is_asked_for && follower.role == Role::kJoining;
  }
  ask_for_change(context, shard);
}

Notice trouble_of_serving(const Context& context, const Shard& shard) {
  const Tenure& tenure = shard.tenure;
  if (tenure.was_refused) return {shard.id, Trouble::kChangeRefused, asked_for(tenure)};
  if (tenure.set.members.size() >= copies_needed(context, tenure.set)) return {shard.id};
  Notice notice{shard.id,
                holds_reads_up(context, shard) ? Trouble::kLoneWrite : Trouble::kTooFewCopies};
  for (const ServerId home : tenure.set.homes) {
    if (!has(tenure.set.members, home)) notice.servers.push_back(home);
  }
  return notice;
}

}  // namespace tenure::replica
