#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "server/config/options.h"

namespace tenure::scenario {

// Says which servers a fault hits.
struct Pick {
  enum class Kind { kIds, kRacks, kZones, kRandom, kAll, kAllBut, kLeader, kMemories, kNeighbors };

  Kind kind = Kind::kAll;
  std::vector<uint32_t> numbers;  // Those that follow the kind's name, as in "memories:7:2".
  std::string text = "all";
};

// Fails if the text is no pick, or names what this pod does not have.
Result<Pick> parse_pick(std::string_view text, const server::PodOptions& pod);

}  // namespace tenure::scenario
