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
};

using OnPathsTried = std::function<void(std::vector<BrokenPath>)>;

}  // namespace tenure::fabric
