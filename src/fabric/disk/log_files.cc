#include "fabric/disk/log_files.h"

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <set>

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

uint64_t end_in_region(LogPart part, const File& file) {
  const uint64_t bytes = std::clamp(file.size(), kLogStart, kLogStart + kLogPartBytes) - kLogStart;
  return bytes == 0 ? 0 : part.first + bytes;
}

// A journal names a part by where its bytes end, so it cannot name a later part that has none.
bool can_be_journalled(LogPart part, const File& file) {
  return LogPart::before(part.space, end_in_region(part, file)) == part;
}

Result<LogState> read_state(const Site& site, LogPart part, const File& file) {
  return read_label_bytes(site, kLogMagic, file).map([&](const std::optional<Bytes>& body) {
    const uint64_t size = end_in_region(part, file);
    Reader in(body ? ByteView(*body) : ByteView());
    const uint64_t space = in.varint();
    const uint64_t stamp = in.varint();
    // The labels of releases before 0.4.0 end here.
    const uint64_t journalled = in.rest().empty() ? 0 : in.varint();
    const bool is_sound = in.ok() && in.rest().empty() && space == part.space.value;
    return is_sound ? LogState{size, stamp, journalled} : LogState{size};
  });
}

bool is_label_cached(const File& file) {
  std::array<char, kLabelBytes> label{};
  const iovec into{label.data(), label.size()};
  return ::preadv2(file.descriptor().get(), &into, 1, 0, RWF_NOWAIT) == std::ssize(label);
}

// To note the time of a read waits for any sync, whatever its flags. Only an owner may skip that.
Result<File> open_unnoted(const std::filesystem::path& path) {
  Result<File> file = File::open(path, O_RDONLY | O_NOATIME);
  return file ? std::move(file) : File::open(path, O_RDONLY);
}

// The sector after the label says what a file has lost, if anything, so that a restart knows too.
Bytes make_note_of_loss(uint64_t from, uint64_t to) {
  Bytes note;
  put_fixed(note, from);
  put_fixed(note, to);
  put_fixed(note, checksum(note, 0));
  return note;
}

Range read_note_of_loss(const File& file) {
  const Bytes note = file.read(kLabelBytes, 3 * sizeof(uint64_t)).value_or(Bytes());
  Reader in(note);
  const auto from = in.fixed<uint64_t>();
  const auto to = in.fixed<uint64_t>();
  return note == make_note_of_loss(from, to) ? Range(from, to) : Range();
}

std::optional<LogPart> part_named(std::string_view name) {
  if (!name.starts_with(kPrefix)) return std::nullopt;
  const char* const end = name.data() + name.size();
  Space space;
  uint64_t number = 0;
  const char* const dot = std::from_chars(name.data() + kPrefix.size(), end, space.value).ptr;
  if (dot != end) std::from_chars(dot + 1, end, number);
  const LogPart part{space, number * kLogPartBytes};
  if (part.first >= memory::kMaxLogBytes || log_path({}, part) != name) return std::nullopt;
  return part;
}

}  // namespace

std::filesystem::path log_path(const std::filesystem::path& dir, LogPart part) {
  if (part.first == 0) return dir / fmt::format("{}{}", kPrefix, part.space);
  return dir / fmt::format("{}{}.{}", kPrefix, part.space, part.first / kLogPartBytes);
}

Result<std::vector<LogPart>> list_logs(const std::filesystem::path& dir) {
  std::vector<LogPart> parts;
  std::set<Space> spaces;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(dir, error), end; entry != end;
       entry.increment(error)) {
    const std::optional<LogPart> part = part_named(entry->path().filename().native());
    if (part && spaces.size() < memory::kMaxSpaces) spaces.insert(part->space);
    if (part && spaces.contains(part->space)) parts.push_back(*part);
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return fail("cannot list {}: {}", dir.string(), error.message());
  }
  std::ranges::sort(parts);
  return parts;
}

