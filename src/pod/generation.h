// Which release's processes may decide. docs/protocol.md has the rules.
#pragma once

#include "base/codec.h"

namespace tenure::pod {

// That of 0.6.0, the first release that can switch. Files that name no protocol have this one.
inline constexpr uint16_t kFirstProtocol = 8;

// How often the pod has switched releases, in the high bits, and the protocol that it last switched
// to, in the low ones. So a grant's key says by itself which release the pod runs. It rises when
// the pod goes back too. 0: the pod has the protocol that it was formatted with.
using Generation = Strong<struct GenerationTag, uint64_t>;
inline constexpr int kProtocolBits = 16;

constexpr Generation generation_after(Generation last, uint16_t protocol) {
  return Generation(((last.value >> kProtocolBits) + 1) << kProtocolBits | protocol);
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
