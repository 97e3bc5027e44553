#pragma once

#include <cstdint>

namespace tenure {

// The cores that this program and its children can really use: its affinity, cut down to the CPU
// quota of its control groups. At least 1.
uint32_t available_cores();

}  // namespace tenure
