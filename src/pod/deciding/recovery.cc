#include "pod/deciding/recovery.h"

#include <fmt/format.h>

namespace tenure::pod {
namespace {

constexpr uint64_t kClockErrorTicks = 3;
// To go by a clock that is further ahead would stop the group for as long.
constexpr Duration kMostAhead = 1min;
constexpr Duration kMostAge = 24h * 365 * 90;

// No leader decides further ahead than one tick beyond a client's limit. The rest allows for
// clocks.
constexpr uint64_t kTicksAtRisk = kMaxTicksAhead + 1 + kClockErrorTicks;

Epoch horizon(const Context& context, Epoch ticked = {}) {
  return std::max(context.current_epoch(), ticked) + kTicksAtRisk;
}

// A record's mark is from before its own entry. That is usually one epoch short, but a seal leaps
// as far as the clocks have, and so the epochs that it passes over count too.
Epoch mark_with_leap(const consensus::Record& record) {
  const std::optional<Epoch> sealed = epoch_sealed_by(record);
  return sealed > Epoch(record.mark) ? *sealed - 1 : Epoch(record.mark);
}

// Whether its mark may be what the last recovery wrote off. No seal follows that before its time.
// A record of format 1 does not say, so there only the fork's own segment is known for such.
bool may_be_written_off(const consensus::Record& record) {
  const bool follows_fork =
      !record.forks.empty() && record.checkpoint == record.forks.back().position;
  return (record.mark_is_written_off || follows_fork) && !epoch_sealed_by(record);
}

// The clocks are the best sign of how far the lost records went, so they must not seem wrong.
std::string doubt_about_clock(const Context& context, consensus::Findings findings,
                              const RecoverCall& call) {
  const Epoch now = context.current_epoch();
  if (now == Epoch(0)) return "the pod's time is before its first tick. Set the clocks right first";
  for (const consensus::Finding* finding : findings) {
    if (const Duration ahead = finding->info.time - context.clock.time(); ahead > kMostAhead) {
      return fmt::format(
          "the clock of server {} is {} s ahead of the pod's time. Set the clocks right first",
          finding->memory, ahead / 1s);
    }
  }
  // A process that has only just started goes by its own clock, which may be wrong.
  const auto is_far_behind = [&](const consensus::Finding* finding) {
    return context.clock.time() - finding->info.time > kMostAhead;
  };
  if (2 * std::ranges::count_if(findings, is_far_behind) > std::ssize(findings)) {
    return "this process's time is far ahead of most memories' clocks. Try again in a moment, "
           "and if that fails set the clocks right";
  }
  const Epoch settled = newest_settled(context, findings, call.after_epoch);
  if (settled > context.layout.epoch_at(context.layout.shape().genesis + kMostAge)) {
    return fmt::format("no pod reaches epoch {}", settled);
  }
  if (call.clocks_are_right || settled <= now + kClockErrorTicks) return {};
  return fmt::format(
      "the pod's time is in epoch {}, but epoch {} has settled. Set the clocks right first. If "
      "they are right, and were ahead before, give the highest epoch that any client has seen "
      "as --after-epoch",
      now, settled);
}

std::string doubt_about_map(const Context& context, const RecoverCall& call) {
  if (!call.doubt_about_map.empty()) return call.doubt_about_map;
  if (call.map_version == context.layout.map().version) return {};
  return "a new pod map is getting round. Try again in a moment";
}

std::string bar_to_recovery(const Context& context, const consensus::PreVote& refusal,
                            const RecoverCall& call) {
  std::string bar = doubt_about_clock(context, refusal.findings(), call);
  if (bar.empty()) bar = refusal.bar_to_recovery(vouch_in(call));
  return bar.empty() ? doubt_about_map(context, call) : bar;
}

}  // namespace

std::optional<Epoch> epoch_sealed_by(const consensus::Record& record) {
  ByteView bytes = record.entry;
  const consensus::Entry entry = consensus::pop_entry(bytes);
  if (entry.kind != consensus::EntryKind::kChange) return std::nullopt;
  const auto change = decode<ownership::Change>(entry.payload);
  const auto* seal = change ? std::get_if<ownership::Seal>(&*change) : nullptr;
  return seal ? std::optional(seal->epoch) : std::nullopt;
}

Epoch newest_settled(const Context& context, consensus::Findings findings, Epoch after_epoch) {
  Epoch newest = after_epoch;
  for (const consensus::Finding* finding : findings) {
    if (!finding->newest) continue;
    const consensus::Record& record = finding->newest->record;
    const Epoch mark = mark_with_leap(record);
    if (!may_be_written_off(record) || mark > horizon(context)) newest = std::max(newest, mark);
  }
  return newest;
}

Epoch newest_settled(const ownership::Table& table) {
  const auto& loss = table.last_loss();
  return loss && loss->lost_through == table.settled() ? loss->known_through : table.settled();
}

consensus::Ballot ballot_above_all(const Context& context, Epoch ticked) {
  const WallTime latest = std::max(context.clock.time(), context.layout.tick_of(ticked));
  return consensus::make_ballot((latest - context.layout.shape().genesis) / 1ms, context.self);
}

consensus::Ballots ballots_that_wrote_off(const Layout& layout, ByteView table) {
  // The ballot is chosen before the log is read, and by one clock of those that are heeded.
  constexpr Duration kLongestRecovery = 10s;
  Reader in(table);
  ownership::Snapshot begun;
  get(in, begun.settled);
  get(in, begun.is_decision);
  if (!in.ok() || begun.is_decision || begun.settled.value < kTicksAtRisk) return {};
  const Duration latest = layout.tick_of(begun.settled - kTicksAtRisk + 2) - layout.shape().genesis;
  return {static_cast<uint64_t>(std::max(latest - kLongestRecovery, 0ns) / 1ms),
          static_cast<uint64_t>(latest / 1ms), layout.servers()};
}

Epoch latest_sign(const Context& context, const consensus::PreVote& pre_vote, Epoch after_epoch,
                  Clocks clocks) {
  WallTime latest = context.clock.time();
  for (const consensus::Finding* finding : pre_vote.findings()) {
    if (clocks == Clocks::kOfEveryMemory) latest = std::max(latest, finding->info.time);
  }
  return std::max(context.layout.epoch_at(latest),
                  newest_settled(context, pre_vote.findings(), after_epoch));
}

Epoch last_epoch_at_risk(const Context& context, const ownership::Table& table, Epoch ticked) {
  return horizon(context, std::max(ticked, newest_settled(table)));
}

bool was_ahead_of_time(const Layout& layout, const ownership::Loss& loss, WallTime now) {
  return loss.known_through > layout.epoch_at(now) ||
         loss.lost_through > layout.epoch_at(now + kMostAhead) + kTicksAtRisk;
}

Recovery weigh_recovery(const Context& context, const consensus::PreVote& refusal,
                        const RecoverCall& call, Clocks clocks) {
  const std::string bar = bar_to_recovery(context, refusal, call);
  const consensus::Record* newest = refusal.newest();
  return {.possible = bar.empty(),
          .known_through = Epoch(newest ? newest->mark : 0),
          .lost_through = horizon(context, latest_sign(context, refusal, call.after_epoch, clocks)),
          .detail = bar.empty() ? refusal.trouble() : bar + " (" + refusal.trouble() + ")",
          .awaiting_vouch = refusal.awaiting_vouch()};
}

Recovery recall_recovery(const Context& context, const ownership::Table& table,
                         const RecoverCall& call, std::optional<consensus::Preview> acted_on) {
  const auto& loss = table.last_loss();
  const WallTime asked_since = context.clock.time() - context.tuning.patience * 4;
  if (!call.confirmed || !loss || context.layout.tick_of(loss->lost_through) < asked_since) {
    return {.detail = "it has a leader, and needs no recovery"};
  }
  if (!acted_on) acted_on = decode<consensus::Preview>(call.preview);
  return {.possible = true,
          .done = true,
          .known_through = loss->known_through,
          .lost_through = loss->lost_through,
          .also_lost = acted_on ? acted_on->also_lost : std::vector<consensus::Marks>(),
          .unread_through = acted_on ? Epoch(acted_on->unread_through) : loss->known_through};
}

}  // namespace tenure::pod
