#pragma once

#include "base/codec.h"
#include "base/random.h"

namespace tenure::fuzz {

// How many bytes the first few varints take.
inline size_t length_of_varints(ByteView bytes, uint64_t varints) {
  Reader in(bytes);
  for (; varints > 0; --varints) in.varint();
  return bytes.size() - in.rest().size();
}

// Makes a few changes, most of which keep the rest of an encoding in step. Changing single bytes
// would hardly ever give a number at the edge of its range, or a list of another length.
inline Bytes mutate(Bytes input, Random& random) {
  for (uint64_t changes = 1 + random.below(2); changes > 0 && !input.empty(); --changes) {
    const size_t at = random.below(input.size());
    const Bytes rest = input.substr(at);
    const uint64_t number = Reader(rest).varint();
    const size_t own = length_of_varints(rest, 1);
    // If the number is a list's length, this may be its first element.
    const Bytes element =
        rest.substr(own, length_of_varints(rest.substr(own), 1 + random.below(3)));
    const uint64_t width = random.chance(0.5) ? 32 * random.below(2) : random.below(64);
    switch (random.below(6)) {
      case 0:
        input[at] = static_cast<char>(input[at] ^ (1 << random.below(8)));
        break;
      case 1:
        input.replace(at, own + element.size(), encode(number - 1));
        break;
      case 2:
        input.replace(at, own, encode(number + 1) + element);
        break;
      case 3:
        input.replace(at, own, encode(random.below(24)));
        break;
      default:
        input.replace(at, own, encode((UINT64_MAX >> width) - random.below(2)));
    }
  }
  return input;
}

}  // namespace tenure::fuzz
