#include "lab/sim/recoverability.h"

#include "consensus/quorum.h"

namespace tenure::sim {

using consensus::Member;
using consensus::Position;
using consensus::Record;

bool Recoverability::can_resume(std::optional<ServerId> led_by, Doubt doubt) const {
  Newest newest_of;
  for (const ServerId id : stored_log_.memories()) {
    if (led_by && pod_.wire.is_parted(*led_by, id)) continue;
    if (pod_.memory(id).running()) newest_of.emplace(id, stored_log_.newest_in(pod_.memory(id)));
  }
  const consensus::Accepted* newest = nullptr;
  for (const auto& [id, held] : newest_of) {
    if (held && (!newest || outranks(*held, *newest))) newest = &*held;
  }
  const Suspicion& suspicion = pod_.suspicion;
  // A vouch that was given is not counted on: it may have died with the process that had it.
  const auto part_of = [&](const Member& member) {
    const Memory& memory = pod_.memory(member.memory);
    if (!newest_of.contains(member.memory)) return Part::kNone;
    const auto& held = newest_of.at(member.memory);
    if (held && held->record.forks != newest->record.forks && !newest->record.starts_branch())
      return Part::kNone;
    if (memory.incarnation() == member.incarnation) return Part::kSurely;
    // One that was rolled back to before it joined the group is known to be old.
    if (!memory.inherited(member.incarnation, memory.incarnation()) || !held) return Part::kNone;
    const bool trusted = doubt == Doubt::kNone ||
                         (doubt == Doubt::kOldCopies && !suspicion.is_old_copy(member.memory));
    return trusted ? Part::kSurely : Part::kByHeir;
  };
  const uint32_t rollbacks =
      doubt == Doubt::kAfterWait ? suspicion.rollbacks_in_the_end() : suspicion.rollbacks_now();
  // Only old copies excuse a quorum that lacks a decision. Any other such quorum is a bug, which a
  // watermark would hide behind a recovery.
  const bool may_have_gone_back =
      suspicion.may_have_more_old_copies_than(doubt == Doubt::kNone ? 0 : rollbacks);
  return newest && !(may_have_gone_back && lacks_decision(newest->record)) &&
         has_quorum(newest->record, rollbacks, part_of) && can_load(newest->record, newest_of);
}

// To resume from there would decide instances again, whoever vouches for the disks.
bool Recoverability::lacks_decision(const Record& newest) const {
  const Record& last = proposals_.last_decided().record;
  return newest.forks == last.forks && newest.position < last.position;
}

bool Recoverability::is_fork_held_up(ServerId process, Instant since) const {
  std::optional<consensus::Accepted> newest;
  for (const ServerId id : stored_log_.memories()) {
    if (!pod_.memory(id).running() || pod_.wire.is_parted(process, id)) continue;
    auto held = stored_log_.newest_in(pod_.memory(id));
    if (held && (!newest || outranks(*held, *newest))) newest = std::move(held);
  }
  if (!newest || !newest->record.starts_branch()) return false;
  const bool may_give_up = may_give_up_on_disks(newest->record, process, since);
  return std::ranges::any_of(memories_of(newest->record), [&](ServerId id) {
    const Memory& memory = pod_.memory(id);
    return memory.seemed_dead_since(since) || pod_.wire.is_parted(process, id) ||
           (may_give_up && memory.is_disk_full_or_hung());
  });
}

// The wait is 16 s as shipped. It begins in the step that posts the fork, so a beat is allowed for.
// A recovery that a death has called for need not wait, though that memory is back. It rests on a
// survey that is as old as a call may wait for its preview, at most.
bool Recoverability::may_give_up_on_disks(const Record& fork, ServerId process,
                                          Instant began) const {
  const consensus::Ballot ballot = fork.forks.back().ballot;
  const auto [first, end] = proposals_.by_position.equal_range(fork.position);
  const auto found =
      std::find_if(first, end, [&](const auto& known) { return known.second->ballot == ballot; });
  if (found == end) return false;
  const Instant posted = found->second->posted_at;
  const auto& tuning = pod_.harness.plan.tuning;
  const bool has_waited = pod_.harness.now() - posted >= 16 * tuning.patience - tuning.heartbeat;
  const Instant surveyed = std::max(posted, began - 2 * tuning.patience);
  const auto has_died = [&](ServerId id) { return pod_.memory(id).seemed_dead_since(surveyed); };
  return (has_waited && consensus::proposer_of(ballot) == process) ||
         std::ranges::any_of(memories_of(fork), has_died);
}

// A buffer will do only for the entry that the record names: nothing else shows that one won.
bool Recoverability::can_load(const Record& record, const Newest& newest_of) const {
  const auto is_in_buffer = [&](const Record& entry) {
    return record.names(entry) && std::ranges::any_of(record.before, [&](const Member& member) {
             const auto held = newest_of.find(member.memory);
             return held != newest_of.end() && held->second && is_same(held->second->record, entry);
           });
  };
  // The record may be of a branch that the log oracle has left, or never followed.
  for (Position position = record.checkpoint; position < record.position;) {
    const auto [first, end] = proposals_.by_position.equal_range(position);
    const auto found = std::find_if(first, end, [&](const auto& known) {
      const Record& entry = known.second->record;
      return entry.forks == record.forks && (stored_log_.is_logged(entry) || is_in_buffer(entry));
    });
    if (found == end) return false;
    position = found->second->record.end();
  }
  return true;
}

bool Recoverability::can_any_majority_load() const {
  const Record& last = proposals_.last_decided().record;
  const auto is_on_majority = [&](const auto& decided) {
    const auto has_it = [&](const Member& member) {
      return stored_log_.has_in_log(pod_.memory(member.memory), decided.second->record);
    };
    return 2 * std::ranges::count_if(last.after, has_it) > std::ssize(last.after);
  };
  return std::all_of(proposals_.decided.lower_bound(last.checkpoint),
                     proposals_.decided.lower_bound(last.position), is_on_majority);
}

bool Recoverability::is_intact() const {
  return std::all_of(
      proposals_.decided.begin(), std::prev(proposals_.decided.end()),
      [&](const auto& decided) { return stored_log_.is_logged(decided.second->record); });
}

bool Recoverability::awaits_the_dead(Epoch epoch) const {
  const auto is_running = [&](const Member& member) {
    return pod_.memory(member.memory).running();
  };
  if (std::ranges::all_of(proposals_.last_decided().record.after, is_running)) return false;
  Position checkpoint;
  for (const auto& [position, proposal] : proposals_.decided) {
    if (proposal->record.mark < epoch.value) checkpoint = proposal->record.checkpoint;
  }
  return std::any_of(proposals_.decided.begin(), std::prev(proposals_.decided.end()),
                     [&](const auto& decided) {
                       const Record& record = decided.second->record;
                       return record.checkpoint == checkpoint && record.mark < epoch.value &&
                              !stored_log_.is_logged(record);
                     });
}

bool Recoverability::is_whole(const Memory& memory) const {
  // The newest record may be on its way still, and with it the entry of the one before.
  auto end = proposals_.decided.end();
  for (int i = 0; i < 2 && end != proposals_.decided.begin(); ++i) --end;
  return std::all_of(proposals_.decided.begin(), end, [&](const auto& decided) {
    return stored_log_.has_in_log(memory, decided.second->record);
  });
}

}  // namespace tenure::sim
