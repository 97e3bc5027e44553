#include "fabric/disk/room.h"

#include <algorithm>

#include "fabric/disk/closed.h"

namespace tenure::disk {
namespace {

// This share of the room that the logs can have stays free, up to a limit.
constexpr uint64_t kRoomPerMargin = 8;
constexpr uint64_t kMostMarginBytes = 256 << 20;

std::filesystem::path ballast_path(const Site& site) { return site.dir / "ballast"; }

}  // namespace

// What waits for the archive gets half the room at most, so that the rest can bridge an outage.
Room measure_room(const Site& site, const Image& image, uint64_t held_bytes) {
  std::error_code error;
  const std::filesystem::space_info disk = std::filesystem::space(site.dir, error);
  if (error || disk.capacity == 0) return {};
  uint64_t waiting_bytes = site.archive.empty() ? 0 : held_bytes;
  for (const auto& [space, entry] : image.spaces()) {
    const uint64_t open_bytes = entry.log_bytes - length(closed_chunks(site, entry));
    waiting_bytes -= std::min(waiting_bytes, open_bytes);
  }
  const uint64_t margin =
      std::min((disk.available + held_bytes) / kRoomPerMargin, kMostMarginBytes);
  return {.free_bytes = disk.available, .kept_bytes = std::max(margin, waiting_bytes)};
}

void make_ballast(const Site& site, uint64_t bytes) {
  const Result<File> file = File::open(ballast_path(site), O_WRONLY | O_CREAT);
  if (!file) return;
  // Part of it is better than none, and some file systems give all or nothing.
  for (uint64_t more = bytes; more >= kPageBytes && file->size() < bytes;) {
    more = std::min(more, bytes - file->size());
    if (::fallocate(file->descriptor().get(), 0, file->size(), more) != 0) more /= 2;
  }
}

uint64_t drop_ballast(const Site& site) {
  std::error_code error;
  const uint64_t bytes = std::filesystem::file_size(ballast_path(site), error);
  return !error && std::filesystem::remove(ballast_path(site), error) ? bytes : 0;
}

}  // namespace tenure::disk
