#include "consensus/absences.h"

namespace tenure::consensus {

void Absences::note(const Missing& missing, Instant now) {
  // The time without power is no part of the wait, or the slowest machine to boot would get none.
  if (missing.heirs.empty()) return;
  // The group has been at work since the last pre-vote, so this is another outage.
  if (missing.position > position_) {
    position_ = missing.position;
    absences_.clear();
  }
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
  if (missing.position > position_) return false;
  return std::ranges::any_of(absences_, [&](const Absence& absence) {
    return noted_at_ - absence.since >= length &&
           std::ranges::count(missing.absent, absence.member) > 0;
  });
}

}  // namespace tenure::consensus
