#include "fabric/disk/closed.h"

#include "consensus/record.h"

namespace tenure::disk {

// After a recovery the log goes on from before its highest byte, and only the records say where.
// They are a hint: whatever they say, no byte is lost.
Ranges closed_chunks(const Site& site, memory::Space space, const Image::Entry& entry) {
  const auto round_down = [](uint64_t offset) { return offset - offset % kArchiveChunkBytes; };
  const auto kept_before = [&](uint64_t end) { return end - std::min(end, site.keep_bytes); };
  Ranges closed(Range(0, round_down(kept_before(entry.log_bytes))));
  for (const Bytes& buffer : entry.buffers) {
    const auto head = consensus::parse_buffer_head(site.pod, GroupId(space.value), buffer);
    if (!head) continue;
    const consensus::Record& record = head->accepted.record;
    const uint64_t from = std::min(record.checkpoint.value, kept_before(record.position.value));
    // Entries come before the record that follows them.
    const uint64_t to = record.position.value + head->entry_size + site.keep_bytes;
    closed -= Range(round_down(from), round_down(to) + kArchiveChunkBytes);
  }
  return closed;
}

}  // namespace tenure::disk
