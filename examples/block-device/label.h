// What a copy's file says of itself, before the volume's bytes.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <tuple>

#include "writer.h"

namespace block {

// How far a copy has come: three of the four numbers of the library's stamp.
struct Version {
  uint64_t epoch = 0;   // The token of the last primary that used it. 0: the copy is blank.
  uint64_t writes = 0;  // How many the volume has had, with those that its writer's rules refused.
  uint64_t set = 0;     // The version of the shard's set.

  friend bool operator==(Version, Version) = default;
  friend auto operator<=>(Version a, Version b) {
    return std::tie(a.epoch, a.set, a.writes) <=> std::tie(b.epoch, b.set, b.writes);
  }
};

// A place where the volume went on from a copy that may have lacked acknowledged writes.
struct Fork {
  uint64_t epoch = 0;  // These three are from that copy's label.
  uint64_t write_token = 0;
  uint64_t writes = 0;
  uint64_t next_epoch = 0;  // The token under which it went on. 0: this place is unused.
};

// It lies in the file as it does here, and in one sector, so a power cut keeps all of it or none.
// Earlier releases wrote only its first fields, and left the rest zero.
struct Label {
  Version version;
  Writer writer;
  uint64_t write_token = 0;  // The stamp's fourth number.
  // The last write may never have been acknowledged, and nor may so many before it.
  uint64_t unanswered = 0;
  std::array<Fork, 12> forks;  // The oldest first.

  // The volume goes on from this copy as it is, under that token.
  void note_fork(uint64_t next_epoch);
  // Whether the last write of a copy with the other label is one that a fork has left behind.
  bool has_forked_from(const Label& other) const;
  uint64_t token_of_last_write() const;
};
static_assert(sizeof(Label) <= 512);

}  // namespace block
