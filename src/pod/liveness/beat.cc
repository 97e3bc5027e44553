#include "pod/liveness/beat.h"

#include "pod/liveness/slot.h"

namespace tenure::pod {
namespace {

Bytes with_checksum(const Beat& beat, PodId pod) {
  const Bytes body = encode(beat);
  Bytes bytes;
  put_fixed(bytes, checksum(body, pod.value));
  put(bytes, body);
  return bytes;
}

}  // namespace

Bytes encode_beat(const Beat& beat, PodId pod) {
  Bytes bytes = with_checksum(beat, pod);
  if (bytes.size() <= kMaxBeatBytes) return bytes;
  Beat shorter = beat;
  shorter.program_version.clear();
  bytes = with_checksum(shorter, pod);
  if (bytes.size() <= kMaxBeatBytes) return bytes;
  shorter.skew = 0ns;
  return with_checksum(shorter, pod);
}

std::optional<Beat> parse_beat(ByteView bytes, PodId pod) {
  Reader in(bytes);
  const auto sum = in.fixed<uint64_t>();
  const ByteView body = in.take(in.varint());
  if (bytes.size() - in.rest().size() > kMaxBeatBytes) return std::nullopt;
  return sum == checksum(body, pod.value) ? decode<Beat>(body) : std::nullopt;
}

}  // namespace tenure::pod
