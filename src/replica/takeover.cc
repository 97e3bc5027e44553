#include "replica/takeover.h"

#include "base/planted.h"
#include "replica/catch_up.h"
#include "replica/followers.h"
#include "replica/origin.h"
#include "replica/requests.h"

namespace tenure::replica {
namespace {

bool is_member(const Follower& follower) { return follower.role == Follower::Role::kMember; }

Stamp stamp_of(const Set& set, const Follower& follower) {
  return is_of_other_shard(set, follower.stamp) ? Stamp() : follower.stamp;
}

bool may_be_of_lost_shard(const Set& set, const Follower& follower) {
  return may_be_of_lost_shard(set, follower.stamp);
}

bool is_trusted_member(const Set& set, const Follower& follower) {
  return is_member(follower) && follower.has_run_all_along && !stamp_of(set, follower).is_blank();
}

bool relies_on_stamps(const Tenure& tenure) {
  if (tenure.set.is_in_doubt && !planted(Bug::kDoubtTrustsMembers)) return true;
  return std::ranges::none_of(tenure.followers, [&](const Follower& follower) {
    return is_trusted_member(tenure.set, follower);
  });
}

bool have_members_answered(const Tenure& tenure) {
  return std::ranges::all_of(tenure.followers, [](const Follower& follower) {
    return follower.has_answered() || !is_member(follower);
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

// A blank disk may only be unmounted, and then have the newest copy. So an operator must say what
// became of the members', and of the homes' if the set is in doubt. Otherwise each member has had
// every acknowledged write, and a blank home is most likely a new one. Fewer than `min_copies`
// disks cannot have been alone with such a write.
bool is_a_disk_missing(const Context& context, const Tenure& tenure) {
  const Set& set = tenure.set;
  if ((set.is_new && !set.is_in_doubt) || planted(Bug::kBlankSetBeginsEmpty)) return false;
  if (stamp_of(set, *newest_copy(tenure, {}, !set.is_in_doubt)).is_blank()) return true;
  if (planted(Bug::kBlankDiskIsAnAnswer)) return false;
  const bool compares_all = compares_all_servers(tenure);
  const Stamp newest = stamp_of(set, *newest_copy(tenure, {}, !compares_all));
  // The only member may be a snapshot, and a home that was dropped a moment ago have more. But the
  // other homes of a shard that has only just begun are rightly blank.
  const bool doubts_only_member = context.options.waits_for_every_disk && set.members.size() == 1 &&
                                  newest_copy(tenure, {}, true)->stamp.version != 0;
  const bool counts_homes = compares_all && (set.is_in_doubt || doubts_only_member);
  size_t blank = 0;
  size_t recent = 0;
  for (const Follower& follower : tenure.followers) {
    const Stamp stamp = stamp_of(set, follower);
    const bool counts = is_member(follower) || (counts_homes && has(set.homes, follower.server));
    if (counts && follower.has_answered() && stamp.is_blank()) ++blank;
    if (stamp.token == newest.token && stamp.version == newest.version) ++recent;
  }
  if (context.options.waits_for_every_disk) return blank > 0;
  const size_t needed = copies_needed(context, set);
  return blank >= needed && recent < needed;
}

void begin_serving(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  tenure.remove_if([](const Follower& follower) { return !is_member(follower); });
  if (tenure.followers.capacity() > 3) tenure.followers.shrink_to_fit();
  tenure.last_write = tenure.followers.front().stamp.last_write;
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
  if (!needs_record && std::ranges::all_of(tenure.followers, agrees_with(tenure.followers[0])))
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
  if (!gives_pod_its_turn(context, shard) && !gives_way(context, shard))
    record(context, shard, agrees_with(*best));
}

// The record ends `is_new`, so a failover just after it would leave a used set of blank disks.
void begin_empty(Context& context, Shard& shard) {
  if (planted(Bug::kRecordBeforeFirstStamp)) return record(context, shard, is_member);
  shard.tenure.phase = Tenure::Phase::kBeginning;
  for (Follower& follower : shard.tenure.followers) {
    if (is_member(follower)) send(context, shard, follower, {.kind = Ask::Kind::kBegin});
  }
}

void advance_beginning(Context& context, Shard& shard) {
  const Tenure& tenure = shard.tenure;
  const bool have_all_begun = std::ranges::all_of(tenure.followers, [&](const Follower& follower) {
    return !is_member(follower) || follower.stamp.token == tenure.token;
  });
  if (have_all_begun) record(context, shard, is_member);
}

// Rule 11.
void keep_newest_copy(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  const Set& set = tenure.set;
  const bool is_hasty = planted(Bug::kFirstRecentMemberWins) &&
                        std::ranges::any_of(tenure.followers, [&](const Follower& follower) {
                          return has_sets_version(set, follower);
                        });
  if (!have_members_answered(tenure) && !is_hasty) return;
  const bool compares_all = compares_all_servers(tenure);
  if (compares_all && !tenure.knows_servers) {
    if (std::exchange(tenure.has_asked_for_servers, true)) return;
    context.output.lookup.wants_servers = true;
    return context.look_up(shard);
  }
  if (compares_all && !std::ranges::all_of(tenure.followers, &Follower::has_answered)) return;
  const auto is_unclear = [&](const Follower& one) { return may_be_of_lost_shard(set, one); };
  if (is_a_disk_missing(context, tenure)) return;

  const Follower& newest = *newest_copy(tenure, context.self, /*among_members=*/!compares_all);
  if (stamp_of(set, newest).is_blank()) {
    if (std::ranges::none_of(tenure.followers, is_unclear)) begin_empty(context, shard);
    return;
  }
  if (planted(Bug::kNewestMustBeMember) && !is_member(newest)) return;
  // A restarted copy may have a part of a write, so one is kept and the others are filled from it.
  record(context, shard, [&](const Follower& follower) {
    return &follower == &newest ||
           (planted(Bug::kKeepEqualRestartedCopies) && follower.stamp == newest.stamp);
  });
}

Notice notice_of_blank_disks(const Shard& shard) {
  const Tenure& tenure = shard.tenure;
  const Set& set = tenure.set;
  Notice notice{.shard = shard.id, .trouble = Trouble::kBlankDisk, .version = set.version};
  for (const Follower& one : tenure.followers) {
    if (!one.has_answered()) {
      if (compares_all_servers(tenure)) notice.silent.push_back(one.server);
    } else if (stamp_of(set, one).is_blank() && (is_member(one) || has(set.homes, one.server))) {
      notice.servers.push_back(one.server);
    }
  }
  const Follower& newest = *newest_copy(tenure, {}, /*among_members=*/false);
  if (!stamp_of(set, newest).is_blank()) notice.newest = newest.server;
  return notice;
}

}  // namespace

bool compares_all_servers(const Tenure& tenure) {
  const Set& set = tenure.set;
  if (!relies_on_stamps(tenure)) return false;
  if (set.is_in_doubt) return true;
  if (set.is_new || !have_members_answered(tenure) || planted(Bug::kRestartedMembersSuffice))
    return false;
  return std::ranges::none_of(
      tenure.followers, [&](const Follower& follower) { return has_sets_version(set, follower); });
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
  relies_on_stamps(tenure) ? keep_newest_copy(context, shard)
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

void compare_with_servers(Context& context, Shard& shard, const std::vector<ServerId>& servers) {
  Tenure& tenure = shard.tenure;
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
  if (!have_members_answered(tenure) || tenure.phase == Tenure::Phase::kBeginning) {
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
  const bool have_all_answered =
      tenure.knows_servers && std::ranges::all_of(tenure.followers, &Follower::has_answered);
  if (is_a_disk_missing(context, tenure) &&
      (tenure.knows_servers || !compares_all_servers(tenure)) &&
      (have_all_answered || !tenure.set.is_in_doubt))
    return notice_of_blank_disks(shard);
  if (compares_all_servers(tenure)) return listing(Trouble::kAwaitsServers, is_silent);
  return strangers;
}

}  // namespace tenure::replica
