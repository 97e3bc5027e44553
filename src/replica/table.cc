#include "replica/table.h"

namespace tenure::replica {

Table::~Table() {
  for (size_t place = 0; place < size_; ++place) std::destroy_at(&at(place));
  for (Shard* block : blocks_) operator delete(block, std::align_val_t(kHugePage));
}

// A small table touches only the start of its block, which a huge page would waste.
void Table::add_block() {
  void* block = operator new(kHugePage, std::align_val_t(kHugePage));
  if (advise_ != nullptr && !blocks_.empty()) advise_(block, kHugePage);
  blocks_.push_back(static_cast<Shard*>(block));
}

std::pair<Shard*, bool> Table::find_or_add(uint32_t shard) {
  const auto [entry, is_new] = places_.try_emplace(shard);
  uint32_t& place = entry->second;
  if (!is_new) return {&at(place), false};
  if (free_.empty()) {
    if (size_ % kRowsInBlock == 0) add_block();
    place = size_++;
    std::construct_at(&at(place));
  } else {
    place = free_.back();
    free_.pop_back();
  }
  Shard& row = at(place);
  row.id = shard;
  row.is_in_use = true;
  return {&row, true};
}

void Table::remove(Shard& shard) {
  free_.push_back(places_.extract(shard.id).mapped());
  shard = Shard();
}

}  // namespace tenure::replica
