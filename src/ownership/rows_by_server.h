#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"

namespace tenure::ownership {

// Finds the rows that may have a copy on a server, without a look at any other row. It has a bit
// for each row and server, and servers whose ids are equal modulo kPlanes share their bits. No bit
// is ever cleared, so the caller must check each row that is found.
class RowsByServer {
 public:
  static constexpr uint32_t kRowsInWord = 64;
  using Planes = uint64_t;  // A set of servers, with one bit for all those that share a plane.

  static Planes plane_of(ServerId server) { return Planes{1} << server.value % kPlanes; }

  void note(uint32_t row, ServerId server) {
    const size_t plane = server.value % kPlanes;
    const size_t word = row / kRowsInWord;
    if (plane >= planes_.size()) planes_.resize(plane + 1);
    if (word >= planes_[plane].size()) planes_[plane].resize(word + 1);
    planes_[plane][word] |= uint64_t{1} << row % kRowsInWord;
  }

  // Sets the bit of each row that has been noted for one of these servers. The lowest bit of the
  // words is that of the row `first`, which is a multiple of kRowsInWord.
  void mark(Planes servers, uint32_t first, std::span<uint64_t> words) const {
    for (size_t plane = 0; plane < planes_.size(); ++plane) {
      if ((servers >> plane & 1) == 0) continue;
      const std::vector<uint64_t>& noted = planes_[plane];
      size_t from = first / kRowsInWord;
      for (size_t word = 0; word < words.size() && from < noted.size(); ++word)
        words[word] |= noted[from++];
    }
  }

 private:
  static constexpr uint32_t kPlanes = 64;

  std::vector<std::vector<uint64_t>> planes_;  // Each may end early.
};

}  // namespace tenure::ownership
