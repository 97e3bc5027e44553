#pragma once

#include <optional>
#include <vector>

#include "pod/health.h"

namespace tenure::pod {

// What a process says on a cell's board. Its loop composes it, and each pulse repeats it. Any
// change wakes the loops of all cell-mates.
struct Beat {
  ServerId process;
  Sign sign;                     // Its stamp is written as 0, and read from the pulse.
  bool is_blind = true;          // It reaches no majority in this cell, which may not be its own.
  Duration skew{};               // Of its own wall clock.
  std::vector<uint64_t> rounds;  // Of its claim on each of the cell's groups, or 0.
  bool is_real_time = false;     // Whether its pulse thread has that priority.
  uint64_t map_version = 0;
  std::string program_version;
  uint64_t stalled = 0;   // A bit for each of those groups in which it has long decided nothing.
  uint64_t unproven = 0;  // Likewise, where it has yet to decide what was due when it took over.
  TENURE_FIELDS(process, sign, is_blind, skew, rounds, is_real_time, map_version, program_version,
                stalled, unproven)

  static uint64_t bit_of(size_t slot) { return uint64_t{1} << slot % 64; }
};

// With a checksum. If it would not fit its slot, it lacks the program's version and then the skew.
Bytes encode_beat(const Beat& beat, PodId pod);
std::optional<Beat> parse_beat(ByteView bytes, PodId pod);

}  // namespace tenure::pod
