#include "pod/liveness/partners.h"

#include <algorithm>

namespace tenure::pod {

std::vector<ServerId> Partners::choose() {
  const uint32_t cells = context_.layout.cells();
  const uint32_t length = (cells + kMostArcs - 1) / kMostArcs;
  const uint32_t home = context_.home.value;
  const uint32_t own_arc = home - home % length;
  if (const auto hub = hub_among(own_arc, home)) return {*hub};

  std::vector<ServerId> partners;
  for (uint32_t arc = 0; arc < cells; arc += length) {
    if (arc == own_arc) continue;
    if (const auto hub = hub_among(arc, std::min(arc + length, cells))) partners.push_back(*hub);
  }
  for (CellId cell(home + 1); cell.value < std::min(own_arc + length, cells); ++cell) {
    if (const auto contact = contact_in(cell)) partners.push_back(*contact);
  }
  return partners;
}

std::vector<ServerId> Partners::silent_neighbours() {
  const uint32_t cells = context_.layout.cells();
  std::vector<ServerId> neighbours;
  for (const uint32_t step : {1U, cells - 1}) {
    CellId cell = context_.home;
    do {
      cell = CellId((cell.value + step) % cells);
    } while (cell != context_.home && !ring_.leader_of(cell));
    if (cell == context_.home) break;
    if (const auto contact = silent_contact_in(cell)) neighbours.push_back(*contact);
  }
  return neighbours;
}

// Nobody may be there to tell of its leader's death, so if that is not heard, all get a turn.
std::optional<ServerId> Partners::silent_contact_in(CellId cell) {
  const ServerId leader = *ring_.leader_of(cell);
  const Instant long_ago = context_.now() - context_.pace.hearsay(true);
  if (prober_.ignores_since(leader) > long_ago || !ring_.is_silent(cell)) return std::nullopt;
  if (membership_.heard(leader) > long_ago) return leader;
  const auto members = context_.layout.servers_in(cell);
  return members[(long_ago - prober_.ignores_since(leader)) / context_.pace.refresh %
                 members.size()];
}

// Cells that are passed over stay under watch, or two sides of a cut would never meet again. Each
// makes it look one further, so a run of dead cells is passed in a few round trips.
std::optional<ServerId> Partners::hub_among(uint32_t first, uint32_t end) {
  for (CellId cell(first); cell.value < end; ++cell) {
    const std::optional<ServerId> contact = contact_in(cell);
    if (!contact) {
      ring_.watch(cell);
      continue;
    }
    if (membership_.heard(*contact) < context_.now() - context_.pace.suspicion &&
        membership_.has_recent_suspects()) {
      const uint32_t horizon = std::min(end, 2 * cell.value - first);
      for (CellId next = cell; next.value < horizon; ++next) ring_.watch(next);
    }
    return contact;
  }
  return std::nullopt;
}

std::optional<ServerId> Partners::contact_in(CellId cell) {
  const std::optional<ServerId> leader = ring_.leader_of(cell);
  if (!leader || membership_.health_of(*leader) != Health::kAlive) {
    const auto members = context_.layout.servers_in(cell);
    const auto found =
        std::ranges::find_if(members, [&](ServerId id) { return prober_.answers(id); });
    return found == members.end() ? std::nullopt : std::optional(*found);
  }
  if (!prober_.ignores(*leader)) return leader;
  ring_.watch(cell);
  if (ring_.is_silent(cell)) return std::nullopt;
  return ring_.contact_in(cell).value_or(*leader);
}

}  // namespace tenure::pod
