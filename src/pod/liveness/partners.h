#pragma once

#include <optional>
#include <vector>

#include "pod/core/context.h"
#include "pod/core/membership.h"
#include "pod/liveness/ring.h"

namespace tenure::pod {

// With whom the process that speaks for a cell exchanges the liveness vector.
//
// The ring is cut into arcs. The first cell of an arc that answers is its hub. Each cell exchanges
// with its hub, and the hubs with each other. So news takes three hops in a pod of any size, and
// one in a small pod, where every cell is a hub. Nobody has to agree on the hubs: a cell that is
// cut from one chooses the next, and whoever is chosen passes news on.
class Partners {
 public:
  static constexpr uint32_t kMostArcs = 8;

  Partners(const Context& context, const Membership& membership, const Prober& prober, Ring& ring)
      : context_(context), membership_(membership), prober_(prober), ring_(ring) {}

  // At least once a beat while any of them ignores probes. It probes the cells that are in doubt.
  std::vector<ServerId> choose();
  // A process of the next cell on either side, if that has long ignored probes and is not found
  // dead. Only datagrams may be blocked, and news then goes round the ring by connections.
  std::vector<ServerId> silent_neighbours();

 private:
  std::optional<ServerId> hub_among(uint32_t first, uint32_t end);
  std::optional<ServerId> contact_in(CellId cell);
  std::optional<ServerId> silent_contact_in(CellId cell);

  const Context& context_;
  const Membership& membership_;
  const Prober& prober_;
  Ring& ring_;
};

}  // namespace tenure::pod
