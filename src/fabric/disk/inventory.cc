#include "fabric/disk/inventory.h"

namespace tenure::disk {
namespace {

const Ranges& of_space(const Holdings& holdings, memory::Space space) {
  static const Ranges kNone;
  const auto found = holdings.find(space);
  return found == holdings.end() ? kNone : found->second;
}

}  // namespace

std::optional<Ranges> Inventory::lacking(memory::Space space, const Ranges& wanted) const {
  if (in_doubt_ && !wanted.empty()) return std::nullopt;
  return wanted - (of_space(files_, space) - of_space(damaged_, space));
}

bool Inventory::is_damaged(LogOffset block) const {
  return contains(of_space(damaged_, block.space), block.offset);
}

void Inventory::doubt() {
  in_doubt_ = true;
  ++version_;
}

void Inventory::take_listing(Holdings listed, uint64_t began_at_version) {
  if (began_at_version != version_ || (!in_doubt_ && listed == files_)) return;
  files_ = std::move(listed);
  for (auto& [space, damaged] : damaged_) damaged &= of_space(files_, space);
  in_doubt_ = false;
  ++version_;
}

void Inventory::note_copy(LogOffset chunk) {
  const Range whole(chunk.offset, chunk.offset + kArchiveChunkBytes);
  files_[chunk.space] += whole;
  damaged_[chunk.space] -= whole;
}

// Where one file is missing, more will be.
void Inventory::note_loss(LogOffset block) {
  if (!contains(of_space(files_, block.space), block.offset) || is_damaged(block)) return;
  damaged_[block.space] += Range(block.offset, block.offset + kArchiveBlockBytes);
  doubt();
}

}  // namespace tenure::disk
