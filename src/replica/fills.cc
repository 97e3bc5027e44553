#include "replica/fills.h"

#include "base/planted.h"
#include "replica/copy.h"
#include "replica/followers.h"
#include "replica/lineage.h"
#include "replica/origin.h"

namespace tenure::replica {
namespace {

bool is_short_of_copies(const Context& context, const Tenure& tenure) {
  const size_t copies = std::ranges::count_if(tenure.followers, &Follower::holds_answers_up);
  return copies < copies_needed(context, tenure.set);
}

Tick doubled(Tick ticks, uint8_t times) { return ticks << std::min(times, Pace::kMostDoublings); }

// The pod may excuse a dead server again, so one is filled only if writes wait for it. A
// member that has restarted is no target until it has been dropped.
std::optional<ServerId> choose_target(Context& context, const Tenure& tenure) {
  const bool is_urgent = is_short_of_copies(context, tenure);
  Servers living;
  Servers dead;
  for (const ServerId home : tenure.set.homes) {
    if (tenure.find(home) != nullptr) continue;
    const Peer& peer = context.peers[home];
    if (!peer.seems_away()) (peer.is_dead ? dead : living).push_back(home);
  }
  if (is_urgent && (living.empty() || tenure.failed_fills > 0))
    living.insert(living.end(), dead.begin(), dead.end());
  if (living.empty()) return std::nullopt;
  return living[tenure.failed_fills % living.size()];
}

bool may_fill(Context& context, const Tenure& tenure) {
  if (!tenure.is_serving() || tenure.fill || tenure.is_releasing ||
      tenure.source == Tenure::Source::kLapsed || !has(tenure.set.members, context.self))
    return false;
  // Writes that wait should not do so for long after a server has returned.
  const Tick pause = is_short_of_copies(context, tenure) ? Pace::kBrief : context.pace.patience;
  return tenure.failed_fills == 0 ||
         context.since(tenure.fill_failed_at) >= doubled(pause, tenure.failed_fills - 1);
}

// While shards that take no writes stand in line, most of the other places are theirs too. Some are
// not, since the targets of those shards may all be failing.
bool has_place(const Context& context, bool is_urgent) {
  const uint64_t most = context.options.most_fills;
  const uint64_t kept = std::max<uint64_t>(most / 8, 1);
  const uint64_t usual = context.fills.running;
  const uint64_t urgent = context.urgent_fills.running;
  if (is_urgent) return urgent + std::max(usual, kept) < 2 * most;
  return usual < kept ||
         (usual < most && usual + urgent < 2 * most && context.urgent_fills.waiting.empty());
}

void begin_fills_of(Context& context, bool is_urgent) {
  FillQueue& queue = is_urgent ? context.urgent_fills : context.fills;
  while (!queue.waiting.empty() && has_place(context, is_urgent)) {
    Shard& shard = *queue.waiting.front();
    queue.waiting.pop_front();
    (is_urgent ? shard.awaits_urgent_fill : shard.awaits_fill) = false;
    if (!may_fill(context, shard.tenure)) continue;
    const std::optional<ServerId> target = choose_target(context, shard.tenure);
    if (!target) continue;
    ++queue.running;
    shard.tenure.fill = std::make_unique<Fill>(Fill{.target = *target, .is_urgent = is_urgent});
    fence(context, shard, *target, Follower::Role::kFilling);
  }
}

// The own copy is stamped first, and its jobs are in order, so the piece has all that `stamp` says.
void read_next_piece(Context& context, Shard& shard, const Data& last_result) {
  Tenure& tenure = shard.tenure;
  Fill& fill = *tenure.fill;
  tenure.wants_stamps = true;
  feed(context, shard, *tenure.find(context.self));
  // A restored pod may not know the target, and learns of it only from the stamp of an older copy.
  if (shard.copy.stamp.lineage.highest_server < fill.target.value) {
    Follower& own = *tenure.find(context.self);
    send(context, shard, own,
         {.kind = Ask::Kind::kStamp, .number = own.pieces, .stamp = tenure.stamp()});
  }
  fill.step = Fill::Step::kReadingPiece;
  fill.stamp = tenure.stamp();
  fill.is_sent = false;
  fill.data.reset();
  read_piece(context, shard, ++fill.piece, last_result, tenure.find(fill.target)->fence);
}

void begin_copying(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  Follower& target = *tenure.find(tenure.fill->target);
  if (planted(Bug::kRejoinUnfilled) && target.has_run_all_along &&
      tenure.last_write.token != tenure.token) {
    target.role = Follower::Role::kJoining;
    target.stamp.last_write = tenure.last_write;
    target.stamp.token = tenure.token;
    target.sent_count = tenure.last_write.count;
    tenure.may_need_change = true;
    return end_fill(context, shard);
  }
  tenure.fill->sets_aside = may_have_other_writes(tenure, target.stamp);
  target.sent_count = tenure.last_write.count;
  target.stamp = {.last_write = {.count = target.sent_count}};
  read_next_piece(context, shard, context.no_data);
}

// A large piece may take longer than any one wait, so the patience grows with each failure. But a
// silent target must not keep the room for writes full.
bool has_failed(Context& context, const Tenure& tenure, const Follower& target) {
  const bool is_in_the_way =
      tenure.traffic && tenure.traffic->writes.size() >= context.options.most_open_calls / 2;
  if (target.is_cut_off || !target.has_answered() || is_in_the_way)
    return is_given_up(context, target);
  return target.silence >= doubled(context.pace.patience, tenure.failed_fills);
}

}  // namespace

void seek_fill(Context& context, Shard& shard) {
  const Tenure& tenure = shard.tenure;
  const auto is_missing = [&](ServerId home) { return tenure.find(home) == nullptr; };
  if (std::ranges::none_of(tenure.set.homes, is_missing) || !may_fill(context, tenure) ||
      !choose_target(context, tenure))
    return;
  if (is_short_of_copies(context, tenure)) {
    if (!std::exchange(shard.awaits_urgent_fill, true))
      context.urgent_fills.waiting.push_back(&shard);
  } else if (!std::exchange(shard.awaits_fill, true)) {
    context.fills.waiting.push_back(&shard);
  }
}

void begin_fills(Context& context) {
  begin_fills_of(context, /*is_urgent=*/true);
  begin_fills_of(context, /*is_urgent=*/false);
}

void advance_fill(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  Fill& fill = *tenure.fill;
  Follower& target = *tenure.find(fill.target);
  if (has_failed(context, tenure, target) || !has(tenure.set.members, context.self) ||
      !has(tenure.set.homes, fill.target) || has(tenure.set.members, fill.target)) {
    note_failed_fill(context, tenure);
    return end_fill(context, shard);
  }
  if (fill.step == Fill::Step::kFencing && target.has_answered()) {
    if (may_be_of_lost_shard(tenure.set, target.stamp)) {
      context.output.notices.push_back({shard.id, Trouble::kEarlierShard, {fill.target}});
      note_failed_fill(context, tenure);
      return end_fill(context, shard);
    }
    if (planted(Bug::kFillWithoutReadingSet)) return begin_copying(context, shard);
    fill.step = Fill::Step::kReadingSet;
    fill.lookup = context.next_lookup;
    context.look_up(shard);
  } else if (fill.step == Fill::Step::kReadingSet) {
    if (context.since(shard.looked_up_at) >= context.pace.patience) context.look_up(shard);
  } else if (fill.step == Fill::Step::kSendingPiece && fill.is_last &&
             target.pieces == fill.piece) {
    target.role = Follower::Role::kJoining;
    target.is_stamp_sent = false;
    tenure.may_need_change = true;
    end_fill(context, shard);
  }
}

// A deposed primary could otherwise fill a present member that has restarted, with old data.
void note_set_read(Context& context, Shard& shard, uint64_t lookup, const Set& set) {
  const Tenure& tenure = shard.tenure;
  const Set& own = tenure.set;
  if (tenure.fill->step != Fill::Step::kReadingSet || lookup < tenure.fill->lookup) return;
  if (std::tie(set.version, set.members, set.lost_through, set.born, set.is_in_doubt) ==
          std::tie(own.version, own.members, own.lost_through, own.born, own.is_in_doubt) &&
      has(own.members, context.self))
    return begin_copying(context, shard);
  note_failed_fill(context, shard.tenure);
  end_fill(context, shard);
}

void note_piece_read(Shard& shard, const Data& piece, bool is_last) {
  Fill& fill = *shard.tenure.fill;
  fill.step = Fill::Step::kSendingPiece;
  fill.data = piece;
  fill.is_last = is_last;
}

void note_piece_result(Context& context, Shard& shard, const Data& result) {
  const Fill& fill = *shard.tenure.fill;
  if (fill.step == Fill::Step::kSendingPiece && !fill.is_last &&
      shard.tenure.find(fill.target)->pieces == fill.piece)
    read_next_piece(context, shard, result);
}

void end_fill(Context& context, Shard& shard) {
  Tenure& tenure = shard.tenure;
  --(tenure.fill->is_urgent ? context.urgent_fills : context.fills).running;
  tenure.remove_if([](const Follower& one) { return one.role == Follower::Role::kFilling; });
  tenure.fill.reset();
}

void note_failed_fill(Context& context, Tenure& tenure) {
  // The count wraps round within the longest waits, so that the targets go on taking turns.
  tenure.failed_fills = tenure.failed_fills == UINT8_MAX ? 16 : tenure.failed_fills + 1;
  tenure.fill_failed_at = context.now;
  tenure.may_need_change = true;
}

}  // namespace tenure::replica
