#pragma once

#include <cstdint>

namespace tenure {

// What an event of the Serve stream tells a storage daemon. Numbered as in proto/tenure.proto.
enum class ServeEventKind : uint8_t {
  kGained = 1,
  kLost,
  kLostAll,
  kChanged,
  kDecided,
  kRefused,
  kRelease,
  kDead,
  kAlive,
  kSkipped
};

}  // namespace tenure
