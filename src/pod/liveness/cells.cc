#include "pod/liveness/cells.h"

#include <algorithm>

namespace tenure::pod {

void Cells::rearrange(bool silent) {
  const Layout& layout = context_.layout;
  const auto& servers = layout.map().servers;
  for (CellId id(cells_.size()); id.value < layout.cells(); ++id) {
    const ServerId any(std::ranges::find(servers, id, &PodMap::Server::cell) - servers.begin());
    const ServerId first = is_vacant(id) ? any : layout.servers_in(id).front();
    cells_.push_back({.silent = silent, .speaker = first, .informant = first});
  }
}

std::optional<Ballot> Cells::lead_of(CellId id) const {
  if (id != context_.home && !is_followed(id)) return cells_[id.value].lead;
  std::optional<Ballot> lead;
  for (const GroupId group : context_.layout.groups_in(id)) {
    const auto claim = context_.roster.claim_on(group);
    if (!claim || (lead && consensus::proposer_of(*lead) != consensus::proposer_of(*claim)))
      return std::nullopt;
    lead = std::max(lead, claim);
  }
  return lead;
}

bool Cells::is_dead(CellId id) const {
  return std::ranges::all_of(context_.layout.servers_in(id), [&](ServerId member) {
    return context_.roster.life_of(member) == Life::kDead;
  });
}

bool Cells::is_cut_off(CellId id) const {
  return is_silent(id) && std::ranges::any_of(context_.layout.servers_in(id), [&](ServerId member) {
           return context_.now() - context_.roster.heard(member) < context_.beat_and(1);
         });
}

bool Cells::needs_rescue(CellId id) const {
  const auto can_lead = [&](ServerId member) {
    return context_.roster.life_of(member) != Life::kDead && context_.roster.is_fit(member);
  };
  return is_silent(id) || (context_.roster.vouched_until(id) &&
                           std::ranges::none_of(context_.layout.servers_in(id), can_lead));
}

ServerId Cells::stand_in(CellId id) const {
  std::optional<ServerId> unfit;
  for (size_t distance = 0; distance < cells_.size(); ++distance) {
    const CellId next((id.value + distance) % cells_.size());
    const Cell& cell = cells_[next.value];
    if (!needs_rescue(next)) return cell.speaker;
    if (!unfit && !is_silent(next)) unfit = cell.speaker;
  }
  return unfit.value_or(context_.self);
}

}  // namespace tenure::pod