Result<LogStates> scan_logs(const Site& site) {
  const Result<std::vector<LogPart>> parts = list_logs(site.dir);
  if (!parts) return tl::unexpected(parts.error());
  LogStates states;
  for (const LogPart part : *parts) {
    const Result<std::optional<File>> file = open_to_read(site, log_path(site.dir, part));
    if (!file) return tl::unexpected(file.error());
    if (!*file) continue;
    const Result<LogState> state = read_state(site, part, **file);
    if (!state) return tl::unexpected(state.error());
    states[part] = *state;
  }
  return states;
}

Result<LogWriter> LogWriter::open(const Site& site) {
  return scan_logs(site).and_then([&](const LogStates& scanned) { return open(site, scanned); });
}

Result<LogWriter> LogWriter::open(const Site& site, const LogStates& scanned) {
  LogWriter writer(site);
  for (const auto& [part, state] : scanned) {
    TENURE_DISK_TRY(writer.add(part, state));
  }
  return writer;
}

Result<> LogWriter::add(LogPart part, const LogState& state) {
  Result<File> file = File::open(log_path(site_.dir, part), O_RDWR | O_CREAT);
  if (!file) return tl::unexpected(file.error());
  const uint64_t end = end_in_region(part, *file);
  logs_[part] = {.file = std::move(*file),
                 .part = part,
                 .end = end,
                 .stamp = state.stamp,
                 .journalled = state.journalled};
  names_synced_ = false;
  return {};
}

Result<> LogWriter::write(const Change& change) {
  const LogPart part = LogPart::at(change.space, change.offset);
  const ByteView data = change.data.substr(0, part.end() - change.offset);
  TENURE_DISK_TRY(gather(part, part.in_file(change.offset), data));
  if (data.size() == change.data.size()) return {};
  return gather({part.space, part.end()}, kLogStart, change.data.substr(data.size()));
}

Result<> LogWriter::gather(LogPart part, uint64_t offset, ByteView data) {
  if (!logs_.contains(part)) TENURE_DISK_TRY(add(part, {}));
  Log& log = logs_[part];
  if (log.gathered_offset + log.gathered.size() != offset ||
      log.gathered.size() >= kMaxGatheredBytes) {
    TENURE_DISK_TRY(flush(log));
    log.gathered_offset = offset;
  }
  log.gathered += data;
  log.synced = false;
  return {};
}

Result<> LogWriter::flush() {
  for (auto& [part, log] : logs_) TENURE_DISK_TRY(flush(log));
  return {};
}

Result<> LogWriter::flush(Log& log) {
  const Bytes bytes = std::exchange(log.gathered, {});
  if (bytes.empty()) return {};
  const uint64_t offset = log.gathered_offset;
  look_for_truncation(log);
  Result<> written = log.file.write(offset, bytes);
  if (written) {
    const uint64_t from = log.part.first + (offset - kLogStart);
    const Range range(from, from + bytes.size());
    log.end = std::max(log.end, range.upper());
    if (truncations_ != nullptr) truncations_->note_write(log.part.space, range);
    log.failing_since.erase(offset);
  } else if (const Instant now = clock_now();
             now - log.failing_since.emplace(offset, now).first->second >= site_.bad_after) {
    clear_bad_page(log.file, page_of(offset));
    clear_bad_page(log.file, page_of(offset + bytes.size() - 1));
  }
  return written;
}

void LogWriter::look_for_disturbances() {
  for (auto& [part, log] : logs_) {
    if (log.file.has_lost_its_name()) take_name_back(log);
    look_at_label(log);
    look_for_truncation(log);
  }
}

void LogWriter::report_to(Truncations& truncations) {
  truncations_ = &truncations;
  for (const auto& [part, log] : logs_) {
    const Range lost = read_note_of_loss(log.file);
    if (!boost::icl::is_empty(lost)) truncations.note_loss(part.space, lost);
  }
}

