#pragma once

#include <cstdint>

namespace tenure {

// All that this single-threaded program has got from `new` and not given back.
int64_t heap_bytes();

}  // namespace tenure
