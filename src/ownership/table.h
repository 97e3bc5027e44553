#pragma once

#include <map>
#include <span>
#include <vector>

#include "ownership/value.h"

namespace tenure::ownership {

// Settles every epoch up to this one. Those before it are unchanged, but for values decided early.
struct Seal {
  Epoch epoch;
  std::vector<Assignment> changes;
  TENURE_FIELDS(epoch, changes)
};

// Values decided at once, ahead of their epoch's seal.
struct Early {
  Epoch epoch;
  std::vector<Assignment> values;
  TENURE_FIELDS(epoch, values)
};

// What one record of a group's log says.
using Change = std::variant<Seal, std::vector<Early>>;

// A shard whose value differs from that of the epoch before.
struct Move {
  uint32_t index = 0;
  int32_t former_primary = kNoPrimary;
};

// The values of one group's shards in its last settled epoch, and those decided ahead of it.
class Table {
 public:
  explicit Table(uint32_t shards) : values_(shards) {}

  Epoch settled() const { return settled_; }
  // Whether values() is that epoch's decision. It is not before the first seal, or after a loss.
  bool is_decision() const { return is_decision_; }
  std::span<const Value> values() const { return values_; }
  // The moves of the last settled epoch. Unknown when the table has just been restored.
  const std::optional<std::vector<Move>>& moves() const { return moves_; }

  const std::map<Epoch, std::map<uint32_t, Value>>& early() const { return early_; }
  std::optional<Value> early_value(Epoch epoch, uint32_t index) const;
  size_t early_count() const;

  // Empty unless the bytes are a change that can follow this state.
  std::optional<Change> parse(ByteView bytes) const;
  void apply(const Change& change);
  // Gives up on every epoch through this one.
  void write_off(Epoch through);

  Bytes snapshot() const;
  // No bytes stand for the state before the first seal.
  bool restore(ByteView snapshot);

 private:
  void settle(const Seal& seal);
  void decide_early(const std::vector<Early>& earlies);
  bool fits(Epoch epoch, std::span<const Assignment> assignments) const;
  bool fits(const std::vector<Early>& earlies) const;

  Epoch settled_;
  bool is_decision_ = false;
  std::vector<Value> values_;
  std::optional<std::vector<Move>> moves_;
  std::map<Epoch, std::map<uint32_t, Value>> early_;
};

}  // namespace tenure::ownership
