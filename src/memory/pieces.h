#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <vector>

#include "base/check.h"
#include "base/random.h"

namespace tenure::memory {

inline constexpr uint32_t kAtomicBytes = 8;

// Cuts a run of bytes into pieces that never split an aligned word, and hands them out one by one.
class Pieces {
 public:
  // Counted from the start of the run.
  struct Piece {
    uint64_t begin = 0;
    uint64_t length = 0;
  };

  Pieces() = default;
  // The run starts at `offset` of its region. `piece_bytes` is a multiple of kAtomicBytes.
  Pieces(uint64_t offset, uint64_t length, uint64_t piece_bytes)
      : lead_(offset % kAtomicBytes),
        length_(length),
        piece_bytes_(piece_bytes),
        count_(length == 0 ? 0 : (lead_ + length + piece_bytes - 1) / piece_bytes) {}

  // Without this, pieces come in rising order.
  void shuffle(Random& random) {
    if (count_ < 2) return;
    order_.resize(count_);
    std::iota(order_.begin(), order_.end(), 0);
    for (uint64_t i = count_ - 1; i > 0; --i) std::swap(order_[i], order_[random.below(i + 1)]);
  }

  uint64_t count() const { return count_; }
  uint64_t moved() const { return moved_; }
  bool done() const { return moved_ == count_; }

  Piece front() const {
    TENURE_CHECK(!done());
    const uint64_t index = order_.empty() ? moved_ : order_[moved_];
    const uint64_t begin = index == 0 ? 0 : index * piece_bytes_ - lead_;
    return {begin, std::min(length_, (index + 1) * piece_bytes_ - lead_) - begin};
  }
  void pop() { ++moved_; }

 private:
  uint64_t lead_ = 0;
  uint64_t length_ = 0;
  uint64_t piece_bytes_ = 0;
  uint64_t count_ = 0;
  uint64_t moved_ = 0;
  std::vector<uint32_t> order_;
};

}  // namespace tenure::memory
