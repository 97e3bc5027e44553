#include "ownership/set_news.h"

#include <numeric>

#include "ownership/packed.h"

namespace tenure::ownership {

void SetNews::add_urgent(Epoch epoch, std::span<const uint32_t> indexes) {
  Notes& notes = notes_[epoch];
  notes.later.insert(notes.later.end(), indexes.begin(), indexes.end());
  notes.urgent_count = notes.count();
}

void SetNews::add_all(Epoch epoch, uint32_t shards) {
  std::vector<uint32_t>& all = notes_[epoch].later;
  all.resize(shards);
  std::iota(all.begin(), all.end(), 0);
}

const SetNews::Notes& SetNews::in(Epoch epoch) const {
  static const Notes kNone;
  const auto found = notes_.find(epoch);
  return found == notes_.end() ? kNone : found->second;
}

// A list may name a row that the table does not have yet. That row has no primary to be told.
Bytes SetNews::stored(Epoch epoch, uint32_t rows) const {
  const Notes& notes = in(epoch);
  if (notes.count() == 0) return {};
  std::vector<bool> is_named(rows);
  for_each(epoch, 0, epoch + 1, [&](uint32_t index) {
    if (index < rows) is_named[index] = true;
  });
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < rows; ++index) {
    if (is_named[index]) indexes.push_back(index);
  }
  Bytes bytes;
  put_varint(bytes, notes.count());
  put_varint(bytes, notes.urgent_count);
  put_index_list(bytes, indexes);
  return bytes;
}

bool SetNews::restore(Epoch epoch, ByteView bytes) {
  if (bytes.empty()) return true;
  Reader in(bytes);
  Notes notes;
  notes.stored_count = in.varint();
  notes.urgent_count = in.varint();
  notes.stored = get_index_list(in);
  if (!in.ok() || !in.rest().empty() || notes.urgent_count > notes.stored_count ||
      notes.stored_count > uint64_t{INT64_MAX}) {
    return false;
  }
  notes_[epoch] = std::move(notes);
  return true;
}

}  // namespace tenure::ownership
