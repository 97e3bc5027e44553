#pragma once

#include <functional>

#include "fabric/disk/change.h"
#include "fabric/disk/label.h"
#include "memory/origin.h"

namespace tenure::disk {

using OnChange = std::function<void(const Change&)>;

// The file that holds a memory's identity, a snapshot of its keys and buffers, and every change
// since, those to its logs included. So one sync covers a batch of changes to any number of spaces.
class Journal {
 public:
  // The body of its label.
  struct Head {
    memory::Identity identity;
    memory::Mark mark;      // Just after the last change.
    bool complete = false;  // As in Evidence. While it holds, every append is synced.
    uint64_t end = kLabelBytes;
    uint64_t synced_end = kLabelBytes;  // What lies before this was on disk before the label was.
    uint64_t digest = 0;                // Of the changes up to `end`.
    TENURE_FIELDS(identity, mark, complete, end, synced_end, digest)
  };

  struct Reading {
    memory::Condition condition = memory::Condition::kMissing;
    Head head;
  };

  static std::filesystem::path path(const Site& site) { return site.dir / "journal"; }

  // Visits every change that is sound, even after one that is not, and then those of the reserve.
  // A read that fails is an error, and no condition of the file.
  static Result<Reading> read(const Site& site, const OnChange& on_change);

  // Takes the place of any journal before it, atomically and durably.
  static Result<Journal> create(const Site& site, memory::Identity identity, memory::Mark mark,
                                bool complete, ByteView changes);

  // Fails unless the disk itself then has all that read() sees.
  static Result<> sync_and_verify(const Site& site);

  const Head& head() const { return head_; }
  // Then the disk may lack any part of it, whatever later syncs say.
  bool has_failed_sync() const { return has_failed_sync_; }

  // Fails if a start would not find this very file, or if another program has changed its length.
  Result<> check_in_place() const;

  // After an error from either, only create() may be trusted.
  Result<> append(ByteView changes, memory::Mark mark);
  Result<> set_complete(bool complete);

 private:
  Journal(Site site, File file) : site_(std::move(site)), file_(std::move(file)) {}

  Result<> write_label();
  Result<> commit();
  Result<> sync();

  Site site_;
  File file_;
  Head head_;
  bool has_failed_sync_ = false;
};

}  // namespace tenure::disk
