#include "fabric/disk/reserve.h"

#include <sys/mman.h>

#include <algorithm>

#include "fabric/disk/bad_sectors.h"
#include "fabric/disk/witness.h"

namespace tenure::disk {
namespace {

// It grows with history until it holds all that the witness can. A young memory has little to save,
// and a laboratory runs a thousand of those on one disk.
constexpr uint64_t kLeastReserveBytes = 256 << 10;
constexpr uint64_t kMostReserveBytes = kLabelBytes + 2 * Witness::kHalfBytes;
constexpr uint64_t kHistoryPerReserve = 8;

struct ReserveLabel {
  // Of the journal that it follows.
  Incarnation incarnation;
  memory::Mark journal_mark;
  uint64_t journal_digest = 0;
  // As in the journal's head.
  memory::Mark mark;
  uint64_t end = 0;
  uint64_t digest = 0;
  TENURE_FIELDS(incarnation, journal_mark, journal_digest, mark, end, digest)
};

}  // namespace

std::filesystem::path reserve_path(const Site& site) { return site.dir / "reserve"; }

Result<> make_reserve(const Site& site, uint64_t history_bytes) {
  const Result<File> file = File::open(reserve_path(site), O_WRONLY | O_CREAT);
  if (!file) return tl::unexpected(file.error());
  TENURE_DISK_TRY(file->write(0, Bytes(kPageBytes, '\0')));
  const uint64_t bytes =
      std::clamp(history_bytes / kHistoryPerReserve, kLeastReserveBytes, kMostReserveBytes);
  if (::fallocate(file->descriptor().get(), 0, 0, bytes) != 0) return file->error("make room in");
  return {};
}

Result<> fill_reserve(const Site& site, const Journal::Head& head, ByteView changes,
                      memory::Mark mark) {
  const Result<File> file = File::open(reserve_path(site), O_RDWR);
  if (!file) return tl::unexpected(file.error());
  const uint64_t end = kLabelBytes + changes.size();
  if (end > file->size()) {
    return fail("{} has no room for {} bytes", file->path().string(), changes.size());
  }
  // Through a mapping, since a limit on the size of files refuses even a write within one. Touching
  // a page that the file system cannot keep would raise SIGBUS, so it is asked first.
  const Result<Mapping> mapping = Mapping::of(file->descriptor(), end);
  if (!mapping) return tl::unexpected(mapping.error());
  char* const bytes = mapping->bytes().data();
  if (::madvise(bytes, end, MADV_POPULATE_WRITE) != 0 && errno != EINVAL) {
    return file->error("write");
  }
  std::ranges::copy(changes, bytes + kLabelBytes);
  TENURE_DISK_TRY(file->sync_data(*site.syncs));
  const ReserveLabel label{head.identity.incarnation, head.mark, head.digest, mark, end,
                           extend_digest(0, changes)};
  std::ranges::copy(make_label(site, kReserveMagic, encode(label)), bytes);
  TENURE_DISK_TRY(file->sync_data(*site.syncs));
  return sync_directory(site.dir, *site.syncs);
}

Result<> read_reserve(const Site& site, Journal::Reading& reading, const OnChange& on_change) {
  const Result<std::optional<File>> opened = open_to_read(site, reserve_path(site));
  if (!opened) return tl::unexpected(opened.error());
  const std::optional<File>& file = *opened;
  if (!file) return {};
  const auto labelled = read_label<ReserveLabel>(site, kReserveMagic, *file);
  if (!labelled) return tl::unexpected(labelled.error());
  const std::optional<ReserveLabel>& label = *labelled;
  Journal::Head& head = reading.head;
  if (!label || label->incarnation != head.identity.incarnation ||
      label->journal_mark != head.mark || label->journal_digest != head.digest) {
    return {};
  }
  uint64_t digest = 0;
  ChangeReader reader(*file, kLabelBytes, label->end);
  while (const std::optional<Change> change = reader.next()) {
    digest = extend_digest(digest, change->encoded);
    on_change(*change);
  }
  if (digest != label->digest) reading.condition = memory::Condition::kDamaged;
  head.mark = label->mark;
  head.complete = true;
  return reader.outcome();
}

}  // namespace tenure::disk
