#pragma once

#include <functional>
#include <thread>

#include "fabric/disk/archive_files.h"
#include "fabric/disk/image.h"

namespace tenure::disk {

// A host's way to its archive. One thread of its own reads blocks into a cache, and another copies
// chunks out of the logs. No call waits for either, so an archive that hangs holds up nobody.
class Archive {
 public:
  // An archive that takes longer than this for one read counts as unreachable until it answers.
  static constexpr Duration kPatience = 1s;
  // Readers then try others first. But all may be as slow, so one that comes may wait this long.
  static constexpr Duration kLongestRead = 5s;

  // How the copy of a chunk ended.
  struct Outcome {
    bool copied = false;  // It is durable in the archive, and has been read back.
    uint64_t next = 0;    // No chunk of that log before this is worth trying now.
  };

  // `in_use` says whether anything has been archived. `wake` runs on the archive's own threads,
  // when trouble() may have changed, when a copy has ended, and about once a second.
  Archive(const Site& site, bool in_use, std::function<void()> wake);
  // A thread that is stuck in the archive is left behind.
  ~Archive();

  // Has these bytes read into the cache. Yields kDone, kNotYet or kUnreachable.
  memory::Access load(LogOffset from, uint64_t length);
  // Likewise, and copies them out if they are there. What the archive has lost reads as zeros.
  memory::Access read(LogOffset from, std::span<char> into);

  // One at a time. The parts that are `archived` already are taken from the archive, and the rest
  // from the log's file, where they must have been synced.
  void begin_copy(LogOffset chunk, Ranges archived);
  // Yields it once, when the copy has ended.
  std::optional<Outcome> take_outcome();

  // As in Inventory. The files are listed at a start, after any trouble, and now and then.
  uint64_t inventory() const;
  std::optional<Ranges> lacking(memory::Space space, const Ranges& wanted) const;

  memory::ArchiveState state() const;
  // Why it is not working. Empty if it is.
  std::string trouble() const;

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::array<std::thread, 2> threads_;
};

}  // namespace tenure::disk