// Until it has a new file, whatever is written to it is lost again at each look.
void LogWriter::take_name_back(Log& log) {
  if (Result<File> file = File::open(log.file.path(), O_RDWR | O_CREAT)) {
    log.file = std::move(*file);
    names_synced_ = false;
  }
  lose(log, log.part.first);
}

// A copy that is written over the file leaves its inode, and perhaps its length, as they were.
void LogWriter::look_at_label(Log& log) {
  // A read that hangs would hold up every sync. A label that was just written over is in the cache.
  if (log.least_stamp == 0 || !is_label_cached(log.file)) return;
  const Result<LogState> found = read_state(site_, log.part, log.file);
  if (!found || found->stamp >= log.least_stamp) return;
  if (found->stamp != 0) return lose(log, log.part.first);
  log.synced = false;
  was_disturbed_ = true;
}

void LogWriter::look_for_truncation(Log& log) {
  const uint64_t end = std::max(log.part.first, end_in_region(log.part, log.file));
  if (end < log.end) lose(log, end);
}

void LogWriter::lose(Log& log, uint64_t from) {
  if (truncations_ == nullptr) return;
  truncations_->note_loss(log.part.space, Range(from, std::max(from, log.end)));
  log.end = from;
  log.synced = false;  // Its label may be gone too.
  log.least_stamp = 0;
  was_disturbed_ = true;
  // The next stamp writes it again.
  std::ignore = log.file.write(kLabelBytes, note_of_loss(log.part));
}

Bytes LogWriter::note_of_loss(LogPart part) const {
  if (truncations_ == nullptr) return {};
  const Ranges lost = truncations_->of(part.space) & Range(part.first, part.end());
  return lost.empty() ? Bytes() : make_note_of_loss(lower(lost), upper(lost));
}

// To write part of a page the kernel reads the rest, so only a write of all of it mends a bad one.
void LogWriter::clear_bad_page(const File& file, uint64_t page) const {
  if (!file.read(page, kPageBytes) && check_storage(site_.dir) && is_mostly_readable(file.path()) &&
      !file.read(page, kPageBytes)) {
    std::ignore = file.write(page, Bytes(kPageBytes, '\0'));
  }
}

Result<> LogWriter::write_label(const Log& log) const {
  Bytes body;
  for (const uint64_t number : {uint64_t{log.part.space.value}, log.stamp, log.journalled}) {
    put_varint(body, number);
  }
  Bytes page = make_label(site_, kLogMagic, body) + note_of_loss(log.part);
  page.resize(kLogStart);
  return log.file.write(0, page);
}

// All are set going before any is waited for, so that one commit of the file system covers them.
Result<> LogWriter::stamp() {
  TENURE_DISK_TRY(flush());
  for (auto& [part, log] : logs_) {
    if (log.synced) continue;
    if (log.file.has_lost_its_name()) {
      return fail("{} was deleted or replaced by another program, and has not been made anew",
                  log.file.path().string());
    }
    ++log.stamp;
    if (!can_be_journalled(part, log.file)) log.journalled = 0;
    TENURE_DISK_TRY(write_label(log));
    ::sync_file_range(log.file.descriptor().get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  return {};
}

Result<Bytes> LogWriter::sync() {
  Bytes changes;
  // Each file tells of its own failure once. All are asked, so that one more try can succeed.
  Result<> all_synced;
  for (auto& [part, log] : logs_) {
    const Result<> synced = log.synced ? Result<>() : log.file.sync_data(*site_.syncs);
    log.synced = synced.has_value();
    if (!synced) all_synced = synced;
    if (!can_be_journalled(part, log.file)) continue;
    const uint64_t size = end_in_region(part, log.file);
    append_change(changes, Change::of_log_synced(part.space, size, log.stamp));
  }
  TENURE_DISK_TRY(all_synced);
  if (!names_synced_) TENURE_DISK_TRY(sync_directory(site_.dir, *site_.syncs));
  names_synced_ = true;
  return changes;
}

// The label is not synced: if it is lost, the one before it is as true.
void LogWriter::note_journal() {
  was_disturbed_ = false;
  for (auto& [part, log] : logs_) {
    log.least_stamp = log.stamp;
    if (log.journalled == log.stamp || !can_be_journalled(part, log.file)) continue;
    log.journalled = log.stamp;
    std::ignore = write_label(log);
  }
}

uint64_t LogWriter::held_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [part, log] : logs_) bytes += log.file.allocated_bytes();
  return bytes;
}

