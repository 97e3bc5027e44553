// Runs that need more coincidences than random seeds often bring. Each returns whether the library
// kept its promise, and is paired with the planted bug that makes it fail.
#pragma once

#include <span>

#include "base/planted.h"

namespace tenure::replica {

struct Script {
  const char* name;
  bool (*keeps_promise)();
  Bug bug;
};

std::span<const Script> scripts();

}  // namespace tenure::replica
