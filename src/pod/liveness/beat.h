#pragma once

#include <optional>
#include <vector>

#include "base/codec.h"

namespace tenure::pod {

// What a process writes into its slot on each memory of a cell, again and again.
struct Beat {
  ServerId process;
  uint64_t life = 0;
  uint64_t count = 0;
  WallTime time;
  WallTime own_time;
  bool fit = false;
  std::vector<uint64_t> rounds;  // Of its claim on each of the cell's groups, or 0.
  uint64_t mail_written = 0;
  uint64_t map_version = 0;
  // One that others rely on does not rest between beats, and writes the time of every pulse here.
  std::optional<WallTime> pulsed;
  TENURE_FIELDS(process, life, count, time, own_time, fit, rounds, mail_written, map_version,
                pulsed)
};

Bytes make_slot(const Beat& beat, PodId pod);
std::optional<Beat> parse_slot(ByteView slot, PodId pod);

}  // namespace tenure::pod
