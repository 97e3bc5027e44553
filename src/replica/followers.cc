#include "replica/followers.h"

#include <bit>

#include "base/check.h"
#include "base/planted.h"
#include "replica/copy.h"
#include "replica/lineage.h"

namespace tenure::replica {
namespace {

// A piece has its place after the write that its stamp names.
uint32_t pieces_before(const Tenure& tenure, const Follower& follower, uint64_t count) {
  if (follower.role != Follower::Role::kFilling) return follower.pieces;
  const Fill& fill = *tenure.fill;
  return count > fill.stamp.last_write.count ? fill.piece : fill.piece - 1;
}

void send_writes(Context& context, Shard& shard, Follower& follower, uint64_t through) {
  Tenure& tenure = shard.tenure;
  while (follower.sent_count < through) {
    const uint64_t count = ++follower.sent_count;
    TENURE_CHECK(tenure.traffic && !tenure.traffic->writes.empty());
    const Traffic::Calls& writes = tenure.traffic->writes;
    TENURE_CHECK(count >= writes.front().count);
    const Call& write = writes[count - writes.front().count];
    follower.is_stamp_sent |= write.number == tenure.set.version;
    const Ask ask{.kind = Ask::Kind::kWrite,
                  .number = pieces_before(tenure, follower, count),
                  .stamp = {tenure.token, write.number, {tenure.token, count}}};
    send(context, shard, follower, ask, write.data);
  }
}

void feed_fill(Context& context, Shard& shard, Follower& follower) {
  Fill& fill = *shard.tenure.fill;
  if (fill.piece == 0) return;
  send_writes(context, shard, follower, fill.stamp.last_write.count);
  if (fill.step != Fill::Step::kSendingPiece) return;
  if (!std::exchange(fill.is_sent, true)) {
    const Ask::Kind kind = fill.is_last ? Ask::Kind::kLastPiece : Ask::Kind::kPiece;
    send(context, shard, follower,
         {.kind = kind,
          .number = fill.piece,
          .stamp = fill.stamp,
          .sets_aside = fill.sets_aside && fill.piece == 1},
         fill.data);
  }
  send_writes(context, shard, follower, shard.tenure.last_write.count);
}

bool lacks_something(const Tenure& tenure, const Follower& follower) {
  if (!follower.has_answered()) return true;
  if (tenure.phase == Tenure::Phase::kBeginning)
    return follower.role == Follower::Role::kMember && follower.stamp.token != tenure.token;
  if (!tenure.is_serving()) return false;
  if (follower.role != Follower::Role::kFilling) {
    return follower.stamp.last_write.count < tenure.last_write.count ||
           (tenure.wants_stamps && !is_stamped(tenure, follower));
  }
  const Fill& fill = *tenure.fill;
  return fill.piece > 0 &&
         (follower.stamp.last_write.count < follower.sent_count ||
          (fill.step == Fill::Step::kSendingPiece && follower.pieces < fill.piece));
}

// Data is sent again only once a report shows that it was lost, since a slow disk is silent too.
void remind(Context& context, Shard& shard, Follower& follower) {
  if (!follower.has_answered())
    return send(context, shard, follower, {.kind = Ask::Kind::kFence, .number = follower.fence});
  if (shard.tenure.phase == Tenure::Phase::kBeginning && lacks_something(shard.tenure, follower))
    send(context, shard, follower, {.kind = Ask::Kind::kBegin});
  ++shard.tenure.round;
  check(context, shard, follower);
}

// Whether the writes after that count can be sent. They always can if the count is from a sound
// copy, since a write is kept until every follower has reported it.
bool can_resume_from(const Tenure& tenure, uint64_t count) {
  if (count >= tenure.last_write.count) return count == tenure.last_write.count;
  return tenure.traffic && !tenure.traffic->writes.empty() &&
         count + 1 >= tenure.traffic->writes.front().count;
}

Servers members_and_homes(const Set& set) {
  Servers all = set.members;
  std::ranges::copy_if(set.homes, std::back_inserter(all),
                       [&](ServerId home) { return !has(set.members, home); });
  return all;
}

}  // namespace

Follower& fence(Context& context, Shard& shard, ServerId server, Follower::Role role) {
  Tenure& tenure = shard.tenure;
  Follower* follower = tenure.find(server);
  if (follower == nullptr) follower = &tenure.followers.emplace_back();
  *follower = Follower();
  follower->server = server;
  follower->fence = ++tenure.fences;
  follower->peer_changes = context.peers[server].changes;
  follower->role = role;
  send(context, shard, *follower, {.kind = Ask::Kind::kFence, .number = follower->fence});
  return *follower;
}

void send(Context& context, Shard& shard, Follower& follower, Ask ask, const Data& data) {
  ask.shard = shard.id;
  ask.session = follower.session;
  ask.stamp.token = shard.tenure.token;
  const Set& set = shard.tenure.set;
  ask.born = set.born;
  if (ask.kind == Ask::Kind::kFence) {
    ask.stamp.version = set.is_new || set.is_in_doubt ? 1 : 0;
  } else if (ask.kind != Ask::Kind::kCheck) {
    ask.stamp.lineage = lineage_of(shard.tenure);
  }
  if (follower.server != context.self) {
    context.peers.send(follower.server, ask, data);
  } else if (const auto report = admit(context, shard, context.self, ask, data)) {
    note_report(shard, follower, *report);
  }
  context.watch(shard);
}

void check(Context& context, Shard& shard, Follower& follower) {
  follower.sent_round = shard.tenure.round;
  follower.peer_changes = context.peers[follower.server].changes;
  send(context, shard, follower, {.kind = Ask::Kind::kCheck, .number = follower.sent_round});
}

void feed(Context& context, Shard& shard, Follower& follower) {
  const Tenure& tenure = shard.tenure;
  if (follower.is_cut_off) return;
  if (follower.role == Follower::Role::kFilling) return feed_fill(context, shard, follower);
  send_writes(context, shard, follower, tenure.last_write.count);

  if (!tenure.wants_stamps || follower.is_stamp_sent || is_stamped(tenure, follower)) return;
  follower.is_stamp_sent = true;
  send(context, shard, follower,
       {.kind = Ask::Kind::kStamp, .number = follower.pieces, .stamp = tenure.stamp()});
}

void note_report(Shard& shard, Follower& follower, const Report& report) {
  Tenure& tenure = shard.tenure;
  if (!follower.has_answered()) {
    if (report.kind != Report::Kind::kAtRest || report.fence != follower.fence) return;
    follower.session = report.session;
    follower.stamp = report.stamp;
    follower.has_run_all_along = report.has_run_all_along || planted(Bug::kTrustRestartedCopy);
    follower.silence = 0;
    return;
  }
  if (report.session != follower.session) return;
  if (report.kind == Report::Kind::kCutOff) {
    follower.is_cut_off = tenure.may_need_change = true;
    return;
  }

  // Before its first piece, a copy that is to be filled reports the stamp of its old data.
  const bool is_of_old_data = follower.role == Follower::Role::kFilling && report.pieces == 0;
  const bool has_progressed = !is_of_old_data && std::tie(report.pieces, report.stamp) >
                                                     std::tie(follower.pieces, follower.stamp);
  if (has_progressed) {
    follower.pieces = report.pieces;
    follower.stamp = report.stamp;
  }
  const bool answers_reminder = report.round > follower.round && follower.silence >= Pace::kBrief;
  follower.round = std::max(follower.round, report.round);
  if (has_progressed || !lacks_something(tenure, follower)) {
    tenure.may_need_change |= follower.silence >= Pace::kBrief;
    follower.silence = 0;
  } else if (answers_reminder && report.kind == Report::Kind::kAtRest) {
    follower.sent_count = follower.stamp.last_write.count;
    if (tenure.is_serving() && !can_resume_from(tenure, follower.sent_count))
      follower.is_cut_off = tenure.may_need_change = true;
    follower.is_stamp_sent = false;
    if (follower.role == Follower::Role::kFilling)
      tenure.fill->is_sent = follower.pieces == tenure.fill->piece;
  }
}

bool count_silence(Context& context, Shard& shard, bool is_slow_round) {
  Tenure& tenure = shard.tenure;
  bool is_any_due = false;
  bool has_silent_member = false;
  for (Follower& follower : tenure.followers) {
    const bool owes = lacks_something(tenure, follower) || follower.round < follower.sent_round;
    if (!owes || follower.is_cut_off) continue;
    if (follower.silence < UINT16_MAX) ++follower.silence;
    is_any_due |= follower.silence < context.pace.longest_watch;
    if (follower.silence < Pace::kBrief) continue;
    tenure.may_need_change = true;
    if (is_slow_round || std::has_single_bit(follower.silence) ||
        follower.silence % (context.pace.patience / 4) == 0)
      remind(context, shard, follower);
    has_silent_member |= follower.role == Follower::Role::kMember;
  }
  if (has_silent_member) {
    for (const ServerId server : members_and_homes(tenure.set)) {
      if (server != context.self)
        context.peers.probe(server, context.now, context.pace.between_probes);
    }
  }
  return is_any_due;
}

bool is_stamped(const Tenure& tenure, const Follower& follower) {
  if (planted(Bug::kReadBeforeStamp)) return true;
  return follower.stamp.token == tenure.token && follower.stamp.version == tenure.set.version;
}

bool is_given_up(Context& context, const Follower& follower) {
  if (follower.is_cut_off || follower.silence >= context.pace.patience) return true;
  return follower.silence >= Pace::kBrief && context.peers[follower.server].is_dead;
}

bool is_wrongly_passed_over(const Context& context, const Follower& follower) {
  return planted(Bug::kSilentMemberStaysInSet) && !follower.is_cut_off &&
         follower.silence >= context.pace.patience;
}

bool has_unexplained_silence(Context& context, const Tenure& tenure, Tick for_at_most) {
  return std::ranges::any_of(tenure.followers, [&](const Follower& follower) {
    return follower.role == Follower::Role::kMember && follower.server != context.self &&
           !follower.is_cut_off && !context.peers[follower.server].is_dead &&
           follower.silence >= context.pace.patience && follower.silence < for_at_most;
  });
}

size_t servers_within_reach(Context& context, const Tenure& tenure) {
  const Tick lately = context.pace.life_of_reply;
  return std::ranges::count_if(members_and_homes(tenure.set), [&](ServerId server) {
    const Follower* follower = tenure.find(server);
    if (follower != nullptr && follower->silence >= lately) return false;
    const std::optional<Tick> replied_at = context.peers[server].replied_at;
    return server == context.self || (replied_at && context.since(*replied_at) <= lately);
  });
}

uint32_t copies_needed(const Context& context, const Set& set) {
  if (planted(Bug::kAcknowledgeOnOneCopy)) return 1;
  const uint32_t least = context.options.min_copies;
  return set.homes.empty() ? least : std::min<uint32_t>(least, set.homes.size());
}

}  // namespace tenure::replica
