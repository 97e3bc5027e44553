// Which processes die at once. Their memories stay up.
#pragma once

#include <functional>
#include <string>

#include "lab/sim/graphs/graph.h"

namespace tenure::sim::graphs {

using Dead = std::vector<bool>;  // By server.

struct Deaths {
  std::string name;
  std::function<Dead(const Graph&, Dice&)> draw;
};

// At random, by rack, and by an adversary who knows the graph. They refer to the layout.
std::vector<Deaths> kinds_of_deaths(const pod::Layout& layout);

}  // namespace tenure::sim::graphs
