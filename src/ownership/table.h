#pragma once

#include <absl/container/btree_map.h>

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

// Values decided ahead of their epoch's seal: at once, or by a leader that is too late for one.
struct Early {
  Epoch epoch;
  std::vector<Assignment> values;
  TENURE_FIELDS(epoch, values)
};

// A group's checkpoint must fit in one write.
inline constexpr uint32_t kMaxShardsPerGroup = 1 << 20;

// The group has this many shards from now on. The new ones had no primary in any earlier epoch.
struct Growth {
  uint32_t shards = 0;
  TENURE_FIELDS(shards)
};

// What one record of a group's log says.
using Change = std::variant<Seal, std::vector<Early>, Growth>;

// A shard whose value differs from that of the epoch before.
struct Move {
  uint32_t index = 0;
  Value from;
  Value to;
};

// Epochs that a recovery has written off: those after the first, through the second.
struct Loss {
  Epoch known_through;
  Epoch lost_through;
  TENURE_FIELDS(known_through, lost_through)
};

// What a checkpoint holds.
struct Snapshot {
  Epoch settled;
  bool is_decision = false;
  std::vector<Value> values;
  std::vector<Early> earlies;
  std::optional<Loss> last_loss;
  TENURE_FIELDS(settled, is_decision, values, earlies, last_loss)
};

// The values of one group's shards: in its last settled epoch, in every epoch since the table was
// restored, and ahead of their seals.
class Table {
 public:
  // With as many shards as the group was formatted with.
  explicit Table(uint32_t shards) : first_shards_(shards), values_(shards), last_undo_(shards) {}

  uint32_t first_shards() const { return first_shards_; }
  Epoch settled() const { return settled_; }
  // Whether values() is that epoch's decision. It is not before the first seal, or after a loss.
  bool is_decision() const { return is_decision_; }
  std::span<const Value> values() const { return values_; }

  // Whether it has settled this epoch since it was restored. The next two need that.
  bool knows(Epoch epoch) const { return epoch > restored_at_ && epoch <= settled_; }
  Value value_in(Epoch epoch, uint32_t index) const;
  std::vector<Move> moves_in(Epoch epoch) const;

  const std::map<Epoch, absl::btree_map<uint32_t, Value>>& early() const { return early_; }
  std::optional<Value> early_value(Epoch epoch, uint32_t index) const;
  size_t early_count() const;

  bool can_follow(const Change& change) const;
  // Empty unless the bytes are a change that can follow this state.
  std::optional<Change> parse(ByteView bytes) const;
  void apply(const Change& change);
  bool apply(ByteView bytes);
  // Gives up on every epoch through this one.
  void write_off(Epoch through);
  const std::optional<Loss>& last_loss() const { return last_loss_; }

  Bytes snapshot() const;
  // No bytes stand for the state before the first seal.
  bool restore(ByteView bytes);
  bool restore(Snapshot snapshot);

 private:
  // One shard's move, and the number of its move before.
  struct Undo {
    uint32_t index;
    uint32_t previous;
    Value from;
  };
  struct Start {
    Epoch epoch;
    uint32_t undo;
  };

  void grow(size_t shards);
  void settle(const Seal& seal);
  void set(Epoch epoch, uint32_t index, Value value);
  uint32_t first_undo_after(Epoch epoch) const;
  Value undo_from(uint32_t first, uint32_t index) const;
  void decide_early(const std::vector<Early>& earlies);
  bool fits(Epoch epoch, std::span<const Assignment> assignments) const;
  bool fits(const std::vector<Early>& earlies) const;

  uint32_t first_shards_;
  Epoch settled_;
  bool is_decision_ = false;
  std::vector<Value> values_;
  std::optional<Loss> last_loss_;

  std::map<Epoch, absl::btree_map<uint32_t, Value>> early_;

  Epoch restored_at_;
  std::vector<Undo> undo_{1};  // Number 0 stands for none.
  std::vector<Start> starts_;  // Of each epoch that has moves.
  std::vector<uint32_t> last_undo_;
};

}  // namespace tenure::ownership
