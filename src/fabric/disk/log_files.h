// Each part of a space's log is a sparse file: a label, and from kLogStart the bytes of the region.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "fabric/disk/change.h"
#include "fabric/disk/site.h"
#include "fabric/disk/truncations.h"

namespace tenure::disk {

// A page, so that the region can be mapped.
inline constexpr uint64_t kLogStart = kPageBytes;

// Common file systems allow a file twice as long.
inline constexpr uint64_t kLogPartBytes = uint64_t{8} << 40;

struct LogPart {
  static LogPart at(memory::Space space, uint64_t offset) {
    return {space, offset - offset % kLogPartBytes};
  }
  // The one with the last byte before this offset.
  static LogPart before(memory::Space space, uint64_t end) {
    return at(space, end == 0 ? 0 : end - 1);
  }
  uint64_t end() const { return first + kLogPartBytes; }
  // Where this offset of the log lies in its file.
  uint64_t in_file(uint64_t offset) const { return kLogStart + (offset - first); }
  friend auto operator<=>(const LogPart&, const LogPart&) = default;

  memory::Space space;
  uint64_t first = 0;
};

std::filesystem::path log_path(const std::filesystem::path& dir, LogPart part);
// Of at most kMaxSpaces.
Result<std::vector<LogPart>> list_logs(const std::filesystem::path& dir);

struct LogState {
  uint64_t size = 0;  // Where in the region the file's bytes end. 0 if it has none.
  // Rises each time that the log is synced, which shows up an old copy without reading it. 0 if it
  // never was, or if its label is damaged.
  uint64_t stamp = 0;
  // A journal that names this stamp was on the disk, so one that names a lower is an old copy. The
  // stamp itself cannot show that: it rises with each try to write a journal, even one that fails.
  uint64_t journalled = 0;
};
using LogStates = std::map<LogPart, LogState>;
Result<LogStates> scan_logs(const Site& site);

// Writes the logs. It syncs them only when the journal is about to forget their changes.
class LogWriter {
 public:
  // Opens the logs that exist.
  static Result<LogWriter> open(const Site& site);
  static Result<LogWriter> open(const Site& site, const LogStates& scanned);

  // Adjacent writes are gathered, until flush().
  Result<> write(const Change& change);
  Result<> flush();
  // Raises the stamp of each log that is not synced, and sets its pages on their way to the disk.
  Result<> stamp();
  // Follows stamp(). Yields a kLogSynced change for each log. After an error, any write since the
  // last sync may be lost.
  Result<Bytes> sync();
  // A journal with what sync() yielded is on the disk.
  void note_journal();
  // What the files take on the disk.
  uint64_t held_bytes() const;
  // Gives the room of these bytes back to the file system. The file then has zeros there.
  Result<> punch(memory::Space space, uint64_t offset, uint64_t length);
  // Notices files that another program has cut short, deleted or replaced, and gives each log a
  // file of its name again. A write looks at its own file's length, since it would restore that.
  void look_for_disturbances();
  // Whether it has noticed any since note_journal().
  bool was_disturbed() const { return was_disturbed_; }
  // Also those that an earlier life has left unmended.
  void report_to(Truncations& truncations);

 private:
  struct Log {
    File file;
    LogPart part;
    uint64_t end = 0;  // Where in the region its bytes should end.
    uint64_t stamp = 0;
    uint64_t journalled = 0;   // As in LogState.
    uint64_t least_stamp = 0;  // The label on the disk has this or a higher. 0 if it may have none.
    bool synced = false;
    uint64_t gathered_offset = 0;  // In the file.
    Bytes gathered;
    std::map<uint64_t, Instant> failing_since;  // Writes, by where they start in the file.
  };

  explicit LogWriter(Site site) : site_(std::move(site)) {}
  Result<> add(LogPart part, const LogState& state);
  Result<> gather(LogPart part, uint64_t offset, ByteView data);
  Result<> flush(Log& log);
  void look_for_truncation(Log& log);
  void look_at_label(Log& log);
  void take_name_back(Log& log);
  void lose(Log& log, uint64_t from);
  Bytes note_of_loss(LogPart part) const;
  Result<> write_label(const Log& log) const;
  void clear_bad_page(const File& file, uint64_t page) const;

  Site site_;
  std::map<LogPart, Log> logs_;
  bool names_synced_ = false;
  bool was_disturbed_ = false;
  Truncations* truncations_ = nullptr;
};

// Reads the logs. One thread may call each method.
class LogReader {
 public:
  explicit LogReader(Site site) : site_(std::move(site)) {}

  // Zeros where the file has nothing, and where a sector has stayed bad. It waits for the disk.
  memory::Access read(memory::Address from, std::span<char> into);
  // Returns whether it could do without the disk.
  bool read_cached(memory::Address from, std::span<char> into);
  // Any file may have been made anew.
  void reopen() { ++replacements_; }

 private:
  struct Log {
    File file;
    std::atomic<uint64_t> opened_after = 0;  // So many replacements.
    // The page that has been failing for longest, or 0.
    std::atomic<uint64_t> bad_page = 0;
    Instant bad_since;

    // `flags` as for preadv2(2).
    bool read(uint64_t offset, std::span<char> into, int flags);
    void note_sound(uint64_t offset, uint64_t length);
  };

  // Null until read() has opened it.
  Log* find(LogPart part);
  memory::Access read_part(LogPart part, uint64_t offset, std::span<char> into);
  memory::Access read_around_bad_pages(Log& log, uint64_t offset, std::span<char> into) const;
  bool has_stayed_bad(Log& log, uint64_t page) const;

  Site site_;
  std::atomic<uint64_t> replacements_ = 0;
  std::mutex mutex_;  // For the map, but not for what is in it.
  std::map<LogPart, Log> logs_;
};

}  // namespace tenure::disk
