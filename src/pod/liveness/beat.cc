#include "pod/liveness/beat.h"

#include "memory/verbs.h"

namespace tenure::pod {

Bytes make_slot(const Beat& beat, PodId pod) {
  const Bytes body = encode(beat);
  Bytes slot;
  put_fixed(slot, checksum(body, pod.value));
  put(slot, body);
  return slot;
}

Bytes make_slot_that_fits(const Beat& beat, PodId pod) {
  Bytes slot = make_slot(beat, pod);
  if (slot.size() <= memory::kBoardSlotBytes) return slot;
  Beat shorter = beat;
  shorter.program_version.clear();
  slot = make_slot(shorter, pod);
  if (slot.size() <= memory::kBoardSlotBytes) return slot;
  shorter.skew = 0ns;
  return make_slot(shorter, pod);
}

std::optional<Beat> parse_slot(ByteView slot, PodId pod) {
  Reader in(slot);
  const auto sum = in.fixed<uint64_t>();
  const ByteView body = in.take(in.varint());
  return sum == checksum(body, pod.value) ? decode<Beat>(body) : std::nullopt;
}

}  // namespace tenure::pod
