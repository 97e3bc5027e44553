// A checkpoint is an ordinary record that holds the whole state, and an index of the earlier ones.
#pragma once

#include <optional>
#include <vector>

#include "consensus/record.h"

namespace tenure::consensus {

struct CheckpointRef {
  uint64_t number = 0;  // Checkpoints are numbered from 0.
  uint64_t mark = 0;
  Position position;
  TENURE_FIELDS(number, mark, position)
};

// A skip list, oldest first and ending with the checkpoint that holds it: the last 16 checkpoints,
// the last 16 whose number is a multiple of 16, and so on. Between any two of them, the index of
// the later one is 16 times finer, so any checkpoint is a few hops away.
using Index = std::vector<CheckpointRef>;

// The index of a new checkpoint. It replaces any at or beyond its position.
Index extend_index(const Index& previous, uint64_t mark, Position position);

struct Checkpoint {
  Index index;
  ByteView state;
};

Bytes make_checkpoint(const Checkpoint& checkpoint);
std::optional<Checkpoint> parse_checkpoint(const Entry& entry);
// Only if its index ends with this position, its own. Whoever goes by the index relies on that.
std::optional<Checkpoint> parse_checkpoint_at(Position position, const Entry& entry);
// If these sound entries start with such a checkpoint.
std::optional<Index> index_in(Position position, ByteView entries);

// Whether a checkpoint may start with these bytes: its index ends with its own position. Only its
// checksum can say that one does.
inline constexpr size_t kMostBytesToKnowCheckpoint = 8 << 10;
bool looks_like_checkpoint(Position position, ByteView bytes);

// The record that a memory is formatted with: a checkpoint of the empty state.
Record first_record(const LogId& log, const Members& members);

}  // namespace tenure::consensus
