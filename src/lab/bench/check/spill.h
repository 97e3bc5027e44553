#pragma once

#include <cstring>
#include <span>
#include <vector>

#include "base/mapping.h"

namespace tenure::bench {

// Keeps arrays for the length of a run in a nameless file under $TMPDIR, so that a long history
// takes little RAM. Where there is no room for a file, it uses RAM after all.
class Spill {
 public:
  Spill();

  // The copy lives as long as this object.
  template <typename T>
  std::span<const T> keep(std::span<const T> items) {
    static_assert(std::is_trivially_copyable_v<T> && alignof(T) <= kAlignment);
    if (items.empty()) return {};
    void* copy = std::memcpy(allocate(items.size_bytes()), items.data(), items.size_bytes());
    return {static_cast<const T*>(copy), items.size()};
  }

 private:
  static constexpr size_t kAlignment = 8;
  struct Chunk {
    Mapping memory;
    bool in_file;
  };

  void* allocate(size_t bytes);
  void add_chunk(size_t bytes);

  Descriptor file_;
  size_t file_bytes_ = 0;
  std::vector<Chunk> chunks_;
  size_t used_bytes_ = 0;  // Of the last chunk.
};

}  // namespace tenure::bench
