#include "base/bytes.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tenure {

uint64_t checksum(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace tenure
