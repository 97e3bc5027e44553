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

// The group has been at work since, or the power has gone again. An old copy of a disk shows no
// sign of that work, but it too comes back as a new incarnation.
bool Absences::is_another_outage(const Missing& missing) const {
  if (missing.position > position_) return true;
  bool has_any_restarted = false;
  for (const Member& heir : missing.heirs) {
    const auto seen = heirs_.find(heir.memory);
    if (seen == heirs_.end()) continue;
    if (seen->second == heir.incarnation) return false;
    has_any_restarted = true;
  }
  return has_any_restarted;
}

}  // namespace tenure::consensus
