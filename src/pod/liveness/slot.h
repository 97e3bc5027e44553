// A process's slot on the board of a memory. It has three parts, in this order: a word that
// announces its mail, its newest pulse, and its beat. docs/formats.md has the bytes.
#pragma once

#include <optional>

#include "memory/verbs.h"

namespace tenure::pod {

inline constexpr size_t kMaxBeatBytes = memory::kBoardSlotBytes - 32;

// What changes from one sign of life to the next.
struct Pulse {
  WallTime stamp;            // The pod's time, or just above the last pulse's stamp.
  Duration loop_late{};      // For how long a step of the main loop has been due, or has lasted.
  Duration longest_stall{};  // Between two of its pulses, in the last day or two.
};

// A slot whose pulse is whole, and belongs with the beat that follows it.
struct Slot {
  Pulse pulse;
  uint64_t beat_checksum = 0;
  ByteView beat;  // For parse_beat().
  uint64_t mail = 0;
};

// `beat` is from encode_beat(). The word of mail is left as it is.
memory::Write write_of_pulse(const Pulse& pulse, ByteView beat);
memory::Write write_of_mail_word(uint64_t word);
memory::Read read_of_board();
// `board` is what that read has yielded.
std::optional<Slot> parse_slot(ByteView board, uint32_t place);

}  // namespace tenure::pod
