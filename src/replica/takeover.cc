#include "replica/takeover.h"

#include "base/planted.h"
#include "replica/catch_up.h"
#include "replica/followers.h"
#include "replica/lineage.h"
#include "replica/origin.h"
#include "replica/requests.h"

namespace tenure::replica {
namespace {

bool is_member(const Follower& follower) { return follower.role == Follower::Role::kMember; }

Stamp stamp_of(const Set& set, const Follower& follower) {
  const Stamp& stamp = follower.stamp;
  return stamp.is_blank() || is_of_other_shard(set, stamp) ? Stamp() : stamp;
}

bool may_be_of_lost_shard(const Set& set, const Follower& follower) {
  return may_be_of_lost_shard(set, follower.stamp);
}

bool is_trusted_member(const Set& set, const Follower& follower) {
  return is_member(follower) && follower.has_run_all_along && !stamp_of(set, follower).is_blank();
}

bool has_stamp(const Set& set, const Follower& follower) {
  return !stamp_of(set, follower).is_blank();
}

bool has_member_with_stamp(const Tenure& tenure) {
  return std::ranges::any_of(tenure.followers, [&](const Follower& follower) {
    return is_member(follower) && has_stamp(tenure.set, follower);
  });
}

// The pod's doubt is not the only sign. An operator may have ended it with `tenure resume`, or
// added again a shard that the loss has taken, which then has a new set. So the set counts as out
// of date while there are copies from before the loss, and no primary has stamped a member since.
bool has_set_gone_back(const Tenure& tenure) {
  const Set& set = tenure.set;
  if (set.is_in_doubt) return true;
  if (set.lost_through == Epoch(0) || tenure.is_reset) return false;
  const auto is_from_before_loss = [&](const Follower& follower) {
    return has_stamp(set, follower) && follower.stamp.token <= set.lost_through;
  };
  const auto is_member_since_loss = [&](const Follower& follower) {
    return is_member(follower) && stamp_of(set, follower).token > set.lost_through;
  };
  if (std::ranges::none_of(tenure.followers, is_from_before_loss)) return false;
  if (set.is_new) return true;
  return std::ranges::none_of(tenure.followers, is_member_since_loss) &&
         !planted(Bug::kResumeSkipsComparing) && !planted(Bug::kStampFromBeforeLossCounts);
}

bool relies_on_stamps(const Tenure& tenure) {
  if (has_set_gone_back(tenure) && !planted(Bug::kDoubtTrustsMembers)) return true;
  return std::ranges::none_of(tenure.followers, [&](const Follower& follower) {
    return is_trusted_member(tenure.set, follower);
  });
}

// An operator has said that the copies which this server lacks are gone. The word holds only for
// the tenures that had begun by then, since the server may have been filled before a later one.
bool is_written_off(const Context& context, const Tenure& tenure, const Follower& follower) {
  const auto word = context.lost_disks.find(follower.server);
  return word != context.lost_disks.end() &&
         (tenure.token <= word->second || planted(Bug::kWordAboutDiskLasts));
}

bool owes_answer(const Context& context, const Tenure& tenure, const Follower& follower) {
  return !follower.has_answered() &&
         !(follower.silence >= context.pace.patience && is_written_off(context, tenure, follower));
}

bool have_members_answered(const Context& context, const Tenure& tenure) {
  return std::ranges::none_of(tenure.followers, [&](const Follower& follower) {
    return is_member(follower) && owes_answer(context, tenure, follower);
  });
}

// The rest of two stamps may differ just because the last primary had not yet stamped both.
bool have_same_data(const Follower& one, const Follower& other) {
  if (planted(Bug::kCompareWholeStamps)) return one.stamp == other.stamp;
  return one.stamp.last_write == other.stamp.last_write || planted(Bug::kSkipComparingLastWrites);
}

// A recovery makes versions go back, so a stamp from before it may have the number by chance.
bool has_sets_version(const Set& set, const Follower& follower) {
  const Stamp stamp = stamp_of(set, follower);
  const Epoch lost_through = planted(Bug::kStampFromBeforeLossCounts) ? Epoch() : set.lost_through;
  return is_member(follower) && stamp.version == set.version && stamp.token > lost_through;
}

// A member wins a tie, since another copy may have a write's stamp without its data. Among members
// the primary's own copy wins, so that the shard need not move.
const Follower* newest_copy(const Tenure& tenure, ServerId self, bool among_members) {
  const auto rank = [&](const Follower& follower) {
    return std::tuple(stamp_of(tenure.set, follower), is_member(follower), follower.server == self);
  };
  const Follower* newest = nullptr;
  for (const Follower& follower : tenure.followers) {
    if (among_members && !is_member(follower)) continue;
    if (newest == nullptr || rank(follower) > rank(*newest)) newest = &follower;
  }
  return newest;
}

// How far a takeover looks before it goes on.
enum class Scope : uint8_t {
  kMembers,    // No other server can have an acknowledged write that every member lacks.
  kReachable,  // It goes on from the members, but first fences every server that answers in time.
  kEveryone,   // Any server may have the newest copy, so every one must answer.
};

// Rule 11.
Scope scope_of(const Context& context, const Tenure& tenure) {
  const Set& set = tenure.set;
  if (has_set_gone_back(tenure) && relies_on_stamps(tenure)) return Scope::kEveryone;
  if (!set.is_new && !relies_on_stamps(tenure)) return Scope::kMembers;
  if (!have_members_answered(context, tenure)) return Scope::kMembers;
  // The operator has chosen a copy. If there is none, its disk may only be unmounted.
  if (tenure.is_reset && !planted(Bug::kResetAsksNobody))
    return has_member_with_stamp(tenure) ? Scope::kReachable : Scope::kEveryone;
  if (set.is_new) {
    const bool may_be_added_again = set.lost_through != Epoch(0) && !has_member_with_stamp(tenure);
    return may_be_added_again && !planted(Bug::kAddedShardAsksNobody) ? Scope::kReachable
                                                                      : Scope::kMembers;
  }
  const bool is_any_recent = std::ranges::any_of(
      tenure.followers, [&](const Follower& follower) { return has_sets_version(set, follower); });
  return is_any_recent || planted(Bug::kRestartedMembersSuffice) ? Scope::kMembers
                                                                 : Scope::kEveryone;
}

// The servers whose answers the takeover still waits for.
Servers silent_servers(const Context& context, const Tenure& tenure, Scope scope) {
  Servers silent;
  for (const Follower& one : tenure.followers) {
    // The pod may have excused a home from the new set of a shard that was added again.
    const bool gets_more_time = one.silence < context.pace.patience ||
                                (!tenure.is_reset && has(tenure.set.homes, one.server));
    const bool is_in_scope = is_member(one) || scope == Scope::kEveryone ||
                             (scope == Scope::kReachable && gets_more_time);
    if (is_in_scope && owes_answer(context, tenure, one)) silent.push_back(one.server);
  }
  return silent;
}

// A blank disk may only be unmounted, and have the newest copy, while the others are old snapshots.
// So a takeover that relies on stamps waits for each member that is blank, and for each such home
// too unless the members suffice. Only an operator's word, or a stamp, ends that wait.
Servers missing_disks(const Context& context, const Tenure& tenure, Scope scope) {
  const Set& set = tenure.set;
  const Stamp newest = stamp_of(set, *newest_copy(tenure, {}, scope != Scope::kEveryone));
  // Nothing has been acknowledged under a new set, so its blank members have lost nothing.
  if (set.is_new && !set.is_in_doubt && (scope != Scope::kEveryone || newest.is_blank())) return {};
  if (planted(newest.is_blank() ? Bug::kBlankSetBeginsEmpty : Bug::kBlankDiskIsAnAnswer)) return {};
  const auto is_as_far = [&](const Follower& one) {
    return has_stamp(set, one) && one.stamp.last_write == newest.last_write;
  };
  const size_t found = std::ranges::count_if(tenure.followers, is_as_far);
  // A blank home is a new one if the shard has only just begun, or a whole set of copies agree. But
  // after a loss those may all have been dropped since.
  const bool are_blank_homes_new =
      !has_set_gone_back(tenure) && !newest.is_blank() &&
      (newest.version == 0 || found >= std::max<size_t>(set.homes.size(), 2));
  const bool counts_homes = scope == Scope::kEveryone && !are_blank_homes_new;
  // A copy that a primary has had erased is on no other disk of its server. But it was erased
  // because the shard had moved, so enough copies from that time on must have been found.
  const bool are_enough_found = found >= copies_needed(context, set);
  const auto has_moved_away = [&](const Follower& one) {
    const Epoch erased_under = one.stamp.erased_under();
    return are_enough_found && erased_under != Epoch(0) && erased_under <= newest.token;
  };
  Servers missing;
  for (const Follower& one : tenure.followers) {
    const bool may_have_had_it = is_member(one) || (counts_homes && has(set.homes, one.server));
    if (may_have_had_it && one.has_answered() && !has_stamp(set, one) && !has_moved_away(one) &&
        !is_written_off(context, tenure, one))
      missing.push_back(one.server);
  }
  return missing;
}

// A restored pod has only the servers of its backup. A later one may have the newest copy, and the
// primary that first filled it has noted its id.
std::optional<ServerId> unknown_server(const Tenure& tenure, Scope scope) {
  if (scope != Scope::kEveryone || planted(Bug::kRestoreForgetsServers)) return std::nullopt;
  uint16_t highest = 0;
  for (const Follower& one : tenure.followers) {
    if (one.stamp.token <= tenure.set.lost_through && !is_of_other_shard(tenure.set, one.stamp))
      highest = std::max(highest, one.stamp.lineage.highest_server);
  }
  return highest < tenure.server_ids ? std::nullopt : std::optional(ServerId(highest));
}

// Unless every disk that may matter has shown its copy, one may turn up with writes that the shard
// is about to go on without.
void fork_unless_proven(const Context& context, Shard& shard, const Follower& source) {
  Tenure& tenure = shard.tenure;
  const Set& set = tenure.set;
  const auto is_given_up = [&](const Follower& one) {
    return !has_stamp(set, one) && is_written_off(context, tenure, one);
  };
  const bool follows_loss =
      has_set_gone_back(tenure) || (set.is_new && set.lost_through != Epoch(0));
  if (!tenure.is_reset && !follows_loss &&
      !(relies_on_stamps(tenure) && std::ranges::any_of(tenure.followers, is_given_up)))
    return;
  fork_history(tenure, source.stamp);
  // The record may be decided unheard, and this copy's next primary then takes it on trust.
  if (source.server == context.self) shard.copy.stamp.lineage.history = tenure.history;
}

// Only a lookup tells a reset from a new shard that has one home.
bool may_be_reset_unawares(const Tenure& tenure) {
  const Set& set = tenure.set;
  return set.is_new && !set.is_in_doubt && set.version > 0 && set.members.size() == 1 &&
         !tenure.knows_if_reset;
}

// Returns whether every server that the takeover has to hear beside the members has answered.
bool has_heard_other_servers(Context& context, Shard& shard, Scope scope) {
  Tenure& tenure = shard.tenure;
  if (scope == Scope::kMembers) return true;
  if (tenure.knows_servers) return silent_servers(context, tenure, scope).empty();
  if (!std::exchange(tenure.has_asked_for_servers, true)) {
    context.output.lookup.wants_servers = true;
    context.look_up(shard);
  }
  return false;
}

// Only this tenure can tell that a copy of the earlier history is merely behind.
void tell_covered_copies(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  for (Follower& one : tenure.followers) {
    if (!is_member(one) && has_stamp(tenure.set, one) && !may_have_other_writes(tenure, one.stamp))
      send(context, shard, one, {.kind = Ask::Kind::kCovered});
  }
}

void begin_serving(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  const Stamp source = std::ranges::find_if(tenure.followers, is_member)->stamp;
  tenure.last_write = tenure.inherited = source.last_write;
  if (tenure.has_forked) {
    tell_covered_copies(context, shard);
  } else {
    tenure.history = source.lineage.history;
  }
  tenure.remove_if([](const Follower& follower) { return !is_member(follower); });
  if (tenure.followers.capacity() > 3) tenure.followers.shrink_to_fit();
  for (Follower& follower : tenure.followers) {
    follower.sent_count = tenure.last_write.count;
    follower.is_stamp_sent = false;
  }
  tenure.phase = Tenure::Phase::kServing;
  tenure.may_need_change = true;
  say_taken_over(context, shard);
}

void record(Context& context, Shard& shard, auto is_kept) {
  Tenure& tenure = shard.tenure;
  if (tenure.was_refused && context.since(tenure.asked_at) < context.pace.patience) return;
  for (Follower& follower : tenure.followers) follower.is_asked_for = is_kept(follower);
  tenure.phase = Tenure::Phase::kRecording;
  ask_for_change(context, shard);
}

// Returns whether the trusted members differ, and have begun to catch up.
bool catches_up(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  Follower* furthest = nullptr;
  Follower* hindmost = nullptr;
  for (Follower& one : tenure.followers) {
    if (!is_trusted_member(tenure.set, one)) continue;
    const auto rank = [&](const Follower& of) {
      return std::pair(of.stamp.last_write, of.server == context.self);
    };
    if (furthest == nullptr || rank(one) > rank(*furthest)) furthest = &one;
    if (hindmost == nullptr || rank(one) < rank(*hindmost)) hindmost = &one;
  }
  if (tenure.has_caught_up || furthest == nullptr || have_same_data(*furthest, *hindmost))
    return false;
  for (Follower& one : tenure.followers) one.is_catching_up = is_trusted_member(tenure.set, one);
  begin_catch_up(context, shard, *furthest, *hindmost);
  return true;
}

// Rule 9. Each member that has run all along has every answered write, so any group of them that
// agree will do. The best one takes writes without a fill, and then has the primary's own copy.
void keep_trusted_members(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  const auto agrees_with = [&](const Follower& one) {
    return [&](const Follower& other) {
      return is_trusted_member(tenure.set, other) && have_same_data(one, other);
    };
  };
  const bool needs_record = tenure.source == Tenure::Source::kClaim ||
                            (tenure.set.is_new && !planted(Bug::kServeWhileSetIsNew));
  const auto agrees_with_first = agrees_with(tenure.followers[0]);
  const auto is_in_step = [&](const Follower& one) {
    return agrees_with_first(one) || (tenure.is_reset && !is_member(one));
  };
  if (!needs_record && std::ranges::all_of(tenure.followers, is_in_step))
    return begin_serving(context, shard);

  const Follower* best = nullptr;
  std::tuple<bool, bool, size_t, WriteId> best_rank;
  for (const Follower& follower : tenure.followers) {
    if (is_member(follower) && !follower.has_answered() && !is_given_up(context, follower)) return;
    if (!is_trusted_member(tenure.set, follower)) continue;
    const size_t size = std::ranges::count_if(tenure.followers, agrees_with(follower));
    const bool is_own = follower.server == context.self;
    // An interim primary may ask for no set without its own copy.
    const bool suffices = tenure.source == Tenure::Source::kClaim
                              ? is_own
                              : size >= copies_needed(context, tenure.set);
    const std::tuple rank(suffices, is_own, size, follower.stamp.last_write);
    if (best == nullptr || rank > best_rank)
      std::tie(best, best_rank) = std::tuple(&follower, rank);
  }
  if (catches_up(context, shard)) return;
  if (gives_pod_its_turn(context, shard) || gives_way(context, shard)) return;
  fork_unless_proven(context, shard, *best);
  record(context, shard, agrees_with(*best));
}

bool is_member_that_answered(const Follower& one) { return is_member(one) && one.has_answered(); }

// The record ends `is_new`, so a failover just after it would leave a used set of blank disks.
// A silent member has been written off. It leaves the set, so that no copy is erased unseen.
void begin_empty(Context& context, Shard& shard) {
  if (planted(Bug::kRecordBeforeFirstStamp)) return record(context, shard, is_member);
  shard.tenure.phase = Tenure::Phase::kBeginning;
  for (Follower& follower : shard.tenure.followers) {
    follower.is_asked_for = is_member_that_answered(follower);
    if (follower.is_asked_for) send(context, shard, follower, {.kind = Ask::Kind::kBegin});
  }
}

void advance_beginning(Context& context, Shard& shard) {
  const Tenure& tenure = shard.tenure;
  const auto is_kept = [](const Follower& one) { return is_member(one) && one.is_asked_for; };
  const bool have_all_begun = std::ranges::all_of(tenure.followers, [&](const Follower& follower) {
    return !is_kept(follower) || follower.stamp.token == tenure.token;
  });
  if (have_all_begun) record(context, shard, is_kept);
}

// Rule 11.
void keep_newest_copy(Context& context, Shard& shard, Scope scope) {
  Tenure& tenure = shard.tenure;
  const Set& set = tenure.set;
  const bool is_hasty = planted(Bug::kFirstRecentMemberWins) &&
                        std::ranges::any_of(tenure.followers, [&](const Follower& follower) {
                          return has_sets_version(set, follower);
                        });
  if (!have_members_answered(context, tenure) && !is_hasty) return;
  if (unknown_server(tenure, scope) || !missing_disks(context, tenure, scope).empty()) return;

  // Only a reset passes over a copy that has been found outside the set.
  const bool among_members =
      scope == Scope::kMembers || (scope == Scope::kReachable && tenure.is_reset);
  const Follower& newest = *newest_copy(tenure, context.self, among_members);
  if (!has_stamp(set, newest)) {
    const auto may_have_data = [&](const Follower& one) { return may_be_of_lost_shard(set, one); };
    if (std::ranges::any_of(tenure.followers, may_have_data) ||
        std::ranges::none_of(tenure.followers, is_member_that_answered))
      return;
    fork_unless_proven(context, shard, newest);
    return begin_empty(context, shard);
  }
  if (planted(Bug::kNewestMustBeMember) && !is_member(newest)) return;
  fork_unless_proven(context, shard, newest);
  // A restarted copy may have a part of a write, so one is kept and the others are filled from it.
  record(context, shard, [&](const Follower& follower) {
    return &follower == &newest ||
           (planted(Bug::kKeepEqualRestartedCopies) && follower.stamp == newest.stamp);
  });
}

}  // namespace

bool compares_all_servers(const Context& context, const Tenure& tenure) {
  return !may_be_reset_unawares(tenure) && scope_of(context, tenure) != Scope::kMembers;
}

// The list of servers also brings the operator's word about disks. That list costs the pod more
// than a lookup, so a takeover that only waits for its members asks for it seldom.
bool wants_servers(Context& context, const Tenure& tenure) {
  if (tenure.is_serving()) return false;
  if (compares_all_servers(context, tenure)) return true;
  const Tick since = context.since(std::max(tenure.stirred_at, context.servers_asked_at));
  if (since < context.pace.between_samples) return false;
  context.servers_asked_at = context.now;
  return true;
}

void advance_takeover(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  if (tenure.phase == Tenure::Phase::kCatchingUp) advance_catch_up(context, shard);
  if (tenure.phase == Tenure::Phase::kCatchingUp || tenure.phase == Tenure::Phase::kRecording ||
      tenure.set.members.empty())
    return;
  if (tenure.followers.size() < tenure.set.members.size() || tenure.may_need_change) {
    tenure.may_need_change = false;
    for (const ServerId server : tenure.set.members) {
      if (tenure.find(server) == nullptr) fence(context, shard, server, Follower::Role::kMember);
    }
    fence_restarted_copies(context, shard);
  }
  if (tenure.phase == Tenure::Phase::kBeginning) return advance_beginning(context, shard);
  if (may_be_reset_unawares(tenure)) {
    if (!std::exchange(tenure.has_asked_if_reset, true)) context.look_up(shard);
    return;
  }
  const Scope scope = scope_of(context, tenure);
  if (!has_heard_other_servers(context, shard, scope)) return;
  relies_on_stamps(tenure) ? keep_newest_copy(context, shard, scope)
                           : keep_trusted_members(context, shard);
}

void conclude_takeover(Context& context, Shard& shard, bool is_decided) {
  Tenure& tenure = shard.tenure;
  tenure.phase = Tenure::Phase::kFencing;
  tenure.is_asking = false;
  // A view or an operator may have shrunk the set again, and nobody else can have added to it.
  const bool are_all_kept = std::ranges::all_of(tenure.set.members, [&](ServerId server) {
    const Follower* follower = tenure.find(server);
    return follower != nullptr && follower->is_asked_for;
  });
  if (!is_decided || !are_all_kept) return;
  // A successor trusts a restarted copy only once it has been stamped.
  tenure.wants_stamps = true;
  begin_serving(context, shard);
}

void compare_with_servers(Context& context, Shard& shard, const LookupAnswer& answer) {
  Tenure& tenure = shard.tenure;
  const std::vector<ServerId>& servers = answer.servers;
  tenure.server_ids = answer.server_ids;
  const bool asks_only_homes =
      planted(tenure.set.is_in_doubt ? Bug::kDoubtAsksOnlyHomes : Bug::kSearchAsksOnlyHomes);
  tenure.knows_servers = true;
  // A server that has been removed is waited for no longer, and could not be made the set.
  tenure.remove_if([&](const Follower& follower) {
    return !is_member(follower) && std::ranges::count(servers, follower.server) == 0;
  });
  for (const ServerId server : servers) {
    if (tenure.find(server) == nullptr && (!asks_only_homes || has(tenure.set.homes, server)))
      fence(context, shard, server, Follower::Role::kCompared);
  }
}

void fence_restarted_copies(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  for (const Follower& follower : tenure.followers) {
    if (!follower.is_cut_off) continue;
    tenure.phase = Tenure::Phase::kFencing;
    fence(context, shard, follower.server, follower.role);
  }
}

Notice trouble_of_takeover(const Context& context, const Shard& shard) {
  const Tenure& tenure = shard.tenure;
  const auto listing = [&](Trouble trouble, auto is_listed) {
    Notice notice{shard.id, trouble};
    for (const Follower& follower : tenure.followers) {
      if (is_listed(follower)) notice.servers.push_back(follower.server);
    }
    if (notice.servers.empty()) notice.trouble = Trouble::kNone;
    return notice;
  };
  const auto is_silent = [](const Follower& follower) { return follower.silence >= Pace::kBrief; };
  if (tenure.set.members.empty()) return {shard.id, Trouble::kNoHomes};
  if (tenure.was_refused) return {shard.id, Trouble::kChangeRefused, asked_for(tenure)};
  if (tenure.phase == Tenure::Phase::kRecording || !relies_on_stamps(tenure)) return {shard.id};
  if (may_be_reset_unawares(tenure)) return {shard.id};
  if (!have_members_answered(context, tenure) || tenure.phase == Tenure::Phase::kBeginning) {
    return listing(Trouble::kAwaitsMembers,
                   [&](const Follower& one) { return is_member(one) && is_silent(one); });
  }
  // A reset would not end this wait, so it is told before a blank disk.
  Notice strangers = listing(Trouble::kEarlierShard, [&](const Follower& one) {
    return may_be_of_lost_shard(tenure.set, one);
  });
  if (!strangers.servers.empty() &&
      stamp_of(tenure.set, *newest_copy(tenure, {}, false)).is_blank())
    return strangers;
  const Scope scope = scope_of(context, tenure);
  if (scope != Scope::kMembers && !tenure.knows_servers) return {shard.id};
  if (const std::optional<ServerId> unknown = unknown_server(tenure, scope))
    return {shard.id, Trouble::kUnknownServer, {*unknown}};
  const Servers silent = silent_servers(context, tenure, scope);
  if (const Servers missing = missing_disks(context, tenure, scope); !missing.empty()) {
    const Follower& newest = *newest_copy(tenure, {}, scope != Scope::kEveryone);
    return {shard.id,
            Trouble::kBlankDisk,
            missing,
            silent,
            has_stamp(tenure.set, newest) ? std::optional(newest.server) : std::nullopt,
            tenure.set.version,
            has_set_gone_back(tenure)};
  }
  if (!silent.empty()) {
    return listing(Trouble::kAwaitsServers, [&](const Follower& one) {
      return has(silent, one.server) &&
             (scope == Scope::kEveryone ? is_silent(one) : one.silence >= context.pace.patience);
    });
  }
  const Notice of_members = listing(Trouble::kAwaitsMembers, [&](const Follower& one) {
    return is_member(one) && !one.has_answered();
  });
  return of_members.trouble != Trouble::kNone ? of_members : strangers;
}

}  // namespace tenure::replica
