#include "fabric/disk/log_loader.h"

namespace tenure::disk {

Result<> LogLoader::write(LogOffset to, ByteView bytes) {
  if (!writer_) {
    TENURE_DISK_TRY(LogWriter::open(site_).map([&](LogWriter open) { writer_ = std::move(open); }));
  }
  if (to != LogOffset{held_from_.space, held_from_.offset + held_.size()}) {
    TENURE_DISK_TRY(put_on_disk(held_.size()));
    held_from_ = to;
  }
  held_ += bytes;
  if (site_.archive.empty()) return put_on_disk(held_.size());

  if (const uint64_t within = held_from_.offset % kArchiveChunkBytes; within > 0) {
    TENURE_DISK_TRY(put_on_disk(std::min<uint64_t>(held_.size(), kArchiveChunkBytes - within)));
  }
  while (held_.size() > kArchiveChunkBytes) TENURE_DISK_TRY(put_in_archive());
  return {};
}

Result<> LogLoader::end_log() {
  TENURE_DISK_TRY(put_on_disk(held_.size()));
  held_.shrink_to_fit();
  return writer_->stamp();
}

Result<> LogLoader::sync() {
  return std::exchange(writer_, std::nullopt)->sync().map([&](Bytes all_its_logs) {
    synced_ = std::move(all_its_logs);
  });
}

Bytes LogLoader::changes() const {
  Bytes changes = synced_;
  for (const auto& [space, ranges] : archived_) {
    for (const Range& range : ranges) {
      append_change(changes, Change::of_archived(space, range.lower(), length(range)));
    }
  }
  return changes;
}

Result<> LogLoader::put_on_disk(uint64_t count) {
  if (count == 0) return {};
  const memory::Address to{held_from_.space, memory::Region::kLog, held_from_.offset};
  TENURE_DISK_TRY(writer_->write(Change::of_write(to, ByteView(held_).substr(0, count))));
  let_go(count);
  return {};
}

Result<> LogLoader::put_in_archive() {
  TENURE_DISK_TRY(find_archive(site_, /*may_create=*/true));
  TENURE_DISK_TRY(write_chunk(site_, held_from_, ByteView(held_).substr(0, kArchiveChunkBytes)));
  archived_[held_from_.space] += Range(held_from_.offset, held_from_.offset + kArchiveChunkBytes);
  let_go(kArchiveChunkBytes);
  return {};
}

void LogLoader::let_go(uint64_t count) {
  held_.erase(0, count);
  held_from_.offset += count;
}

}  // namespace tenure::disk
