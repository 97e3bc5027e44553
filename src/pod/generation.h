// Which release's processes may decide. docs/protocol.md has the rules.
#pragma once

#include <algorithm>

#include "base/codec.h"

namespace tenure::pod {

// That of 0.6.0, the first release that can switch. Files that name no protocol have this one.
inline constexpr uint16_t kFirstProtocol = 8;
inline constexpr uint32_t kFirstFormatWithSwitches = 5;

// From the high bits down: the format of the release that the pod last switched to, how often it
// has switched, and that release's protocol. So a grant's key says by itself which release the pod
// runs. It rises when the pod goes back too. 0: the pod has the release that it was formatted with.
using Generation = Strong<struct GenerationTag, uint64_t>;
inline constexpr int kProtocolBits = 16;
inline constexpr int kFormatShift = 48;

constexpr Generation generation_after(Generation last, uint16_t protocol, uint32_t format) {
  const uint64_t floor = std::max(last.value, uint64_t{format} << kFormatShift);
  return Generation(((floor >> kProtocolBits) + 1) << kProtocolBits | protocol);
}

constexpr uint32_t format_of(Generation generation, uint32_t formatted_with) {
  return generation == Generation() ? formatted_with : generation.value >> kFormatShift;
}

constexpr uint16_t protocol_of(Generation generation, uint16_t formatted_with) {
  return generation == Generation() ? formatted_with : static_cast<uint16_t>(generation.value);
}

struct Switch {
  Generation generation;
  WallTime at;  // When the processes of earlier generations make way. No safety rests on it.
  friend bool operator==(const Switch&, const Switch&) = default;
  TENURE_FIELDS(generation, at)
};

}  // namespace tenure::pod
