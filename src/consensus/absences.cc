#include "consensus/absences.h"

namespace tenure::consensus {

void Absences::note(Findings findings, Instant now) {
  const Missing missing = missing_from(findings);
  // The time without power is no part of the wait, or the slowest machine to boot would get none.
  if (missing.heirs.empty()) return;
  // The group has been at work since the last pre-vote, so this is another outage.
  if (const Position position = newest_in(findings)->record.position; position > position_) {
    position_ = position;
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

bool Absences::any_as_long_as(Duration length, Findings findings) const {
  if (absences_.empty()) return false;
  const Accepted* newest = newest_in(findings);
  if (!newest || newest->record.position > position_) return false;
  const Members absent = missing_from(findings).absent;
  return std::ranges::any_of(absences_, [&](const Absence& absence) {
    return noted_at_ - absence.since >= length && std::ranges::count(absent, absence.member) > 0;
  });
}

}  // namespace tenure::consensus
