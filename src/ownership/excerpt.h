#pragma once

#include <memory>

#include "ownership/table.h"

namespace tenure::ownership {

// The values of a few shards in one epoch, for a fraction of the work of building a segment's
// table.
class Excerpt {
 public:
  Excerpt(Epoch epoch, std::vector<uint32_t> indexes);
  ~Excerpt();

  bool is_of(Epoch epoch, const std::vector<uint32_t>& indexes) const {
    return epoch == epoch_ && indexes == indexes_;
  }
  // The entries are sound, start with a checkpoint, and are of the same segment each time. Takes
  // about `slice` bytes more of them, and returns whether it has finished.
  bool read(ByteView entries, size_t slice = SIZE_MAX);
  // Empty unless they have settled that epoch.
  std::optional<std::vector<Value>> values() const;

 private:
  class Sieve;

  bool restore(ByteView& entries);

  const Epoch epoch_;
  const std::vector<uint32_t> indexes_;
  const std::unique_ptr<const Sieve> sieve_;
  Table table_;
  size_t bytes_done_ = 0;
};

}  // namespace tenure::ownership
