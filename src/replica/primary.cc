#include "replica/primary.h"

#include "replica/calls.h"
#include "replica/catch_up.h"
#include "replica/fills.h"
#include "replica/followers.h"
#include "replica/forerunner.h"
#include "replica/lineage.h"
#include "replica/mending.h"
#include "replica/requests.h"
#include "replica/takeover.h"

namespace tenure::replica {
namespace {

// The calls that wait stay.
void clear_tenure(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  abandon_begun_calls(context, shard);
  if (tenure.fill) end_fill(context, shard);
  if (tenure.trouble != Trouble::kNone) context.output.notices.push_back({shard.id});
  tenure = {.traffic = std::move(tenure.traffic)};
}

// The members then have the same last write, so the successor needs no record. A release that gives
// the shard to this server anew waits for the takeover, since the pod would only ask again.
bool may_release(const Context& context, const Tenure& tenure) {
  if (!tenure.is_serving()) return !tenure.releases_to_self;
  return !has_begun_calls(tenure) || context.since(tenure.stirred_at) >= context.pace.patience;
}

// The pod takes no change from an interim primary that would leave its own copy out.
bool must_step_down(const Context& context, const Tenure& tenure) {
  if (tenure.steps_down) return true;
  if (tenure.source != Tenure::Source::kClaim || !tenure.is_asking) return false;
  const Follower* own = tenure.find(context.self);
  return own == nullptr || !own->is_asked_for;
}

void take_verdict(Context& context, Shard& shard, const Event& event) {
  Tenure& tenure = shard.tenure;
  const bool is_decided = event.kind == Event::Kind::kDecided;
  // Otherwise the set has changed, so the request was merely out of date.
  const bool is_refused = !is_decided && tenure.is_asking &&
                          event.set.version == tenure.set.version &&
                          tenure.asked_version == tenure.set.version;
  adopt_set(context, shard, event.set);
  if (tenure.phase == Tenure::Phase::kRecording) conclude_takeover(context, shard, is_decided);
  if (is_refused) note_refusal(context, shard);
}

// Idle copies are stamped and checked in the slow rounds, so that a failover's first writes have
// the disks and the network to themselves.
void look_after_idle_copies(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  for (const ServerId home : tenure.set.homes) context.peers[home].is_needed = true;
  for (Follower& follower : tenure.followers) {
    Peer& peer = context.peers[follower.server];
    peer.is_needed = true;
    // That member then leaves the mending to this primary, and claims the shard if this one dies.
    if (tenure.source == Tenure::Source::kClaim && follower.has_answered() &&
        follower.server != context.self &&
        (!tenure.set.is_at_home() || !is_stamped(tenure, follower)))
      send(context, shard, follower, {.kind = Ask::Kind::kLookUp});
    if (peer.changes == follower.peer_changes || !follower.has_answered() || follower.is_cut_off)
      continue;
    ++tenure.round;
    check(context, shard, follower);
  }
  tenure.may_need_change = true;
  tenure.wants_stamps |= context.since(tenure.stirred_at) >= context.pace.patience;
}

// No stream tells an interim or a lapsed tenure of its end. A request that stays unanswered may
// mean that this server's process is dead, so that the shard has to be claimed.
void keep_in_touch_with_pod(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  const Tick patience = context.pace.patience;
  const bool is_overdue = tenure.is_asking && context.since(tenure.asked_at) >= patience;
  if (is_overdue && tenure.source == Tenure::Source::kClaim) ask_for_change(context, shard);
  const bool is_stuck = !tenure.is_serving() && context.since(tenure.stirred_at) >= patience;
  // Nor does the stream of a process that hangs. One tenure is looked up now and then to find that.
  const bool is_stream_suspect = shard.looked_up_at <= context.stream_was_behind_at ||
                                 context.since(context.sampled_at) >= context.pace.between_samples;
  if (context.since(shard.looked_up_at) < patience ||
      (!is_overdue && !is_stuck && !tenure.has_resigned && !is_stream_suspect &&
       tenure.source == Tenure::Source::kStream))
    return;
  if (tenure.source == Tenure::Source::kStream) context.sampled_at = context.now;
  context.output.lookup.wants_servers |= tenure.has_forerunner || wants_servers(context, tenure);
  context.look_up(shard);
}

void tell_trouble(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  // The patience may be many seconds, and a client's call should not wait so long unexplained.
  const bool has_waiting_call = tenure.traffic && !tenure.traffic->waiting.empty();
  const Tick quiet = has_waiting_call ? context.pace.between_rounds : context.pace.patience;
  if (tenure.trouble == Trouble::kNone && context.since(tenure.stirred_at) < quiet) return;
  Notice notice = tenure.is_serving() ? trouble_of_serving(context, shard)
                                      : trouble_of_takeover(context, shard);
  uint16_t digest = notice.version;
  for (const ServerId server : notice.servers) digest = mix(digest + server.value + 1);
  for (const ServerId server : notice.silent) digest = mix(digest + kMaxServers + server.value + 1);
  if (notice.newest) digest = mix(digest + 2 * kMaxServers + notice.newest->value + 1);
  if (tenure.trouble == notice.trouble && tenure.trouble_digest == digest) return;
  tenure.trouble = notice.trouble;
  tenure.trouble_digest = digest;
  context.output.notices.push_back(std::move(notice));
}

}  // namespace

void begin_tenure(Context& context, Shard& shard, Epoch token, const Set& set,
                  Tenure::Source source) {
  Tenure& tenure = shard.tenure;
  if (token <= tenure.token) return;
  if (set.born != tenure.set.born) refuse_waiting_calls(context, shard);
  if (tenure.exists()) clear_tenure(context, shard);
  tenure.token = token;
  tenure.set = set;
  tenure.source = source;
  tenure.stirred_at = context.now;
  seek_forerunner(context, shard);
  advance(context, shard);
}

void end_tenure(Context& context, Shard& shard) {
  refuse_waiting_calls(context, shard);
  clear_tenure(context, shard);
  // A recovery may have ended it, and then nobody gains the shard until somebody is proposed.
  shard.needs_lookup = true;
}

void advance(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  if (shard.copy.token > tenure.token) {
    resign(context, shard);
    return end_tenure(context, shard);
  }
  if (!tenure.is_serving() && !awaits_forerunner(context, shard)) advance_takeover(context, shard);
  if (tenure.is_serving()) {
    if (tenure.fill) advance_fill(context, shard);
    advance_calls(context, shard);
    if (tenure.may_need_change) {
      const size_t followers = tenure.followers.size();
      mend_set(context, shard);
      if (tenure.followers.size() < followers) advance_calls(context, shard);
    }
    // One more death leaves a last copy, which answers reads only if it has heard this.
    if (tenure.set.members.size() == context.options.min_copies && !has_begun_calls(tenure))
      tell_settled(context, shard, /*is_slow_round=*/false);
  }
  if (tenure.is_releasing && may_release(context, tenure)) {
    context.output.stream.releases.push_back({shard.id, tenure.token});
    end_tenure(context, shard);
  } else if (must_step_down(context, tenure)) {
    // The other members get their turns first.
    shard.copy.used_at = context.now + context.pace.rivals_takeover;
    end_tenure(context, shard);
  }
}

void take_event(Context& context, Shard& shard, const Event& event) {
  Tenure& tenure = shard.tenure;
  if (event.token != tenure.token) return;
  if (event.kind == Event::Kind::kLost) return end_tenure(context, shard);
  if (event.kind == Event::Kind::kDecided || event.kind == Event::Kind::kRefused) {
    take_verdict(context, shard, event);
  } else {
    adopt_set(context, shard, event.set);
  }
  if (event.kind == Event::Kind::kRelease && !std::exchange(tenure.is_releasing, true)) {
    tenure.releases_to_self = event.server == context.self;
    tenure.stirred_at = context.now;
  }
  advance(context, shard);
}

void take_report(Context& context, Shard& shard, ServerId from, const Report& report,
                 const Data& data) {
  Tenure& tenure = shard.tenure;
  if (report.kind == Report::Kind::kMayErase) {
    if (!tenure.is_serving() || !tenure.set.is_at_home()) return;
    submit(context, shard,
           {.kind = Call::Kind::kErase,
            .sets_aside = may_have_other_writes(tenure, report.stamp),
            .asker = from,
            .id = report.session});
    return advance(context, shard);
  }
  if (report.token != tenure.token) return;
  if (report.kind == Report::Kind::kDeposed) {
    resign(context, shard);
    return end_tenure(context, shard);
  }
  Follower* follower = tenure.find(from);
  if (follower == nullptr) return;
  if (report.kind == Report::Kind::kRecalled || report.kind == Report::Kind::kForgotten) {
    if (report.session == follower->session) take_recalled(context, shard, report, data);
    return advance(context, shard);
  }
  note_report(shard, *follower, report);
  if (follower->role == Follower::Role::kFilling && report.has_data() &&
      report.session == follower->session && report.pieces == tenure.fill->piece)
    note_piece_result(context, shard, data);
  advance(context, shard);
}

void take_result(Shard& shard, const OpenJob& job, const Data& result, bool is_last) {
  const Tenure& tenure = shard.tenure;
  if (job.session != shard.copy.session || shard.copy.token != tenure.token) return;
  if (job.kind == Job::Kind::kWrite || job.kind == Job::Kind::kRead)
    note_result(shard, job, result);
  if (job.kind == Job::Kind::kReadPiece && tenure.fill &&
      tenure.find(tenure.fill->target)->fence == job.number)
    note_piece_read(shard, result, is_last);
}

void tend(Context& context, Shard& shard, bool is_slow_round) {
  Tenure& tenure = shard.tenure;
  if (is_slow_round) look_after_idle_copies(context, shard);
  const bool counts = !is_slow_round || !shard.is_watched;
  const bool is_any_due = counts && count_silence(context, shard, is_slow_round);
  tenure.may_need_change |= tenure.was_refused || tenure.failed_fills > 0;
  advance(context, shard);
  if (!tenure.exists()) return;
  tell_settled(context, shard, is_slow_round);
  keep_in_touch_with_pod(context, shard);
  if (!tenure.has_forerunner) tell_trouble(context, shard);
  expire_waiting_calls(context, shard);
  const bool is_stirring =
      !tenure.is_serving() || tenure.is_asking || tenure.is_releasing || tenure.failed_fills > 0;
  if (is_any_due || tenure.fill ||
      (is_stirring && context.since(tenure.stirred_at) < context.pace.longest_watch))
    context.watch(shard);
}

}  // namespace tenure::replica
