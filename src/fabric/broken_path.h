#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace tenure::fabric {

// A way from this process to a server that has been tried, and does not work.
struct BrokenPath {
  enum Kind : uint8_t { kMessages, kMemory, kDatagrams, kLargeDatagrams };

  ServerId to;
  Kind kind;
  std::string why;
  uint16_t protocol = 0;  // Not 0: a daemon has answered, and has this other protocol.
};

using OnPathsTried = std::function<void(std::vector<BrokenPath>)>;

}  // namespace tenure::fabric
