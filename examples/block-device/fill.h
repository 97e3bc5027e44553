// How one copy is made equal to another, with as few bytes as may be. The library carries the
// pieces, and gives each its place among the writes, so both ends see the volume in one state.
//
// The target does the thinking. Its answer to a piece says what the next is to hold.
#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "volume_file.h"

namespace block {

struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// A write that a copy has applied. All copies that have applied it had the same bytes just then.
struct PastWrite {
  uint64_t token = 0;
  uint64_t count = 0;
  Extent extent;
};

// The last writes, of which none is missing in between. It is never stored: a file that has been
// through a restart may hold a part of a write that its label does not show.
using History = std::deque<PastWrite>;
inline constexpr size_t kLongestHistory = 128;

// What the first and the last piece say of their source.
struct Source {
  Label label;
  uint64_t bytes = 0;
  uint64_t inherited = 0;  // The count of writes that its tenure began with.
  History history;

  static Source of(std::string_view piece);
  // Whether a copy with that label may have acknowledged writes that the volume has gone on
  // without.
  bool lacks_writes_of(const Label& other) const;
};

struct Piece {
  std::string data;
  bool is_last = false;
};

// `wanted` is what Fill::apply has returned for the piece before, and is empty for the first.
Piece read_piece(const VolumeFile& file, Source source, std::string_view wanted);

// A fill at its target. If both histories have a write in common, only the places of later writes
// are copied. Otherwise the files are compared from end to end, by their hashes.
class Fill {
 public:
  Fill(const Source& source, const History& own);

  // Applies a piece, the first too, and returns what the next is to hold.
  std::string apply(VolumeFile& file, std::string_view piece);

 private:
  const uint64_t bytes_;
  uint64_t compared_ = 0;         // The hashes of so many bytes have been asked for.
  std::deque<Extent> differing_;  // Those that have yet to be asked for.
};

}  // namespace block
