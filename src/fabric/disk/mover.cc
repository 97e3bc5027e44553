#include "fabric/disk/mover.h"

#include "fabric/disk/closed.h"

namespace tenure::disk {
namespace {

// Between two passes over the logs.
constexpr Duration kPassPause = 1s;

uint64_t chunk_start(uint64_t offset) { return offset - offset % kArchiveChunkBytes; }

}  // namespace

void Mover::note_write(const Change& change) {
  const uint64_t end = change.offset + change.data.size();
  for (uint64_t at = chunk_start(change.offset); at < end; at += kArchiveChunkBytes) {
    written_[{change.space, at}] = change.mark;
  }
}

std::optional<LogOffset> Mover::advance(memory::Mark synced, Instant now) {
  if (now < resume_at_) return std::nullopt;
  std::erase_if(written_, [&](const auto& entry) {
    return entry.second < synced && entry.first != copying_;
  });
  if (copying_) {
    const std::optional<Archive::Outcome> outcome = archive_.take_outcome();
    if (!outcome) return std::nullopt;
    const LogOffset chunk = *std::exchange(copying_, std::nullopt);
    cursor_ = {chunk.space, chunk_start(outcome->next)};
    if (outcome->copied && !written_.contains(chunk)) return chunk;
  }

  if (archive_.state() != memory::ArchiveState::kUnreachable) copying_ = next_due();
  if (copying_) {
    const Range whole(copying_->offset, copying_->offset + kArchiveChunkBytes);
    archive_.begin_copy(*copying_, image_.find(copying_->space)->archived & whole);
  } else {
    cursor_ = {};
    resume_at_ = now + kPassPause;
  }
  return std::nullopt;
}

// What is not synced may not be what the file yields: a write-back that fails drops its pages.
std::optional<LogOffset> Mover::next_due() const {
  std::optional<LogOffset> first;
  for (const auto& [space, entry] : image_.spaces()) {
    if (space < cursor_.space || (first && first->space < space)) continue;
    const uint64_t from = space == cursor_.space ? cursor_.offset : 0;
    for (const Range& local : closed_chunks(site_, entry) - entry.archived) {
      LogOffset chunk{space, std::max(from, chunk_start(local.lower()))};
      while (written_.contains(chunk)) chunk.offset += kArchiveChunkBytes;
      if (chunk.offset >= local.upper()) continue;
      first = chunk;
      break;
    }
  }
  return first;
}

}  // namespace tenure::disk
