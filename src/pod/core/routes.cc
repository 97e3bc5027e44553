#include "pod/core/routes.h"

namespace tenure::pod {

void Routes::note_claim(GroupId group, Ballot ballot) {
  if (ballot >= claim_on(group)) set(group, ballot);
}

void Routes::set(GroupId group, Ballot ballot) {
  version_ += std::exchange(routes_[group.value], {ballot, clock_.now()}).ballot != ballot;
}

std::optional<Ballot> Routes::claim_on(GroupId group) const {
  const Ballot ballot = of(group);
  if (ballot == Ballot() || membership_.is_dead(consensus::proposer_of(ballot))) return {};
  return ballot;
}

std::optional<ServerId> Routes::leader_of(GroupId group) const {
  const auto claim = claim_on(group);
  return claim ? std::optional(consensus::proposer_of(*claim)) : std::nullopt;
}

void Routes::note_progress(CellId cell, uint64_t count) {
  if (count <= progress_in(cell)) return;
  if (cell.value >= progress_.size()) progress_.resize(cell.value + 1);
  progress_[cell.value] = {count, clock_.now()};
}

}  // namespace tenure::pod
