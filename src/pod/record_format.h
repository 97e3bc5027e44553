#pragma once

#include <cstdint>

namespace tenure::pod {

// The format of records that this release writes. It reads the earlier ones too. See
// CONTRIBUTING.md.
inline constexpr uint32_t kNewestFormat = 6;

}  // namespace tenure::pod
