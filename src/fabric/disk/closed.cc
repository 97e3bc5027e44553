#include "fabric/disk/closed.h"

#include "memory/live_end.h"

namespace tenure::disk {

// A log may go on from before its highest byte, and only the buffers say where.
Ranges closed_chunks(const Site& site, const Image::Entry& entry) {
  const auto round_down = [](uint64_t offset) { return offset - offset % kArchiveChunkBytes; };
  const auto kept_before = [&](uint64_t end) { return end - std::min(end, site.keep_bytes); };
  Ranges closed(Range(0, round_down(kept_before(entry.log_bytes))));
  for (const Bytes& buffer : entry.buffers) {
    const std::optional<memory::LiveEnd> live = memory::live_end_in(buffer);
    if (!live) continue;
    const uint64_t from = std::min(live->read_from, kept_before(live->written_at));
    // The log grows before the next buffer says so.
    const uint64_t to = live->written_at + buffer.size() + site.keep_bytes;
    closed -= Range(round_down(from), round_down(to) + kArchiveChunkBytes);
  }
  return closed;
}

}  // namespace tenure::disk
