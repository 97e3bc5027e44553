#include "consensus/checkpoint.h"

#include <algorithm>

#include "memory/verbs.h"

namespace tenure::consensus {
namespace {

constexpr uint64_t kFanOut = 16;

bool stays_in_index(uint64_t number, uint64_t newest) {
  if (number == 0) return true;
  uint64_t distance = newest - number;
  for (; number % kFanOut == 0; number /= kFanOut) distance = (distance + kFanOut - 1) / kFanOut;
  return distance <= kFanOut;
}

}  // namespace

Index extend_index(const Index& previous, uint64_t mark, Position position) {
  Index index = previous;
  std::erase_if(index, [&](const CheckpointRef& old) { return old.position >= position; });
  const uint64_t number = index.empty() ? 0 : index.back().number + 1;
  std::erase_if(index,
                [&](const CheckpointRef& old) { return !stays_in_index(old.number, number); });
  index.push_back({number, mark, position});
  return index;
}

Bytes make_checkpoint(const Checkpoint& checkpoint) {
  return encode(checkpoint.index).append(checkpoint.state);
}

std::optional<Checkpoint> parse_checkpoint(const Entry& entry) {
  if (entry.kind != EntryKind::kCheckpoint) return std::nullopt;
  Reader in(entry.payload);
  Index index;
  get(in, index);
  const auto out_of_order = [](const CheckpointRef& a, const CheckpointRef& b) {
    return a.number >= b.number || a.position >= b.position || a.mark > b.mark;
  };
  if (!in.ok() || index.empty() ||
      std::adjacent_find(index.begin(), index.end(), out_of_order) != index.end()) {
    return std::nullopt;
  }
  return Checkpoint{std::move(index), in.rest()};
}

std::optional<Checkpoint> parse_checkpoint_at(Position position, const Entry& entry) {
  auto checkpoint = parse_checkpoint(entry);
  if (checkpoint && checkpoint->index.back().position != position) return std::nullopt;
  return checkpoint;
}

std::optional<Index> index_in(Position position, ByteView entries) {
  if (entries.empty()) return std::nullopt;
  auto checkpoint = parse_checkpoint_at(position, pop_entry(entries));
  return checkpoint ? std::optional(std::move(checkpoint->index)) : std::nullopt;
}

bool looks_like_checkpoint(Position position, ByteView bytes) {
  if (bytes.size() <= kEntryHeaderBytes) return false;
  const auto kind = static_cast<EntryKind>(bytes[kEntryHeaderBytes - 1]);
  if (kind != EntryKind::kCheckpoint || claimed_entry_size(bytes) > memory::kMaxOpBytes) {
    return false;
  }
  const Entry start{kind, bytes.substr(kEntryHeaderBytes, kMostBytesToKnowCheckpoint)};
  return parse_checkpoint_at(position, start).has_value();
}

Record first_record(const LogId& log, const Members& members) {
  const Bytes payload = make_checkpoint({extend_index({}, 0, Position(0)), {}});
  return {.before = members,
          .after = members,
          .entry = make_entry(log, Position(0), EntryKind::kCheckpoint, payload)};
}

}  // namespace tenure::consensus
