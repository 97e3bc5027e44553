#include "fabric/disk/log_files.h"

#include <sys/uio.h>

#include <algorithm>
#include <charconv>

#include "base/clock.h"
#include "fabric/disk/bad_sectors.h"
#include "fabric/disk/label.h"

namespace tenure::disk {
namespace {

using memory::Access;
using memory::Space;

constexpr std::string_view kPrefix = "log-";
constexpr uint64_t kMaxGatheredBytes = 256 << 10;
constexpr uint64_t kReadAheadBytes = 1 << 20;

struct LogLabel {
  Space space;
  uint64_t stamp = 0;
  TENURE_FIELDS(space, stamp)
};

uint64_t region_bytes(const File& file) {
  return std::clamp(file.size(), kLogStart, kLogStart + memory::kMaxLogBytes) - kLogStart;
}

}  // namespace

std::filesystem::path log_path(const std::filesystem::path& dir, Space space) {
  return dir / fmt::format("{}{}", kPrefix, space);
}

Result<std::vector<Space>> list_logs(const std::filesystem::path& dir) {
  std::vector<Space> spaces;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(dir, error), end;
       entry != end && spaces.size() < memory::kMaxSpaces; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(kPrefix)) continue;
    Space space;
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), space.value);
    if (log_path(dir, space).filename() == name) spaces.push_back(space);
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return fail("cannot list {}: {}", dir.string(), error.message());
  }
  std::ranges::sort(spaces);
  return spaces;
}

Result<LogStates> scan_logs(const Site& site) {
  const Result<std::vector<Space>> spaces = list_logs(site.dir);
  if (!spaces) return tl::unexpected(spaces.error());
  LogStates states;
  for (const Space space : *spaces) {
    const Result<std::optional<File>> file = open_to_read(site, log_path(site.dir, space));
    if (!file) return tl::unexpected(file.error());
    if (!*file) continue;
    const auto label = read_label<LogLabel>(site, kLogMagic, **file);
    if (!label) return tl::unexpected(label.error());
    const bool is_sound = *label && (*label)->space == space;
    states[space] = {region_bytes(**file), is_sound ? (*label)->stamp : 0};
  }
  return states;
}

Result<LogWriter> LogWriter::open(const Site& site) {
  return scan_logs(site).and_then([&](const LogStates& scanned) { return open(site, scanned); });
}

Result<LogWriter> LogWriter::open(const Site& site, const LogStates& scanned) {
  LogWriter writer(site);
  for (const auto& [space, state] : scanned) {
    TENURE_DISK_TRY(writer.add(space, state.stamp));
  }
  return writer;
}

Result<> LogWriter::add(Space space, uint64_t stamp) {
  Result<File> file = File::open(log_path(site_.dir, space), O_RDWR | O_CREAT);
  if (!file) return tl::unexpected(file.error());
  logs_[space] = {.file = std::move(*file), .stamp = stamp};
  names_synced_ = false;
  return {};
}

Result<> LogWriter::write(const Change& change) {
  if (!logs_.contains(change.space)) TENURE_DISK_TRY(add(change.space, 0));
  Log& log = logs_[change.space];
  if (log.gathered_offset + log.gathered.size() != change.offset ||
      log.gathered.size() >= kMaxGatheredBytes) {
    TENURE_DISK_TRY(flush(log));
    log.gathered_offset = change.offset;
  }
  log.gathered += change.data;
  log.synced = false;
  return {};
}

Result<> LogWriter::flush() {
  for (auto& [space, log] : logs_) TENURE_DISK_TRY(flush(log));
  return {};
}

Result<> LogWriter::flush(Log& log) {
  const Bytes bytes = std::exchange(log.gathered, {});
  if (bytes.empty()) return {};
  const uint64_t offset = kLogStart + log.gathered_offset;
  Result<> written = log.file.write(offset, bytes);
  if (written) {
    log.failing_since.erase(offset);
  } else if (const Instant now = clock_now();
             now - log.failing_since.emplace(offset, now).first->second >= site_.bad_after) {
    clear_bad_page(log.file, page_of(offset));
    clear_bad_page(log.file, page_of(offset + bytes.size() - 1));
  }
  return written;
}

// To write part of a page the kernel reads the rest, so only a write of all of it mends a bad one.
void LogWriter::clear_bad_page(const File& file, uint64_t page) const {
  if (!file.read(page, kPageBytes) && check_storage(site_.dir) && is_mostly_readable(file.path()) &&
      !file.read(page, kPageBytes)) {
    std::ignore = file.write(page, Bytes(kPageBytes, '\0'));
  }
}

