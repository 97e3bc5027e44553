#pragma once

#include "base/codec.h"
#include "base/random.h"

namespace tenure::fuzz {

// Changes a few bytes. Often it swaps a whole varint for one at the edge of some width, which keeps
// the rest of an encoding in step; changing single bytes would hardly ever get there.
inline Bytes mutate(Bytes input, Random& random) {
  for (uint64_t changes = 1 + random.below(3); changes > 0 && !input.empty(); --changes) {
    const size_t at = random.below(input.size());
    Reader in(ByteView(input).substr(at));
    in.varint();
    const size_t varint_bytes = input.size() - at - in.rest().size();
    const uint64_t width = random.chance(0.5) ? 32 * random.below(2) : random.below(64);
    switch (random.below(6)) {
      case 0:
        input[at] = static_cast<char>(input[at] ^ (1 << random.below(8)));
        break;
      case 1:
        input.erase(at, 1 + random.below(8));
        break;
      case 2:
        input.insert(at, input.substr(random.below(input.size()), 1 + random.below(32)));
        break;
      case 3:
        input.replace(at, varint_bytes, encode(random.below(24)));
        break;
      default:
        input.replace(at, varint_bytes, encode((UINT64_MAX >> width) - random.below(2)));
    }
  }
  return input;
}

}  // namespace tenure::fuzz
