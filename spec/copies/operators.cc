// What operators do: rules 2, 3 and 7, and recoveries.
#include "model.h"

namespace copies {
namespace {

// Rule 2.
void change_homes(const Bounds& bounds, const State& state, Emit emit) {
  if (state.left.rehomings == 0) return;
  const bool is_unused = state.set.members == 0 || state.token == 0;
  const bool changes_set =
      is_unused ? bounds.has(Guard::kFirstHomesBecomeSet) : !bounds.has(Guard::kHomesChangeNoSet);
  for_each_subset(state.in_service, [&](Servers homes) {
    if (homes == state.homes || std::popcount(homes) != bounds.homes) return;
    State next = state;
    --next.left.rehomings;
    next.homes = homes;
    if (changes_set) change_members(next, homes);
    emit({Step::kChance, "an operator makes {} the homes", homes}, next);
  });
}

// Rule 3. It gives up no write, and ends no doubt.
void shrink(const State& state, Emit emit) {
  if (state.left.shrinks == 0) return;
  for_each_subset(state.set.members, [&](Servers rest) {
    if (rest == state.set.members) return;
    State next = state;
    --next.left.shrinks;
    change_members(next, rest);
    emit({Step::kChance, "an operator shrinks the set to {}", rest}, next);
  });
}

// Rule 3. A reset to a sound member must lose nothing. Any other gives up what was answered, and
// no copy of the new set can fence the last primary, so the operator stops that daemon first.
void reset_to(const Bounds& bounds, State& state, Servers server) {
  Servers sound = state.set.is_in_doubt ? 0 : state.holders_among(state.set.members);
  for (const Tenure& tenure : state.tenures) sound &= ~tenure.spoiled;
  if ((sound & server) == 0) {
    state.answered = 0;
    if (bounds.has(Guard::kResetStopsDaemons)) state.tenures = {};
  }
  state.keepers = server;
  state.may_begin_blank = state.disk(server).stamp.is_blank();
  change_members(state, server);
  state.set.is_new = state.set.is_reset = bounds.has(Guard::kResetIsMarked);
  state.set.is_in_doubt = false;
  end_tenure(state);
}

void reset(const Bounds& bounds, const State& state, Emit emit) {
  if (state.left.resets == 0) return;
  for_each_of(state.in_service & ~state.dead, [&](Servers server) {
    State next = state;
    --next.left.resets;
    reset_to(bounds, next, server);
    emit({Step::kChance, "an operator resets the set to {}", server}, next);
  });
}

// The id of the blank machine, which is the highest.
Servers new_id(const Bounds& bounds) { return 1 << bounds.servers; }

Servers after_replacement(const Bounds& bounds, const State& state, Servers homes) {
  return (homes & state.removed) == 0 ? homes : (homes & ~state.removed) | new_id(bounds);
}

// Rule 7. The old machine may go on running, with its copy and any tenure.
void replace(const Bounds& bounds, const State& state, Emit emit) {
  if (state.left.replacements == 0 || state.set.is_in_doubt) return;
  for_each_of(state.in_service, [&](Servers old_id) {
    State next = state;
    next.left.replacements = 0;
    next.removed = old_id;
    next.may_begin_blank = false;
    next.in_service ^= old_id | new_id(bounds);
    next.has_bit |= new_id(bounds);
    next.homes = after_replacement(bounds, next, state.homes);
    if (state.set.members == old_id) {
      reset_to(bounds, next, new_id(bounds));
    } else if ((state.set.members & old_id) != 0) {
      change_members(next, state.set.members & ~old_id);
    }
    if (next.primary == old_id) end_tenure(next);
    if (next.is_beyond_help()) return;
    emit({Step::kChance, "an operator replaces {} with {}", old_id, new_id(bounds)}, next);
  });
}

// The log goes back to the backup, so versions are used again. Tokens are not, and the roster
// comes from the newest map.
void recover(const Bounds& bounds, const State& state, Emit emit) {
  if (state.left.backups > 0 && (state.backup != state.set || state.backup_homes != state.homes)) {
    State next = state;
    --next.left.backups;
    next.backup = state.set;
    next.backup_homes = state.homes;
    emit({Step::kChance, "a backup keeps the set {}", state.set.members}, next);
  }
  if (state.left.recoveries == 0) return;
  State next = state;
  --next.left.recoveries;
  next.keepers |= state.set.members;
  next.homes = after_replacement(bounds, state, state.backup_homes);
  next.set = state.backup;
  next.set.is_in_doubt = true;
  next.set.lost_through = state.token;
  next.resigned = 0;
  end_tenure(next);
  if (next.left.recoveries == 0) {
    next.backup = {};
    next.backup_homes = next.left.backups = 0;
  }
  emit({Step::kChance, "a recovery brings back the set {}, in doubt", next.set.members}, next);
}

}  // namespace

void operator_steps(const Bounds& bounds, const State& state, Emit emit) {
  change_homes(bounds, state, emit);
  shrink(state, emit);
  reset(bounds, state, emit);
  replace(bounds, state, emit);
  recover(bounds, state, emit);
}

}  // namespace copies
