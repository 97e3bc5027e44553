// What a group's leader does: rules 1, 4, 5 and 8. A verdict needs no cause here, so any may be
// wrong. A view that both moves the shard and excuses servers is two steps.
#include "model.h"

namespace copies {
namespace {

// Gives the shard to `server` under a new token. The last primary is not told. If too many daemons
// would then believe that they are the primary, any one of them stops.
void grant(const Bounds& bounds, State state, Servers server, const Step& step, Emit emit,
           bool is_interim = false) {
  end_tenure(state);
  state.primary = server;
  const Tenure gained{
      .token = state.token, .server = server, .is_interim = is_interim, .set = state.set};
  const int last = bounds.tenures - 1;
  for (int slot = state.tenures[last].token == 0 ? last : 0; slot <= last; ++slot) {
    State next = state;
    next.tenures[slot] = gained;
    emit(step, next);
    if (bounds.has(Guard::kGainHasRecentSet)) continue;
    next = state;
    next.tenures[slot] = gained;
    next.tenures[slot].set = state.backup;
    emit({Step::kChance, "{} gains the shard, with the earlier set {}", server,
          state.backup.members},
         next);
  }
}

// In doubt a daemon proposes itself. With an empty set any server will do.
Servers eligible(const State& state) {
  const bool is_open = state.set.is_in_doubt || state.set.members == 0;
  return (is_open ? state.in_service : state.set.members) & ~state.dead;
}

bool has_running_primary(const State& state) { return state.is_current(state.tenures[0]); }

void move_shard(const Bounds& bounds, const State& state, Emit emit) {
  // Once the faults stop the processes are back, so an interim primary is replaced.
  const bool is_due = !has_running_primary(state) || state.tenures[0].is_interim ||
                      !is_within(state.primary, eligible(state));
  if (!is_due && state.left.moves == 0) return;
  State paid = state;
  if (!is_due) --paid.left.moves;
  for_each_of(eligible(state), [&](Servers server) {
    grant(bounds, paid, server,
          {is_due ? Step::kDuty : Step::kChance, "{} gains the shard", server}, emit);
  });
}

// The last primary serves on meanwhile, and so does an earlier interim primary.
void grant_claim(const Bounds& bounds, const State& state, Emit emit) {
  if (state.left.claims == 0 || state.set.is_in_doubt) return;
  State paid = state;
  --paid.left.claims;
  for_each_of(state.set.members & ~state.dead, [&](Servers server) {
    grant(bounds, paid, server, {Step::kChance, "{} claims the shard", server}, emit, true);
  });
}

// Rule 8. A daemon whose disk has failed resigns again and again, with a pause in between.
void take_resignation(const Bounds& bounds, const State& state, Emit emit) {
  if (!has_running_primary(state) || (state.primary & state.failed) == 0) return;
  State next = state;
  if (bounds.has(Guard::kResignedArePassedOver)) next.resigned |= state.primary;
  const Servers takers = eligible(state) & ~next.resigned & ~state.primary;
  for_each_of(takers, [&](Servers taker) {
    grant(bounds, next, taker, {Step::kDuty, "{} resigns to {}", state.primary, taker}, emit);
  });
  if (takers != 0 || state.resigned == 0 || !bounds.has(Guard::kResignationsLapse)) return;
  next.resigned = 0;
  emit({Step::kDuty, "{} resigns to nobody, and the resignations lapse", state.primary}, next);
}

// The mistake that rule 5 forbids: the daemon is told only who is dead.
void derive_set(const Bounds& bounds, Tenure& tenure, Servers dead) {
  const Servers rest = tenure.set.members & ~dead;
  if (rest == tenure.set.members || std::popcount(rest) < bounds.min_copies) return;
  tenure.set.members = rest;
  ++tenure.set.version;
  tenure.adding = tenure.stamped = 0;
}

bool may_excuse(const Bounds& bounds, const State& state, Servers rest) {
  if (state.set.is_in_doubt || std::popcount(rest) < bounds.min_copies) return false;
  if (bounds.ignores_bits || !bounds.has(Guard::kExcuseNeedsBit)) return true;
  return is_within(bounds.has(Guard::kAllThatStayHaveBit) ? rest : state.primary, state.has_bit);
}

// Rule 4.
void excuse(const Bounds& bounds, const State& state, Emit emit) {
  if (state.left.excuses == 0 || state.primary == 0) return;
  if (has_running_primary(state) && state.tenures[0].is_interim) return;
  for_each_subset(state.set.members & ~state.primary, [&](Servers dead) {
    State next = state;
    --next.left.excuses;
    if (!bounds.has(Guard::kEventsGiveSets) && has_running_primary(state)) {
      derive_set(bounds, next.tenures[0], dead);
    }
    const Servers rest = state.set.members & ~dead;
    if (!may_excuse(bounds, state, rest)) {
      if (next.tenures != state.tenures) emit({Step::kChance, "a view finds {} dead", dead}, next);
      return;
    }
    if (bounds.has(Guard::kExcuseRaisesVersion)) {
      change_members(next, rest);
    } else {
      next.set.members = rest;
    }
    if (!bounds.has(Guard::kExcuseKeepsNew)) next.set.is_new = false;
    emit({Step::kChance, "a view excuses {}, which leaves {}", dead, rest}, next);
  });
}

// Rules 1 and 7. The primary hears of the outcome only when it next learns the set.
void decide_requests(const Bounds& bounds, const State& state, Emit emit) {
  for (const Servers request : state.requests) {
    if (request == 0) continue;
    if ((request & state.removed) != 0 && bounds.has(Guard::kRemovedAreRefused)) continue;
    State next = state;
    decide_request(next, request);
    emit({Step::kDuty, "the request for {} is decided", request}, next);
  }
}

// Rule 5. A deposed or interim primary gets no events, but it may read the set.
void tell_set(const State& state, int slot, Emit emit) {
  if (state.tenures[slot].token == 0 || state.tenures[slot].set == state.set) return;
  State next = state;
  Tenure& tenure = next.tenures[slot];
  if (!state.is_current(tenure) && next.left.late_reads-- == 0) return;
  if (tenure.set.version != state.set.version) tenure.adding = tenure.stamped = 0;
  tenure.set = state.set;
  if (tenure.is_serving) tenure.fenced &= tenure.set.members | tenure.adding;
  emit({Step::kDuty, "{} learns that the set is {}", tenure.server, state.set.members}, next);
}

}  // namespace

void change_members(State& state, Servers members) {
  state.set.members = members;
  ++state.set.version;
  state.requests = {};
  state.resigned = 0;
}

void decide_request(State& state, Servers members) {
  change_members(state, members);
  state.set.is_new = state.set.is_reset = state.set.is_in_doubt = false;
}

void end_tenure(State& state) {
  ++state.token;
  state.primary = 0;
  state.requests = {};
}

void pod_steps(const Bounds& bounds, const State& state, Emit emit) {
  move_shard(bounds, state, emit);
  grant_claim(bounds, state, emit);
  take_resignation(bounds, state, emit);
  excuse(bounds, state, emit);
  decide_requests(bounds, state, emit);
  for (int slot = 0; slot < bounds.tenures; ++slot) tell_set(state, slot, emit);
}

}  // namespace copies
