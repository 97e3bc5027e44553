#include "fabric/disk/log_files.h"

#include <sys/uio.h>

#include <algorithm>
#include <charconv>

#include "fabric/disk/label.h"

namespace tenure::disk {
namespace {

using memory::Access;
using memory::Space;

constexpr std::string_view kPrefix = "log-";
constexpr uint64_t kMaxGatheredBytes = 256 << 10;
constexpr uint64_t kReadAheadBytes = 1 << 20;
// After this many, a read waits for the disk: the kernel may never finish reading ahead.
constexpr uint32_t kMaxMisses = 5000;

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

std::vector<Space> list_logs(const std::filesystem::path& dir) {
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
  std::ranges::sort(spaces);
  return spaces;
}

std::map<Space, LogState> scan_logs(const Site& site) {
  std::map<Space, LogState> states;
  for (const Space space : list_logs(site.dir)) {
    const Result<File> file = File::open(log_path(site.dir, space), O_RDONLY);
    if (!file) continue;
    const auto label = read_label<LogLabel>(site, kLogMagic, *file).value_or(std::nullopt);
    states[space] = {region_bytes(*file), label && label->space == space ? label->stamp : 0};
  }
  return states;
}

Result<LogWriter> LogWriter::open(const Site& site) {
  LogWriter writer(site);
  for (const auto& [space, state] : scan_logs(site)) {
    TENURE_DISK_TRY(writer.add(space, state.stamp));
  }
  return writer;
}

Result<> LogWriter::add(Space space, uint64_t stamp) {
  Result<File> file = File::open(log_path(site_.dir, space), O_WRONLY | O_CREAT);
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
  return log.file.write(kLogStart + log.gathered_offset, std::exchange(log.gathered, {}));
}

// All are set going before any is waited for, so that one commit of the file system covers them.
Result<> LogWriter::stamp() {
  TENURE_DISK_TRY(flush());
  for (auto& [space, log] : logs_) {
    if (log.synced) continue;
    TENURE_DISK_TRY(
        log.file.write(0, make_label(site_, kLogMagic, encode(LogLabel{space, ++log.stamp}))));
    ::sync_file_range(log.file.descriptor().get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  return {};
}

Result<Bytes> LogWriter::sync() {
  Bytes changes;
  for (auto& [space, log] : logs_) {
    if (!log.synced) TENURE_DISK_TRY(log.file.sync_data(*site_.syncs));
    log.synced = true;
    append_change(changes, Change::of_log_synced(space, region_bytes(log.file), log.stamp));
  }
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

Access LogReader::read(memory::Address from, std::span<char> into) {
  std::ranges::fill(into, '\0');
  if (!files_.contains(from.space)) {
    const std::filesystem::path path = log_path(dir_, from.space);
    std::error_code error;
    if (!std::filesystem::exists(path, error)) return error ? Access::kFailed : Access::kDone;
    // To note the time of a read waits for any sync, whatever its flags. Only an owner may skip
    // that.
    Result<File> file = File::open(path, O_RDONLY | O_NOATIME);
    if (!file) file = File::open(path, O_RDONLY);
    if (!file) return Access::kFailed;
    files_[from.space] = std::move(*file);
  }

  const int descriptor = files_[from.space].descriptor().get();
  int flags = misses_in_a_row_ < kMaxMisses ? RWF_NOWAIT : 0;
  for (uint64_t done = 0; done < into.size();) {
    const iovec rest{into.data() + done, into.size() - done};
    const uint64_t offset = kLogStart + from.offset + done;
    const ssize_t count = ::preadv2(descriptor, &rest, 1, offset, flags);
    if (count == 0) break;
    if (count > 0) {
      done += count;
    } else if (errno == EAGAIN) {
      ::posix_fadvise(descriptor, offset, kReadAheadBytes, POSIX_FADV_WILLNEED);
      ++misses_in_a_row_;
      return Access::kBusy;
    } else if (errno == EOPNOTSUPP && flags != 0) {
      flags = 0;
    } else if (errno != EINTR) {
      return Access::kFailed;
    }
  }
  misses_in_a_row_ = 0;
  return Access::kDone;
}

}  // namespace tenure::disk
