#pragma once

#include <optional>

#include "base/codec.h"

namespace tenure::memory {

// The part of a log that its writer is working on, and that should stay on the local disk. It is a
// hint, which no checksum covers here: whatever it says, no byte is lost.
struct LiveEnd {
  uint64_t written_at = 0;
  uint64_t read_from = 0;
};

// These are the second and third numbers in the frame that a buffer begins with (docs/formats.md).
std::optional<LiveEnd> live_end_in(ByteView buffer);

}  // namespace tenure::memory
