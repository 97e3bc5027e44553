#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "base/check.h"
#include "memory/places.h"
#include "memory/store.h"

namespace tenure::memory {

// A region with one slot for each place: the board, or the mail. A slot takes only as much RAM as
// has been written to it.
class Slots {
 public:
  explicit Slots(uint64_t slot_bytes) : slot_bytes_(slot_bytes) {}

  uint64_t size() const { return slot_bytes_ * kPlaces; }
  bool fits_in_slot(uint64_t offset, uint64_t length) const {
    return fits(offset, length, slot_bytes_);
  }

  void write(Place place, uint64_t offset, ByteView piece) {
    TENURE_CHECK(fits_in_slot(offset, piece.size()));
    overwrite(slots_[place], offset, piece);
  }

  // Stays within size(). Leaves `into` as it is where nothing was written.
  void read(uint64_t offset, std::span<char> into) const {
    TENURE_CHECK(fits(offset, into.size(), size()));
    while (!into.empty()) {
      const Bytes& slot = slots_[offset / slot_bytes_];
      const uint64_t within = offset % slot_bytes_;
      const uint64_t length = std::min<uint64_t>(into.size(), slot_bytes_ - within);
      if (within < slot.size()) slot.copy(into.data(), length, within);
      offset += length;
      into = into.subspan(length);
    }
  }

  void clear(Place place) { Bytes().swap(slots_[place]); }

 private:
  uint64_t slot_bytes_;
  std::array<Bytes, kPlaces> slots_;
};

}  // namespace tenure::memory
