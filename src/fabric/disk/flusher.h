#pragma once

#include <atomic>
#include <mutex>

#include "fabric/disk/growth.h"
#include "fabric/disk/inspection.h"
#include "fabric/disk/log_files.h"
#include "fabric/disk/room.h"
#include "fabric/disk/witness.h"

namespace tenure::disk {

// Moves changes from the witness to the files. Every call may wait for the disk. It keeps an image
// of its own, and the logs' unsynced writes, so that it can write all again without a read.
class Flusher {
 public:
  using Writes = std::vector<memory::Write>;

  // The witness must have been resumed if the identity is that of the files. `folder` is the one
  // in which they were found. Both must outlive it.
  Flusher(Site site, memory::Durability durability, memory::Identity identity, Findings findings,
          Witness& witness, const File& folder);

  // Saves a batch, first putting the files in order if this is the first call or the last one
  // failed. After an error all that is unsaved is still in the witness, and it can be called again.
  Result<> save();
  // Starts the journal again from a snapshot, if it has grown long, if room can be freed, if a log
  // was disturbed, which a start would take for damage, or if the site's lasting space has unsynced
  // changes.
  Result<> compact();
  // Saves and syncs everything, and says so in the files. A full disk does not prevent that.
  Result<> stop();
  // All but the time of a sync, and the free room. It also looks whether the logs have been cut.
  memory::DiskState measure(Instant now);

  // These may be called from any thread.
  // Whether the files have ever been in order. From then on the witness can take changes.
  bool has_begun() const { return has_begun_.load(std::memory_order_acquire); }
  Room room() const;
  memory::Mark synced() const { return memory::Mark(synced_.load(std::memory_order_acquire)); }
  // Changes before this mark are synced in the logs' own files, and not only in the journal.
  memory::Mark logs_synced() const {
    return memory::Mark(logs_synced_.load(std::memory_order_acquire));
  }
  // Changes before Witness::saved() that the logs' files may lack. Null if there are none.
  std::shared_ptr<const Writes> in_doubt() const;
  const Truncations& truncations() const { return truncations_; }

 private:
  Result<> check_folder() const;
  bool has_mended_logs() const;
  Result<> put_in_order();
  bool take_moves_ahead();
  Result<> start_journal();
  Result<> replay_logs();
  Result<> rewrite();
  void free_archived();
  void keep_ballast() const;
  void note_room();
  Result<> save_batch();
  Result<> save_all();
  Result<> complete();
  Result<> stop_in_reserve();
  void set_in_doubt(std::shared_ptr<const Writes> writes);
  Result<> noting_failure(Result<> result);

  Site site_;
  memory::Durability durability_;
  memory::Identity identity_;
  Witness& witness_;
  const File& folder_;
  Image image_;
  bool witnessed_;  // Whether the witness names this incarnation yet.
  bool complete_;   // What the journal says.
  Growth growth_;
  bool in_order_ = false;
  LogStates found_logs_;
  Truncations truncations_;
  std::optional<LogWriter> logs_;
  Writes unsynced_;  // Saved, and synced at most in the journal.
  std::optional<Journal> journal_;
  uint64_t compact_at_bytes_ = 0;
  uint64_t ballast_bytes_ = 0;  // Enough for the longest journal before the next.
  bool must_free_ = true;       // Whether the logs' files may still hold what is archived.
  Instant free_after_ = kLongAgo;
  uint64_t unmeasured_bytes_ = 0;
  std::atomic<bool> has_begun_ = false;
  std::atomic<uint64_t> synced_ = 0;
  std::atomic<uint64_t> logs_synced_ = 0;
  mutable std::mutex mutex_;  // For the next two.
  Room room_;
  std::shared_ptr<const Writes> in_doubt_;
};

}  // namespace tenure::disk
