// Linked into the daemons of the `planted` preset, and into no others. TENURE_PLANT is the number
// of a Bug.
#include <cstdlib>

#include "base/planted.h"

namespace {

[[gnu::constructor]] void plant() {
  if (const char* number = std::getenv("TENURE_PLANT")) {
    tenure::planted_bug = static_cast<tenure::Bug>(std::strtol(number, nullptr, 10));
  }
}

}  // namespace
