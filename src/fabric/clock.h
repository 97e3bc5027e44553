#pragma once

#include "base/time.h"

namespace tenure::fabric {

inline Instant clock_now() { return std::chrono::steady_clock::now(); }

}  // namespace tenure::fabric
