#include "pod/liveness/beat.h"

namespace tenure::pod {

Bytes make_slot(const Beat& beat, PodId pod) {
  const Bytes body = encode(beat);
  Bytes slot;
  put_fixed(slot, checksum(body, pod.value));
  put(slot, body);
  return slot;
}

std::optional<Beat> parse_slot(ByteView slot, PodId pod) {
  Reader in(slot);
  const auto sum = in.fixed<uint64_t>();
  const ByteView body = in.take(in.varint());
  return sum == checksum(body, pod.value) ? decode<Beat>(body) : std::nullopt;
}

}  // namespace tenure::pod
