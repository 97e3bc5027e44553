// Where runs begin, and where they must end once the faults stop.
#include <algorithm>

#include "model.h"

namespace copies {
namespace {

State first_state(const Bounds& bounds) {
  State state;
  state.left = bounds.budget;
  state.in_service = state.has_bit = (1 << bounds.servers) - 1;
  if (bounds.start != Start::kEmpty) state.homes = (1 << bounds.homes) - 1;
  const Servers members = state.homes >> bounds.missing;
  state.set = {.members = members, .version = 1, .is_new = bounds.start != Start::kServing};
  if (bounds.budget.recoveries > 0 || !bounds.has(Guard::kGainHasRecentSet)) {
    state.backup = state.set;
    state.backup_homes = state.homes;
  }
  state.may_begin_blank = bounds.start == Start::kNew || bounds.start == Start::kEmpty;
  if (state.may_begin_blank) return state;

  state.token = state.primary = state.begun = state.answered = 1;
  state.trusted = state.keepers = members;
  for_each_of(members, [&](Servers member) {
    state.disk(member) = {.stamp = {.token = 1, .version = 1, .last_write = {1, 1}}, .data = 1};
  });
  state.tenures[0] = {.token = 1,
                      .server = state.primary,
                      .is_serving = true,
                      .set = state.set,
                      .fenced = members,
                      .stamped = members,
                      .last_write = {1, 1}};
  return state;
}

Servers written_among(const State& state, Servers servers) {
  Servers written = 0;
  for_each_of(servers, [&](Servers one) { written |= state.disk(one).stamp.is_blank() ? 0 : one; });
  return written;
}

}  // namespace

std::vector<State> first_states(const Bounds& bounds) {
  std::vector<State> states;
  for (int old = 0; old < 1 << bounds.servers; ++old) {
    if (std::popcount(Servers(old)) != bounds.old_daemons) continue;
    State& state = states.emplace_back(first_state(bounds));
    state.is_old = old;
    state.has_bit &= ~old;
  }
  return states;
}

bool has_its_copies(const State& state) {
  if (state.homes == 0) return false;
  // A fault is not over while the primary may still act on an answer that it has made untrue.
  const Tenure& tenure = state.tenures[0];
  if (state.is_current(tenure) && !is_within(tenure.heard, tenure.fenced & ~state.silent())) {
    return false;
  }
  const bool do_all_answer = (state.in_service & state.silent()) == 0;
  const Servers sound = written_among(state, state.holders_among(state.in_service));
  if (state.set.is_in_doubt) return do_all_answer && sound != 0;

  const auto can_serve = [&](Servers members) {
    const bool has_trusted_member = (members & state.trusted & ~state.silent()) != 0;
    const bool has_its_disks = (members & sound) != 0 || state.may_begin_blank;
    return has_trusted_member || (do_all_answer && has_its_disks);
  };
  return can_serve(state.set.members) && std::ranges::all_of(state.requests, [&](Servers request) {
           return request == 0 || can_serve(request);
         });
}

bool is_mended(const State& state) {
  const Tenure& tenure = state.tenures[0];
  const Servers members = state.set.members;
  const bool serves = state.is_current(tenure) && tenure.is_serving && tenure.set == state.set &&
                      tenure.adding == 0 && (tenure.server & members & ~state.silent()) != 0 &&
                      is_within(members, tenure.fenced & tenure.stamped & ~state.silent());
  if ((state.homes & state.silent()) == 0) return serves && members == state.homes;
  return serves && is_within(state.homes & ~state.silent(), members);
}

}  // namespace copies
