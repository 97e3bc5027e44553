#include "replica/catch_up.h"

#include "base/planted.h"
#include "replica/followers.h"

namespace tenure::replica {
namespace {

// While members catch up, the tenure's `last_write` is that of the furthest.
bool is_behind(const Tenure& tenure, const Follower& follower) {
  return follower.is_catching_up && follower.stamp.last_write != tenure.last_write;
}

void pass_on(Context& context, Shard& shard, const RecentWrites::Write& write) {
  for (Follower& follower : shard.tenure.followers) {
    if (!follower.is_catching_up || follower.stamp.last_write >= write.stamp.last_write) continue;
    const Ask ask{
        .kind = Ask::Kind::kLateWrite, .number = write.previous.token.value, .stamp = write.stamp};
    send(context, shard, follower, ask, write.data);
  }
}

// A write may still be on its way to one that is behind, and must not land after that copy has been
// judged. A new fence voids it.
void end_catch_up(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  tenure.phase = Tenure::Phase::kFencing;
  for (Follower& follower : tenure.followers) {
    if (is_behind(tenure, follower) && !planted(Bug::kLateWriteOutlastsCatchUp))
      fence(context, shard, follower.server, follower.role);
    follower.is_catching_up = false;
  }
}

}  // namespace

void begin_catch_up(Context& context, Shard& shard, Follower& furthest, const Follower& hindmost) {
  Tenure& tenure = shard.tenure;
  tenure.phase = Tenure::Phase::kCatchingUp;
  tenure.has_caught_up = true;
  tenure.asked_at = context.now;
  tenure.last_write = furthest.stamp.last_write;
  const uint64_t count = hindmost.stamp.last_write.count;
  if (furthest.server != context.self)
    return send(context, shard, furthest, {.kind = Ask::Kind::kRecall, .number = count});
  // Its own copy is the furthest and so admits none of these, which leaves them where they are.
  const auto writes = context.recent_writes.between(shard.id, count, tenure.last_write);
  for (const RecentWrites::Write& write : writes) pass_on(context, shard, write);
  if (writes.empty()) end_catch_up(context, shard);
}

void take_recalled(Context& context, Shard& shard, const Report& report, const Data& data) {
  const Tenure& tenure = shard.tenure;
  if (tenure.phase != Tenure::Phase::kCatchingUp) return;
  if (report.kind == Report::Kind::kForgotten) return end_catch_up(context, shard);
  const WriteId previous{Epoch(report.round), report.stamp.last_write.count - 1};
  pass_on(context, shard, {previous, report.stamp, data});
}

void advance_catch_up(Context& context, Shard& shard) {
  const Tenure& tenure = shard.tenure;
  const auto is_awaited = [&](const Follower& one) { return is_behind(tenure, one); };
  if (std::ranges::none_of(tenure.followers, is_awaited) ||
      context.since(tenure.asked_at) >= context.pace.longest_catch_up)
    return end_catch_up(context, shard);
  context.watch(shard);
}

void tell_settled(Context& context, Shard& shard, bool is_slow_round) {
  Tenure& tenure = shard.tenure;
  uint64_t count = tenure.last_write.count;
  for (const Follower& follower : tenure.followers) {
    if (follower.holds_answers_up()) count = std::min(count, follower.stamp.last_write.count);
  }
  if (!tenure.is_serving()) return;
  const bool has_news =
      tenure.last_write.token == tenure.token && std::exchange(tenure.settled, count) != count;
  if (has_news) context.recent_writes.settle(shard.id, count);
  const bool is_safe = shard.copy.is_last_write_safe;
  const Stamp stamp{.token = tenure.token,
                    .last_write = is_safe ? shard.copy.stamp.last_write : WriteId()};
  for (Follower& follower : tenure.followers) {
    // Idle copies are told in the background, so that a failover sends no more for this.
    const bool is_untold = is_slow_round && is_safe && !follower.is_told_safe &&
                           follower.role == Follower::Role::kMember;
    if (follower.server == context.self || !(has_news || is_untold)) continue;
    follower.is_told_safe = is_safe && follower.role == Follower::Role::kMember;
    const Ask ask{Ask::Kind::kSettled, shard.id, follower.session, tenure.settled, stamp};
    context.peers.send(follower.server, ask, {});
  }
}

}  // namespace tenure::replica