Result<> LogWriter::punch(Space space, uint64_t offset, uint64_t length) {
  for (const auto& [part, log] : logs_) {
    const uint64_t from = std::max(offset, part.first);
    const uint64_t to = std::min(offset + length, part.end());
    if (part.space != space || from >= to) continue;
    if (::fallocate(log.file.descriptor().get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    part.in_file(from), to - from) != 0) {
      return log.file.error("punch a hole in");
    }
  }
  return {};
}

void LogReader::Log::note_sound(uint64_t offset, uint64_t length) {
  const uint64_t page = bad_page;
  if (page_of(offset) <= page && page < page_of(offset + length)) bad_page = 0;
}

LogReader::Log* LogReader::find(LogPart part) {
  const std::lock_guard lock(mutex_);
  const auto found = logs_.find(part);
  return found == logs_.end() ? nullptr : &found->second;
}

Access LogReader::read(memory::Address from, std::span<char> into) {
  const LogPart part = LogPart::at(from.space, from.offset);
  const uint64_t length = std::min<uint64_t>(into.size(), part.end() - from.offset);
  const Access access = read_part(part, part.in_file(from.offset), into.first(length));
  if (access != Access::kDone || length == into.size()) return access;
  return read_part({part.space, part.end()}, kLogStart, into.subspan(length));
}

Access LogReader::read_part(LogPart part, uint64_t offset, std::span<char> into) {
  std::ranges::fill(into, '\0');
  if (!find(part)) {
    const std::filesystem::path path = log_path(site_.dir, part);
    std::error_code error;
    if (!std::filesystem::exists(path, error)) return error ? Access::kUnreadable : Access::kDone;
    Result<File> file = open_unnoted(path);
    if (!file) return Access::kUnreadable;
    const std::lock_guard lock(mutex_);
    logs_[part].file = std::move(*file);
  }

  Log& log = *find(part);
  if (const uint64_t replacements = replacements_; log.opened_after != replacements) {
    // The other thread may be using the descriptor. A file that is not there keeps the old in use.
    if (const Result<File> file = open_unnoted(log.file.path())) {
      ::dup3(file->descriptor().get(), log.file.descriptor().get(), O_CLOEXEC);
    }
    log.opened_after = replacements;
  }
  ::posix_fadvise(log.file.descriptor().get(), offset, kReadAheadBytes, POSIX_FADV_WILLNEED);
  return log.read(offset, into, 0) ? Access::kDone : read_around_bad_pages(log, offset, into);
}

bool LogReader::read_cached(memory::Address from, std::span<char> into) {
  const LogPart part = LogPart::at(from.space, from.offset);
  Log* log = find(part);
  return log && log->opened_after == replacements_ && from.offset + into.size() <= part.end() &&
         log->read(part.in_file(from.offset), into, RWF_NOWAIT);
}

bool LogReader::Log::read(uint64_t offset, std::span<char> into, int flags) {
  while (!into.empty()) {
    const iovec rest{into.data(), into.size()};
    const ssize_t count = ::preadv2(file.descriptor().get(), &rest, 1, offset, flags);
    if (count < 0) return false;
    // Linux 5.9 and 5.10 may yield nothing for RWF_NOWAIT in the middle of a file: see readv(2).
    if (count == 0 && (flags & RWF_NOWAIT) != 0 && offset < file.size()) return false;
    if (count == 0) break;
    note_sound(offset, count);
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
