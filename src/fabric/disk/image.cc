#include "fabric/disk/image.h"

namespace tenure::disk {

const Image::Entry* Image::find(memory::Space space) const {
  const auto found = spaces_.find(space);
  return found == spaces_.end() ? nullptr : &found->second;
}

uint64_t Image::history_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [space, entry] : spaces_) bytes += entry.log_bytes;
  return bytes;
}

uint64_t Image::archived_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [space, entry] : spaces_) bytes += length(entry.archived);
  return bytes;
}

std::vector<ByteView> Image::buffers() const {
  std::vector<ByteView> all;
  for (const auto& [space, entry] : spaces_) {
    all.insert(all.end(), entry.buffers.begin(), entry.buffers.end());
  }
  return all;
}

void Image::apply(const Change& change) {
  if (change.kind == Change::Kind::kLap || change.kind == Change::Kind::kLogSynced) return;
  Entry* entry = find_or_add(change.space);
  if (entry == nullptr) return;
  if (change.kind == Change::Kind::kLog) {
    const uint64_t end = change.offset + change.data.size();
    entry->log_bytes = std::max(entry->log_bytes, end);
    entry->archived -= Range(change.offset, end);
  } else if (change.kind == Change::Kind::kArchived) {
    const uint64_t end = change.offset + change.number();
    entry->log_bytes = std::max(entry->log_bytes, end);
    entry->archived += Range(change.offset, end);
  } else if (change.kind == Change::Kind::kKey) {
    entry->highest_key = change.key();
  } else {
    memory::overwrite(entry->buffers[change.kind == Change::Kind::kBuffer1], change.offset,
                      change.data);
  }
}

void Image::extend_log(memory::Space space, uint64_t bytes) {
  if (Entry* entry = find_or_add(space)) entry->log_bytes = std::max(entry->log_bytes, bytes);
}

Bytes Image::snapshot() const {
  Bytes changes;
  for (const auto& [space, entry] : spaces_) {
    append_change(changes, Change::of_key(space, entry.highest_key));
    append_write(changes, {space, memory::Region::kBuffer0}, entry.buffers[0]);
    append_write(changes, {space, memory::Region::kBuffer1}, entry.buffers[1]);
    for (const Range& range : entry.archived) {
      append_change(changes, Change::of_archived(space, range.lower(), length(range)));
    }
  }
  return changes;
}

Image::Entry* Image::find_or_add(memory::Space space) {
  if (const auto found = spaces_.find(space); found != spaces_.end()) return &found->second;
  return spaces_.size() < memory::kMaxSpaces ? &spaces_[space] : nullptr;
}

}  // namespace tenure::disk
