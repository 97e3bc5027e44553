#pragma once

#include "fabric/disk/archive_files.h"
#include "fabric/disk/log_files.h"

namespace tenure::disk {

// Puts logs into a memory that has yet to be formatted, one after another and each in order. If the
// site has an archive, whole chunks go straight there, so that the disk never needs room for them.
// A log's last bytes stay on the disk, and so does a chunk with a gap.
class LogLoader {
 public:
  explicit LogLoader(Site site) : site_(std::move(site)) {}

  Result<> write(LogOffset to, ByteView bytes);
  // A log takes these two after its last write. Only the second waits for the disk.
  Result<> end_log();
  Result<> sync();

  // What format() must be told of the logs that have been synced.
  Bytes changes() const;

 private:
  Result<> put_on_disk(uint64_t count);
  Result<> put_in_archive();
  void let_go(uint64_t count);

  Site site_;
  std::optional<LogWriter> writer_;  // Of every log that the memory has so far.
  LogOffset held_from_;
  Bytes held_;  // Until it is known whether they make a chunk.
  Holdings archived_;
  Bytes synced_;
};

}  // namespace tenure::disk
