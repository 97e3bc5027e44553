#include "fabric/disk/offline.h"

#include <sys/mman.h>

#include <deque>

#include "base/mapping.h"
#include "base/random.h"
#include "fabric/disk/inspection.h"
#include "fabric/disk/log_files.h"

namespace tenure::disk {
namespace {

using memory::Space;

constexpr uint64_t kSectorBytes = 512;

struct Storage {
  Image image;
  std::deque<Mapping> logs;
};

// A private view of the log's files, which may be shorter than the log.
Result<Mapping> map_log(const Site& site, Space space, uint64_t size) {
  Result<Mapping> mapping = Mapping::anonymous(size);
  for (LogPart part{space}; mapping && part.first < size; part.first = part.end()) {
    const Result<File> file = File::open(log_path(site.dir, part), O_RDONLY);
    if (!file || file->size() <= kLogStart) continue;
    if (::mmap(mapping->bytes().data() + part.first,
               std::min(size - part.first, file->size() - kLogStart), PROT_READ | PROT_WRITE,
               MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE, file->descriptor().get(),
               kLogStart) == MAP_FAILED) {
      return file->error("map");
    }
  }
  return mapping;
}

// The file may end anywhere after what was synced, and any sectors between may be missing.
Result<> lose_tail(const std::filesystem::path& path, uint64_t synced_bytes, Random& random) {
  const Result<File> file = File::open(path, O_WRONLY);
  if (!file) return tl::unexpected(file.error());
  if (file->size() <= synced_bytes) return {};
  const uint64_t size = synced_bytes + random.below(file->size() - synced_bytes + 1);
  TENURE_DISK_TRY(file->resize(size));
  for (uint64_t holes = random.below(4); holes > 0 && size > synced_bytes; --holes) {
    const uint64_t sector = (synced_bytes + random.below(size - synced_bytes)) / kSectorBytes;
    const uint64_t begin = std::max(synced_bytes, sector * kSectorBytes);
    const uint64_t end = std::min(size, (sector + 1 + random.below(8)) * kSectorBytes);
    TENURE_DISK_TRY(file->write(begin, Bytes(end - begin, '\0')));
  }
  return {};
}

}  // namespace

Result<OfflineRegions> read_offline_regions(const Site& site) {
  const auto storage = std::make_shared<Storage>();
  std::map<Space, std::vector<std::pair<uint64_t, Bytes>>> log_writes;
  const Result<Findings> findings = inspect(site, [&](const Change& change) {
    storage->image.apply(change);
    if (change.kind != Change::Kind::kLog) return;
    log_writes[change.space].emplace_back(change.offset, change.data);
  });
  if (!findings) return tl::unexpected(findings.error());
  for (const auto& [space, entry] : findings->image.spaces()) {
    storage->image.extend_log(space, entry.log_bytes);
  }

  OfflineRegions offline{.origin = memory::origin_of(findings->evidence), .storage = storage};
  for (const auto& [space, entry] : storage->image.spaces()) {
    offline.spaces[space] = {entry.highest_key, entry.buffers[0], entry.buffers[1]};
    if (entry.log_bytes == 0) continue;
    Result<Mapping> mapping = map_log(site, space, entry.log_bytes);
    if (!mapping) return tl::unexpected(mapping.error());
    char* log = storage->logs.emplace_back(std::move(*mapping)).bytes().data();
    for (const auto& [offset, data] : log_writes[space]) data.copy(log + offset, data.size());
    offline.spaces[space].log = ByteView(log, entry.log_bytes);
  }
  return offline;
}

Result<> cut_power(const Site& site, uint64_t seed) {
  const Result<File> lock = lock_directory(site.dir);
  if (!lock) return tl::unexpected(lock.error());
  std::map<LogPart, uint64_t> synced_bytes;
  const Result<Journal::Reading> journal = Journal::read(site, [&](const Change& change) {
    if (change.kind != Change::Kind::kLogSynced) return;
    const LogPart part = LogPart::before(change.space, change.offset);
    synced_bytes[part] = part.in_file(change.offset);
  });
  if (!journal) return tl::unexpected(journal.error());

  std::error_code error;
  std::filesystem::remove(site.witness, error);
  if (error) return fail("cannot remove {}: {}", site.witness.string(), error.message());
  if (journal->condition != memory::Condition::kSound) return {};
  Random random(seed);
  TENURE_DISK_TRY(lose_tail(Journal::path(site), journal->head.synced_end, random));
  const Result<std::vector<LogPart>> parts = list_logs(site.dir);
  if (!parts) return tl::unexpected(parts.error());
  for (const LogPart part : *parts) {
    TENURE_DISK_TRY(lose_tail(log_path(site.dir, part), synced_bytes[part], random));
  }
  return {};
}

uint64_t history_bytes(const std::filesystem::path& dir) {
  uint64_t bytes = 0;
  for (const LogPart part : list_logs(dir).value_or(std::vector<LogPart>())) {
    const Result<File> file = File::open(log_path(dir, part), O_RDONLY);
    if (!file || file->size() <= kLogStart) continue;
    bytes += std::min(file->size() - kLogStart, file->allocated_bytes());
  }
  return bytes;
}

}  // namespace tenure::disk