// All are set going before any is waited for, so that one commit of the file system covers them.
Result<> LogWriter::stamp() {
  TENURE_DISK_TRY(flush());
  for (auto& [space, log] : logs_) {
    if (log.synced) continue;
    Bytes page = make_label(site_, kLogMagic, encode(LogLabel{space, ++log.stamp}));
    page.resize(kLogStart);
    TENURE_DISK_TRY(log.file.write(0, page));
    ::sync_file_range(log.file.descriptor().get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  return {};
}

Result<Bytes> LogWriter::sync() {
  Bytes changes;
  // Each file tells of its own failure once. All are asked, so that one more try can succeed.
  Result<> all_synced;
  for (auto& [space, log] : logs_) {
    const Result<> synced = log.synced ? Result<>() : log.file.sync_data(*site_.syncs);
    log.synced = synced.has_value();
    if (!synced) all_synced = synced;
    append_change(changes, Change::of_log_synced(space, region_bytes(log.file), log.stamp));
  }
  TENURE_DISK_TRY(all_synced);
  if (!names_synced_) TENURE_DISK_TRY(sync_directory(site_.dir, *site_.syncs));
  names_synced_ = true;
  return changes;
}

Result<> LogWriter::punch(Space space, uint64_t offset, uint64_t length) {
  const auto found = logs_.find(space);
  if (found == logs_.end()) return {};
  const File& file = found->second.file;
  if (::fallocate(file.descriptor().get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  kLogStart + offset, length) != 0) {
    return file.error("punch a hole in");
  }
  return {};
}

void LogReader::Log::note_sound(uint64_t offset, uint64_t length) {
  const uint64_t page = bad_page;
  if (page_of(offset) <= page && page < page_of(offset + length)) bad_page = 0;
}

LogReader::Log* LogReader::find(Space space) {
  const std::lock_guard lock(mutex_);
  const auto found = logs_.find(space);
  return found == logs_.end() ? nullptr : &found->second;
}

Access LogReader::read(memory::Address from, std::span<char> into) {
  std::ranges::fill(into, '\0');
  if (!find(from.space)) {
    const std::filesystem::path path = log_path(site_.dir, from.space);
    std::error_code error;
    if (!std::filesystem::exists(path, error)) return error ? Access::kUnreadable : Access::kDone;
    // To note the time of a read waits for any sync, whatever its flags. Only an owner may skip
    // that.
    Result<File> file = File::open(path, O_RDONLY | O_NOATIME);
    if (!file) file = File::open(path, O_RDONLY);
    if (!file) return Access::kUnreadable;
    const std::lock_guard lock(mutex_);
    logs_[from.space].file = std::move(*file);
  }

  Log& log = *find(from.space);
  const uint64_t offset = kLogStart + from.offset;
  ::posix_fadvise(log.file.descriptor().get(), offset, kReadAheadBytes, POSIX_FADV_WILLNEED);
  const Result<Bytes> bytes = log.file.read(offset, into.size());
  if (!bytes) return read_around_bad_pages(log, offset, into);
  std::ranges::copy(*bytes, into.begin());
  log.note_sound(offset, bytes->size());
  return Access::kDone;
}

bool LogReader::read_cached(memory::Address from, std::span<char> into) {
  Log* log = find(from.space);
  if (!log) return false;
  for (uint64_t offset = kLogStart + from.offset; !into.empty();) {
    const iovec rest{into.data(), into.size()};
    const ssize_t count = ::preadv2(log->file.descriptor().get(), &rest, 1, offset, RWF_NOWAIT);
    if (count < 0) return false;
    if (count == 0) break;
    log->note_sound(offset, count);
    into = into.subspan(count);
    offset += count;
  }
  std::ranges::fill(into, '\0');
  return true;
}

// Even a sector that reads at the second try is told of, so that it is written again.
Access LogReader::read_around_bad_pages(Log& log, uint64_t offset, std::span<char> into) const {
  Access access = Access::kUnreadable;
  while (!into.empty()) {
    const uint64_t page = page_of(offset);
    const uint64_t length = std::min<uint64_t>(into.size(), page + kPageBytes - offset);
    if (const Result<Bytes> bytes = log.file.read(offset, length)) {
      std::ranges::copy(*bytes, into.begin());
    } else if (has_stayed_bad(log, page)) {
      access = Access::kDone;
    } else {
      return Access::kUnreadable;
    }
    into = into.subspan(length);
    offset += length;
  }
  return access;
}

// Bad sectors come in patches, so one wait serves for all of a log's.
bool LogReader::has_stayed_bad(Log& log, uint64_t page) const {
  const auto fails = [&](uint64_t any) { return !log.file.read(any, kPageBytes); };
  if (log.bad_page == 0 || (log.bad_page != page && !fails(log.bad_page))) {
    log.bad_page = page;
    log.bad_since = clock_now();
  }
  return clock_now() - log.bad_since >= site_.bad_after && is_mostly_readable(log.file.path()) &&
         fails(page);
}

}  // namespace tenure::disk
