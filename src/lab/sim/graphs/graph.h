// Memory graphs to compare. Each server has one group, which its own process leads at first.
#pragma once

#include <string_view>
#include <vector>

#include "lab/sim/dice.h"
#include "pod/layout.h"

namespace tenure::sim::graphs {

using Servers = std::vector<ServerId>;

struct Graph {
  std::string_view name;
  // By server, and beginning with it: the processes attached to its memory, which are also the
  // owners of the memories that its process is attached to.
  std::vector<Servers> neighbours;
  std::vector<Servers> members;  // By group.

  uint32_t servers() const { return static_cast<uint32_t>(neighbours.size()); }
  // The processes that are attached to a majority of the group's memories.
  Servers successors_of(GroupId group) const;
};

// As the pod lies.
Graph cells(const pod::Layout& layout);
// Four neighbours on each side. These two need more than 16 servers.
Graph ring(const pod::Layout& layout);
// Four random cycles that share no edge, which is almost surely a good expander.
Graph expander(const pod::Layout& layout, Dice& dice);

}  // namespace tenure::sim::graphs
