#include "ownership/interims.h"

#include <algorithm>

namespace tenure::ownership {

Interims::Interims(const Stored& stored) {
  for (const Claim& claim : stored.tenures) tenures_[claim.index] = claim;
  for (const Runs& runs : stored.runs) {
    if (!runs.lives.empty()) runs_[runs.server] = runs;
  }
}

Interims::Stored Interims::stored() const {
  Stored stored;
  for (const auto& [index, claim] : tenures_) stored.tenures.push_back(claim);
  for (const auto& [server, runs] : runs_) stored.runs.push_back(runs);
  return stored;
}

std::optional<Epoch> Interims::token_of(uint32_t index) const {
  const auto last = tenures_.find(index);
  return last == tenures_.end() ? std::nullopt : std::optional(last->second.token);
}

bool Interims::holds(const Claim& claim) const {
  const auto last = tenures_.find(claim.index);
  return last != tenures_.end() && last->second == claim && is_of_present_run(claim);
}

bool Interims::is_newest(const Claim& claim) const {
  const auto last = tenures_.find(claim.index);
  if (last != tenures_.end() && claim.token <= last->second.token) return false;
  const auto runs = runs_.find(claim.server);
  if (runs == runs_.end() || is_of_present_run(claim)) return true;
  // A dead run's first claim may come late. It then names an epoch from before the present run.
  return claim.token > runs->second.since &&
         std::ranges::count(runs->second.lives, claim.life) == 0;
}

void Interims::take(const Claim& claim, Epoch settled) {
  if (!is_newest(claim) || !has_room_for(claim.index)) return;
  tenures_[claim.index] = claim;
  if (is_of_present_run(claim)) return;
  Runs& runs = runs_.try_emplace(claim.server, Runs{claim.server}).first->second;
  if (runs.lives.size() >= kMostRunsRemembered) runs.lives.erase(runs.lives.begin());
  runs.lives.push_back(claim.life);
  runs.since = settled;
}

void Interims::end_before(uint32_t index, Epoch epoch) {
  const auto last = tenures_.find(index);
  if (last != tenures_.end() && last->second.token < epoch) tenures_.erase(last);
}

bool Interims::is_of_present_run(const Claim& claim) const {
  const auto runs = runs_.find(claim.server);
  return runs != runs_.end() && runs->second.lives.back() == claim.life;
}

}  // namespace tenure::ownership
