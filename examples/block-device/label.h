// What a copy's file says of itself, before the volume's bytes.
#pragma once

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

// It lies in the file as it does here, and in one sector, so a power cut keeps all of it or none.
// Earlier releases wrote only its first fields, and left the rest zero.
struct Label {
  Version version;
  Writer writer;
  uint64_t write_token = 0;  // The stamp's fourth number.
  // The last write may never have been acknowledged, and nor may so many before it.
  uint64_t unanswered = 0;
};

}  // namespace block
