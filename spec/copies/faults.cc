// What happens to machines. Pauses and lost messages need no steps, since any step may be put off
// for ever.
#include "model.h"

namespace copies {
namespace {

// Its requests stay on their way.
void stop_daemon(State& state, Servers server) {
  state.trusted &= ~server;
  state.vouched &= ~server;
  for (Tenure& tenure : state.tenures) {
    if (tenure.server == server) tenure = {};
    tenure.fenced &= ~server;
  }
}

// The copy's fence falls back to the token in its stamp.
void restart_with(State state, Servers server, const Disk& disk, std::string_view text, Emit emit) {
  --state.left.restarts;
  state.resigned &= ~server;  // Rule 8: a resignation ends with the run that made it.
  stop_daemon(state, server);
  state.disk(server) = disk;
  state.failed &= ~server;
  for (Tenure& tenure : state.tenures) {
    if (disk.stamp.token <= tenure.token) tenure.barred &= ~server;
  }
  if (state.is_beyond_help()) return;
  if (state.left.downgrades > 0) {
    State next = state;
    --next.left.downgrades;
    next.is_old |= server;
    emit({Step::kChance, "{} restarts as an old daemon, perhaps with a bad disk", server}, next);
  }
  emit({Step::kChance, text, server}, state);
}

void restart(const Bounds& bounds, const State& state, Servers server, Emit emit) {
  if (state.left.restarts == 0) return;
  const Disk& disk = state.disk(server);
  restart_with(state, server, disk, "{} restarts", emit);

  if (state.left.unmounts > 0 && !disk.stamp.is_blank()) {
    State next = state;
    next.left.unmounts = 0;
    next.unmounted = server;
    next.unmounted_data = disk.data;
    restart_with(next, server, {}, "{} restarts with its disk unmounted", emit);
  }
  if (state.left.bad_disks == 0 || disk.stamp.is_blank()) return;
  if (bounds.bad_disks_first && (state.token > 1 || state.set.version > 1)) return;
  // A reset vouches for the disk as it was, so nothing is promised if that goes bad at once.
  if (state.left.resets < bounds.budget.resets && state.set.is_new && state.set.members == server)
    return;
  State paid = state;
  --paid.left.bad_disks;
  paid.may_begin_blank = false;
  for (Tenure& tenure : paid.tenures) {
    if (tenure.in_flight != 0) tenure.spoiled |= server & tenure.stamped;
  }
  restart_with(paid, server, {}, "{} restarts blank", emit);
  const bool had_first_disk = index_of(server) < bounds.homes - bounds.missing &&
                              (bounds.start == Start::kServing || bounds.start == Start::kUnset);
  if (had_first_disk) {
    restart_with(paid, server, kOldestSnapshot, "{} restarts with its first disk", emit);
  }
  if (state.snapshot_of == server && state.snapshot != disk) {
    restart_with(paid, server, state.snapshot, "{} restarts with its snapshot", emit);
  }
}

void take_snapshot(const State& state, Servers server, Emit emit) {
  if (state.left.snapshots == 0 || state.disk(server).stamp.is_blank()) return;
  State next = state;
  --next.left.snapshots;
  next.snapshot_of = server;
  next.snapshot = state.disk(server);
  emit({Step::kChance, "a snapshot is taken of {}", server}, next);
}

void die(const State& state, Servers server, Emit emit) {
  if (state.left.deaths == 0) return;
  State next = state;
  --next.left.deaths;
  next.dead |= server;
  stop_daemon(next, server);
  emit({Step::kChance, "{} dies for good", server}, next);
}

void fail_or_heal(const State& state, Servers server, Emit emit) {
  const bool heals = (state.failed & server) != 0;
  if (!heals && state.left.failures == 0) return;
  State next = state;
  if (!heals) --next.left.failures;
  next.failed ^= server;
  emit({Step::kChance, heals ? "the disk of {} heals" : "the disk of {} fails", server}, next);
}

}  // namespace

void fault_steps(const Bounds& bounds, const State& state, Emit emit) {
  for_each_of((state.in_service | state.removed) & ~state.dead, [&](Servers server) {
    restart(bounds, state, server, emit);
    take_snapshot(state, server, emit);
    die(state, server, emit);
    fail_or_heal(state, server, emit);
    if (!bounds.has(Guard::kErasesOnPrimarysWord) &&
        (server & (state.homes | state.set.members)) == 0) {
      erase(state, server, {Step::kChance, "{} is no home or member, and erases", server}, emit);
    }
  });
}

}  // namespace copies
