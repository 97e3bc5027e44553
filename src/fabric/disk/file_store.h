// A memory's spaces in files, with a witness. docs/memory-host.md has the design.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/result.h"
#include "fabric/disk/site.h"
#include "memory/origin.h"
#include "memory/store.h"

namespace tenure::disk {

// Makes a memory of a new pod, in a directory that is missing or empty. It waits for the disk, so
// format many side by side. `site.witness` may be empty if the memory will run on another machine:
// its first start is then Origin::kUnwitnessed, with `incarnation` as its forebear.
// A restore puts logs there first, and gives what its LogLoader says of them as `synced_logs`.
Result<> format(const Site& site, Incarnation incarnation, std::span<const memory::Write> writes,
                ByteView synced_logs = {});

// One thread uses it, and threads of its own write the files. Destroying it is a clean stop.
class FileStore : public memory::Store {
 public:
  // Runs on one of the store's own threads after a sync, when there may be history to move, and
  // when the disk or the archive begins or ceases to fail. It should make the host's thread call
  // Host::advance.
  using Wake = std::function<void()>;

  // Files that are missing, old or damaged, or a full disk, are no error: identity() and failing()
  // tell of those. Files of another memory or format version, or in use, are, and stay untouched.
  // So do those on a disk that cannot be read, which it first waits for. From here on the program
  // ignores SIGXFSZ.
  static Result<std::unique_ptr<FileStore>> open(const Site& site, memory::Durability durability,
                                                 Wake wake);

  virtual const memory::Identity& identity() const = 0;
  // What this start found, which identity().origin says only if the incarnation is new.
  virtual memory::Origin found() const = 0;
  // Why the disk is failing. Empty if it is not.
  virtual std::string trouble() const = 0;
  // Likewise for the archive.
  virtual std::string archive_trouble() const = 0;
  // The clean stop, for a caller that wants to know how it went. Only destruction may follow. After
  // an error, some acknowledged writes are in the witness alone.
  virtual Result<> stop() = 0;
};

}  // namespace tenure::disk
