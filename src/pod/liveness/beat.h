#pragma once

#include <optional>
#include <vector>

#include "pod/health.h"

namespace tenure::pod {

// What a process writes into its slot on each memory of a cell, again and again.
struct Beat {
  ServerId process;
  Sign sign;
  bool is_blind = true;          // It reaches no majority in this cell, which may not be its own.
  Duration skew{};               // Of its own wall clock.
  std::vector<uint64_t> rounds;  // Of its claim on each of the cell's groups, or 0.
  uint64_t mail_written = 0;
  uint64_t map_version = 0;
  std::string program_version;
  uint64_t stalled = 0;  // A bit for each of those groups in which it has long decided nothing.
  TENURE_FIELDS(process, sign, is_blind, skew, rounds, mail_written, map_version, program_version,
                stalled)

  static uint64_t bit_of(size_t slot) { return uint64_t{1} << slot % 64; }
};

Bytes make_slot(const Beat& beat, PodId pod);
// If need be, it leaves out the program's version and then the skew.
Bytes make_slot_that_fits(const Beat& beat, PodId pod);
std::optional<Beat> parse_slot(ByteView slot, PodId pod);

}  // namespace tenure::pod
