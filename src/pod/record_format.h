#pragma once

#include <cstdint>

namespace tenure::pod {

// The newest format of records that this release can read. A release that adds one raises this, and
// writes it only where the pod map's `format` is as high. See docs/upgrades.md.
inline constexpr uint32_t kNewestFormat = 2;

}  // namespace tenure::pod
