#include "consensus/absences.h"

namespace tenure::consensus {

void Absences::note(const Missing& missing, Instant now) {
  // The time without power is no part of the wait, or the slowest machine to boot would get none.
  if (missing.heirs.empty()) return;
  if (is_another_outage(missing)) {
    *this = {};
    position_ = missing.position;
  }
  for (const Member& heir : missing.heirs) heirs_[heir.memory] = heir.incarnation;
  noted_at_ = now;
  is_recalled_ = false;
  std::erase_if(absences_, [&](const Absence& absence) {
    return !std::ranges::count(missing.absent, absence.member);
  });
  for (const Member& member : missing.absent) {
    if (!std::ranges::count(absences_, member, &Absence::member))
      absences_.push_back({member, now});
  }
}

bool Absences::any_as_long_as(Duration length, const Missing& missing) const {
  if (is_another_outage(missing)) return false;
  return std::ranges::any_of(absences_, [&](const Absence& absence) {
    return noted_at_ - absence.since >= length &&
           std::ranges::count(missing.absent, absence.member) > 0;
  });
}

Absences::Kept Absences::to_keep(Duration longest) const {
  Kept kept{position_};
  for (const auto& [memory, incarnation] : heirs_) kept.heirs.push_back({memory, incarnation});
  for (const auto& [member, since] : absences_) {
    kept.absences.push_back({member, std::min(noted_at_ - since, longest)});
  }
  return kept;
}

void Absences::recall(const Kept& kept, Instant now) {
  *this = {};
  position_ = kept.position;
  noted_at_ = now;
  is_recalled_ = true;
  for (const Member& heir : kept.heirs) heirs_[heir.memory] = heir.incarnation;
  for (const auto& [member, length] : kept.absences) absences_.push_back({member, now - length});
}

// The group has been at work since, or the power has gone again. An old copy of a disk shows no
// sign of that work, but it too comes back as a new incarnation. What an earlier run saw counts
// only once one of its very heirs is seen again.
bool Absences::is_another_outage(const Missing& missing) const {
  if (missing.position > position_) return true;
  bool has_any_restarted = false;
  for (const Member& heir : missing.heirs) {
    const auto seen = heirs_.find(heir.memory);
    if (seen == heirs_.end()) continue;
    if (seen->second == heir.incarnation) return false;
    has_any_restarted = true;
  }
  return has_any_restarted || is_recalled_;
}

}  // namespace tenure::consensus
