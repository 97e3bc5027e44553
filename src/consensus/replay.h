// How a log becomes a machine's state. A segment can hold millions of values, and a process that
// applied them all in one step would be taken for dead.
#pragma once

#include "consensus/log.h"

namespace tenure::consensus {

// So much of a log is applied in a few milliseconds.
inline constexpr size_t kBytesInSlice = 256 << 10;
// A slice ends after this long whatever was counted, so a miscount costs time and deposes nobody.
inline constexpr Duration kLongestSlice = 5ms;

// Gives sound entries to the machine, and keeps the index of the last checkpoint among them.
// Returns false if they make no sense.
bool replay(Position from, ByteView entries, Machine& machine, Index& index);
inline constexpr std::string_view kMakesNoSense =
    "the log makes no sense to this version. Run the version that wrote it";

// Likewise, a slice in each step, and then for what lies `beyond` a hole at their end. All that it
// is given must last until it calls back, which may be at once, or the caller is gone.
void replay_in_slices(Environment& environment, Position from, ByteView entries,
                      std::span<const Run> beyond, Machine& machine, Index& index,
                      const Lifetime::Watch& caller, std::function<void(bool made_sense)> done);

}  // namespace tenure::consensus
