#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "replica/shard.h"

namespace tenure::replica {

// The writes that this server's copies have admitted, and that other members may still lack. A new
// primary passes them on (catch_up.h). Losing one is safe, and costs a fill.
class RecentWrites {
 public:
  struct Write {
    WriteId previous;
    Stamp stamp;
    Data data;
  };

  explicit RecentWrites(size_t most_of_shard) : most_of_shard_(most_of_shard) {}

  void add(uint32_t shard, Write write, Tick now);
  // Every copy has the writes through that count.
  void settle(uint32_t shard, uint64_t count);
  // For the shards whose primaries never said that.
  void forget_before(Tick time);
  // All that follow that count, in order and through `last`. Empty if it lacks any of them.
  std::span<const Write> between(uint32_t shard, uint64_t count, WriteId last) const;

 private:
  struct Tail {
    absl::InlinedVector<Write, 1> writes;  // Each follows the one before. It is never empty.
    Tick added_at = 0;
  };

  const size_t most_of_shard_;
  absl::flat_hash_map<uint32_t, Tail> tails_;
};

}  // namespace tenure::replica
