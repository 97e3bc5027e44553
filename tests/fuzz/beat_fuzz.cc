// A slot of the board, as it is and with its checksum put right.
#include "fuzz/target.h"
#include "pod/liveness/beat.h"
#include "pod/liveness/slot.h"

namespace tenure::fuzz {
namespace {

constexpr PodId kPod(7);

}  // namespace

void run(ByteView input) {
  if (const auto slot = pod::parse_slot(input, 0)) pod::parse_beat(slot->beat, kPod);
  pod::parse_beat(input, kPod);

  Bytes slot;
  put_fixed(slot, checksum(input, kPod.value));
  put(slot, Bytes(input));
  const auto beat = pod::parse_beat(slot, kPod);
  if (!beat) return;
  TENURE_CHECK(!pod::parse_beat(slot, kPod + 1));
  TENURE_CHECK(pod::parse_beat(encode_beat(*beat, kPod), kPod)->fields() == beat->fields());
}

std::vector<Bytes> seeds() {
  const pod::Beat beat{.process = ServerId(3), .sign = {WallTime(1h), 99}, .rounds = {0, 2, 1}};
  return {encode(beat), encode_beat(beat, kPod),
          pod::write_of_mail_word(1).data + pod::write_of_pulse({}, encode_beat(beat, kPod)).data};
}

}  // namespace tenure::fuzz
