#include "pod/liveness/slot.h"

#include <algorithm>

namespace tenure::pod {
namespace {

struct PackedPulse {
  int64_t stamp_ns;
  uint32_t loop_late_us;
  uint32_t longest_stall_us;
};

static_assert(sizeof(Slot::mail) + sizeof(uint64_t) + sizeof(PackedPulse) + kMaxBeatBytes ==
              memory::kBoardSlotBytes);

uint32_t packed_us(Duration span) { return std::clamp<int64_t>(span / 1us, 0, UINT32_MAX); }

// It covers the beat's checksum, so that no torn write joins one pulse to another's beat.
uint64_t checksum_of(const PackedPulse& pulse, ByteView beat) {
  return checksum({reinterpret_cast<const char*>(&pulse), sizeof pulse},
                  Reader(beat).fixed<uint64_t>());
}

}  // namespace

memory::Write write_of_pulse(const Pulse& pulse, ByteView beat) {
  const PackedPulse packed{pulse.stamp.time_since_epoch().count(), packed_us(pulse.loop_late),
                           packed_us(pulse.longest_stall)};
  memory::Write write{{{}, memory::Region::kBoard, sizeof(Slot::mail)}};
  write.data.reserve(sizeof(uint64_t) + sizeof packed + beat.size());
  put_fixed(write.data, checksum_of(packed, beat));
  put_fixed(write.data, packed);
  write.data.append(beat);
  return write;
}

memory::Write write_of_mail_word(uint64_t word) {
  memory::Write write{{{}, memory::Region::kBoard, 0}};
  put_fixed(write.data, word);
  return write;
}

memory::Read read_of_board() {
  return {{{}, memory::Region::kBoard, 0}, memory::kPlaces * memory::kBoardSlotBytes};
}

std::optional<Slot> parse_slot(ByteView board, uint32_t place) {
  Reader in(board.substr(std::min<size_t>(size_t{place} * memory::kBoardSlotBytes, board.size()),
                         memory::kBoardSlotBytes));
  const auto mail = in.fixed<uint64_t>();
  const auto sum = in.fixed<uint64_t>();
  const auto packed = in.fixed<PackedPulse>();
  const ByteView beat = in.rest();
  constexpr int64_t kMostNs = Codec<Duration>::kMostNs;
  if (!in.ok() || sum != checksum_of(packed, beat)) return std::nullopt;
  return Slot{{WallTime(Duration(std::clamp(packed.stamp_ns, -kMostNs, kMostNs))),
               packed.loop_late_us * 1us, packed.longest_stall_us * 1us},
              Reader(beat).fixed<uint64_t>(),
              beat,
              mail};
}

}  // namespace tenure::pod
