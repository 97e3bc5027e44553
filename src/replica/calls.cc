#include "replica/calls.h"

#include "base/planted.h"
#include "replica/copy.h"
#include "replica/followers.h"
#include "replica/lineage.h"

namespace tenure::replica {
namespace {

constexpr size_t kMostSpareTraffic = 1024;

void answer(Context& context, Call& call, Outcome outcome) {
  if (call.kind == Call::Kind::kErase) return;
  context.output.answers.push_back(
      {call.id, outcome, outcome == Outcome::kDone ? std::move(call.result) : Data()});
}

void drop_traffic_if_empty(Context& context, Tenure& tenure) {
  if (!tenure.traffic || tenure.traffic->size() > 0) return;
  if (context.spare_traffic.size() < kMostSpareTraffic)
    context.spare_traffic.push_back(std::move(tenure.traffic));
  tenure.traffic.reset();
}

// Results come from the primary's own copy, so it begins nothing unless that is a member.
bool takes_calls(const Context& context, const Tenure& tenure) {
  return has(tenure.set.members, context.self) && !tenure.is_releasing;
}

// A read sees every write that has begun, and so is answered only once all copies have those.
void begin_call(Context& context, Shard& shard, Call call) {
  Tenure& tenure = shard.tenure;
  tenure.wants_stamps = true;
  if (call.kind == Call::Kind::kWrite) {
    tenure.last_write = {tenure.token, tenure.last_write.count + 1};
    call.count = tenure.last_write.count;
    call.number = tenure.set.version;
    tenure.traffic->writes.push_back(std::move(call));
    return;
  }
  call.count = tenure.last_write.count;
  call.number = ++tenure.round;
  if (call.kind == Call::Kind::kRead) {
    feed(context, shard, *tenure.find(context.self));
    read_copy(context, shard, call.data, call.number);
  }
  tenure.traffic->reads.push_back(std::move(call));
}

// Reads pass the writes that wait for more copies.
void begin_waiting_calls(Context& context, Shard& shard) {
  Traffic::Calls& waiting = shard.tenure.traffic->waiting;
  if (waiting.empty()) return;
  if (!takes_calls(context, shard.tenure)) return refuse_waiting_calls(context, shard);
  const bool may_write = may_begin_write(context, shard);
  if (!std::exchange(shard.tenure.traffic->has_waiting_read, false) && !may_write) return;
  auto kept = waiting.begin();
  for (Call& call : waiting) {
    if (may_write || call.kind != Call::Kind::kWrite) {
      begin_call(context, shard, std::move(call));
    } else {
      std::swap(*kept++, call);
    }
  }
  waiting.erase(kept, waiting.end());
}

// What every copy that could be in the set has confirmed.
struct Confirmed {
  uint64_t count = UINT64_MAX;
  uint64_t round = UINT64_MAX;
  bool is_stamp = true;
};

Confirmed confirmed_by_all(const Context& context, const Tenure& tenure) {
  Confirmed all;
  for (const Follower& follower : tenure.followers) {
    if (!follower.holds_answers_up() || is_wrongly_passed_over(context, follower)) continue;
    const bool is_added = follower.role == Follower::Role::kJoining;
    if (!is_added || !planted(Bug::kWritesSkipAddedCopy)) {
      all.count = std::min(all.count, follower.stamp.last_write.count);
      all.is_stamp &= is_stamped(tenure, follower);
    }
    if ((is_added && planted(Bug::kReadsSkipAddedCopy)) ||
        (follower.server != context.self && planted(Bug::kReadsAskNobody)))
      continue;
    all.round = std::min(all.round, follower.round);
  }
  return all;
}

void note_if_last_write_is_safe(const Context& context, Shard& shard) {
  if (shard.copy.is_last_write_safe) return;
  const Tenure& tenure = shard.tenure;
  const auto has_it = [&](const Follower& one) {
    return one.holds_answers_up() && one.stamp.last_write == shard.copy.stamp.last_write;
  };
  shard.copy.is_last_write_safe =
      std::ranges::count_if(tenure.followers, has_it) >= copies_needed(context, tenure.set);
}

// A copy reports a job only after its result, so a result is missing only if the own copy has left.
void answer_writes(Context& context, Tenure& tenure, const Confirmed& all) {
  Traffic& traffic = *tenure.traffic;
  if (tenure.set.members.size() < copies_needed(context, tenure.set)) return;
  for (Call& write : traffic.writes) {
    if (write.count > all.count) break;
    if (write.count <= traffic.acknowledged) continue;
    traffic.acknowledged = write.count;
    traffic.seen = std::max(traffic.seen, write.count);
    answer(context, write, write.result ? Outcome::kDone : Outcome::kUnknown);
  }
}

void forget_writes(Tenure& tenure) {
  Traffic& traffic = *tenure.traffic;
  uint64_t through = traffic.acknowledged;
  for (const Follower& follower : tenure.followers) {
    const bool has_yet_to_begin =
        follower.role == Follower::Role::kFilling && tenure.fill->piece == 0;
    if (!has_yet_to_begin)
      through = std::min({through, follower.stamp.last_write.count, follower.sent_count});
  }
  const auto first_kept = std::ranges::upper_bound(traffic.writes, through, {}, &Call::count);
  traffic.writes.erase(traffic.writes.begin(), first_kept);
}

// Rule 12. The round has shown that every member still has its copy and obeys.
void let_erase(Context& context, const Shard& shard, const Call& call) {
  const Tenure& tenure = shard.tenure;
  if (!tenure.set.is_at_home() || tenure.find(call.asker) != nullptr) return;
  const Stamp stamp{.token = tenure.token, .lineage = lineage_of(tenure)};
  context.peers.send(call.asker,
                     Ask{Ask::Kind::kErase, shard.id, call.id, 0, stamp, {}, call.sets_aside}, {});
}

bool would_show_lone_write(const Context& context, const Shard& shard) {
  const Set& set = shard.tenure.set;
  return set.members.size() < copies_needed(context, set) && !shard.copy.is_last_write_safe &&
         shard.copy.stamp.last_write.count > 0 && !planted(Bug::kReadsShowLoneWrite);
}

// An operator may reset a set that is too small to take writes without stopping its daemons, and
// the new primary may be unable to fence any member. So the pod confirms such a tenure for each
// read.
bool awaits_pods_word(Context& context, Shard& shard, const Call& read) {
  const Tenure& tenure = shard.tenure;
  Traffic& traffic = *tenure.traffic;
  if (tenure.set.members.size() >= copies_needed(context, tenure.set) ||
      read.number <= traffic.confirmed_round || !read.result || planted(Bug::kShortSetReadsUnasked))
    return false;
  if (traffic.lookup == 0) {
    traffic.lookup = context.next_lookup;
    traffic.round_of_lookup = tenure.round;
    context.look_up(shard);
  } else if (context.since(shard.looked_up_at) >= context.pace.between_probes) {
    context.look_up(shard);
  }
  context.watch(shard);
  return true;
}

void answer_reads(Context& context, Shard& shard, const Confirmed& all) {
  Traffic& traffic = *shard.tenure.traffic;
  const bool awaits_results = has(shard.tenure.set.members, context.self);
  auto read = traffic.reads.begin();
  for (; read != traffic.reads.end(); ++read) {
    if (read->count > all.count || read->number > all.round) break;
    if (read->kind == Call::Kind::kErase) {
      let_erase(context, shard, *read);
      continue;
    }
    if ((!read->result && awaits_results) || awaits_pods_word(context, shard, *read)) break;
    traffic.seen = std::max(traffic.seen, read->count);
    const bool is_done = read->result && !would_show_lone_write(context, shard);
    answer(context, *read, is_done ? Outcome::kDone : Outcome::kNotPrimary);
  }
  traffic.reads.erase(traffic.reads.begin(), read);
}

}  // namespace

void submit(Context& context, Shard& shard, Call call) {
  std::unique_ptr<Traffic>& traffic = shard.tenure.traffic;
  if (!traffic && context.spare_traffic.empty()) {
    traffic = std::make_unique<Traffic>();
  } else if (!traffic) {
    traffic = std::move(context.spare_traffic.back());
    context.spare_traffic.pop_back();
    traffic->acknowledged = traffic->seen = traffic->confirmed_round = traffic->lookup = 0;
  }
  // Writes that wait for more copies must leave room for reads.
  const size_t open = call.kind == Call::Kind::kWrite || !shard.tenure.is_serving()
                          ? traffic->size()
                          : traffic->reads.size();
  if (open >= context.options.most_open_calls) return answer(context, call, Outcome::kBusy);
  traffic->has_waiting_read |= call.kind != Call::Kind::kWrite;
  call.came_at = context.now;
  traffic->waiting.push_back(std::move(call));
}

void advance_calls(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  if (tenure.traffic) begin_waiting_calls(context, shard);
  const bool has_reads = tenure.traffic && !tenure.traffic->reads.empty();
  for (Follower& follower : tenure.followers) {
    feed(context, shard, follower);
    if (has_reads && follower.holds_answers_up() && !follower.is_cut_off &&
        follower.sent_round < tenure.traffic->reads.back().number)
      check(context, shard, follower);
  }
  note_if_last_write_is_safe(context, shard);
  if (!tenure.traffic) return;
  if (const Confirmed all = confirmed_by_all(context, tenure); all.is_stamp) {
    answer_writes(context, tenure, all);
    if (!holds_reads_up(context, shard)) answer_reads(context, shard, all);
  }
  forget_writes(tenure);
  drop_traffic_if_empty(context, tenure);
}

void note_tenure_confirmed(Tenure& tenure, uint64_t lookup) {
  Traffic* traffic = tenure.traffic.get();
  if (traffic == nullptr || traffic->lookup == 0 || lookup < traffic->lookup) return;
  traffic->confirmed_round = traffic->round_of_lookup;
  traffic->lookup = 0;
}

void note_result(Shard& shard, const OpenJob& job, const Data& result) {
  if (!shard.tenure.traffic) return;
  Traffic& traffic = *shard.tenure.traffic;
  const bool is_write = job.kind == Job::Kind::kWrite;
  Traffic::Calls& calls = is_write ? traffic.writes : traffic.reads;
  const uint64_t wanted = is_write ? job.stamp.last_write.count : job.number;
  const auto key = is_write ? &Call::count : &Call::number;
  const auto call = std::ranges::lower_bound(calls, wanted, {}, key);
  if (call != calls.end() && (*call).*key == wanted) call->result = result;
}

void withdraw_waiting_writes(Context& context, Shard& shard) {
  if (!shard.tenure.traffic) return;
  Traffic::Calls& waiting = shard.tenure.traffic->waiting;
  const auto is_write = [](const Call& call) { return call.kind == Call::Kind::kWrite; };
  for (Call& call : waiting) {
    if (is_write(call)) answer(context, call, Outcome::kBusy);
  }
  waiting.erase(std::remove_if(waiting.begin(), waiting.end(), is_write), waiting.end());
  drop_traffic_if_empty(context, shard.tenure);
}

void refuse_waiting_calls(Context& context, Shard& shard) {
  if (!shard.tenure.traffic) return;
  Traffic::Calls& waiting = shard.tenure.traffic->waiting;
  for (Call& call : waiting) answer(context, call, Outcome::kNotPrimary);
  waiting.clear();
  shard.tenure.traffic->has_waiting_read = false;
  drop_traffic_if_empty(context, shard.tenure);
}

// A write that has begun cannot be taken back, and stays until its copies have it or are dropped.
void expire_waiting_calls(Context& context, Shard& shard) {
  if (!shard.tenure.traffic) return;
  Traffic& traffic = *shard.tenure.traffic;
  const auto expire = [&](Traffic::Calls& calls) {
    auto call = calls.begin();
    for (; call != calls.end() && context.since(call->came_at) >= context.pace.life_of_waiting_call;
         ++call)
      answer(context, *call, Outcome::kBusy);
    calls.erase(calls.begin(), call);
  };
  expire(traffic.waiting);
  if (holds_reads_up(context, shard)) expire(traffic.reads);
  traffic.has_waiting_read &= !traffic.waiting.empty();
  drop_traffic_if_empty(context, shard.tenure);
}

void abandon_begun_calls(Context& context, Shard& shard) {
  if (!shard.tenure.traffic) return;
  Traffic& traffic = *shard.tenure.traffic;
  for (Call& write : traffic.writes) {
    if (write.count > traffic.acknowledged) answer(context, write, Outcome::kUnknown);
  }
  for (Call& read : traffic.reads) answer(context, read, Outcome::kNotPrimary);
  traffic.writes.clear();
  traffic.reads.clear();
  traffic.acknowledged = traffic.seen = traffic.confirmed_round = traffic.lookup = 0;
  drop_traffic_if_empty(context, shard.tenure);
}

bool has_begun_calls(const Tenure& tenure) {
  if (!tenure.traffic) return false;
  const Traffic& traffic = *tenure.traffic;
  return !traffic.reads.empty() ||
         (!traffic.writes.empty() && traffic.writes.back().count > traffic.acknowledged);
}

bool has_open_read(const Tenure& tenure) {
  return tenure.traffic && (!tenure.traffic->reads.empty() || tenure.traffic->has_waiting_read);
}

bool may_begin_write(const Context& context, const Shard& shard) {
  const Tenure& tenure = shard.tenure;
  return tenure.is_serving() && takes_calls(context, tenure) &&
         tenure.set.members.size() >= copies_needed(context, tenure.set);
}

// A primary that has left the set cannot mend it, and turns such reads away instead.
bool holds_reads_up(const Context& context, const Shard& shard) {
  return would_show_lone_write(context, shard) && has(shard.tenure.set.members, context.self);
}

bool has_all_answered(const Tenure& tenure, const Follower& follower) {
  return !tenure.traffic || follower.stamp.last_write.count >= tenure.traffic->seen;
}

}  // namespace tenure::replica
