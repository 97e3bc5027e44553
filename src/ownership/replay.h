#pragma once

#include "ownership/table.h"

namespace tenure::ownership {

// Walks through the epochs in a stretch of log that starts with a checkpoint.
class Replay {
 public:
  // The entries must be sound, and outlive this.
  Replay(uint32_t shards, ByteView entries);

  const Table& table() const { return table_; }
  // Moves the table forward to exactly this epoch. False if the entries do not settle it: history
  // that is missing never passes for history in which nothing changed.
  bool seek(Epoch epoch);

 private:
  bool read_to_next_seal();

  Table table_;
  ByteView rest_;
  std::optional<Seal> next_seal_;
};

}  // namespace tenure::ownership
