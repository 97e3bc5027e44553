#pragma once

#include <gmock/gmock.h>

#include <atomic>
#include <condition_variable>

#include "fabric/disk/file_store.h"
#include "fabric/disk/offline.h"
#include "memory/ram_store.h"

namespace tenure::disk {

namespace fs = std::filesystem;
using memory::Access;
using memory::Address;
using memory::Durability;
using memory::Origin;
using memory::Region;
using memory::Space;

Bytes read_file(const fs::path& path);
void write_file(const fs::path& path, ByteView bytes);
void flip(const fs::path& path, uint64_t offset);

// Sees each file before it is synced, and returns whether the sync may succeed. It is changed only
// while no store is open.
inline std::function<bool(const fs::path&)> before_sync;

// A disk that fails reads as Linux shows it: a bad page fails until all of it is written.
struct BadDisk {
  // Reads of a file whose path contains this fail, all or `one_in` so many. Empty: none.
  static void fail_reads_of(std::string part_of_path, uint64_t one_in = 1);
  static void spoil_page(const fs::path& path, uint64_t offset);
  // Its write-back has failed: the cache shows it, and the disk has zeros.
  static void keep_only_in_cache(const fs::path& path);
  static size_t bad_pages();
  static uint64_t failed_reads();
  static void mend();
};

// A formatted memory, and a fixed series of changes to make to it and to a model in RAM.
class Rig : public testing::Test {
 protected:
  static constexpr Incarnation kFormatted{77};
  static constexpr Space kSpace{0};

  Rig();
  ~Rig() override;

  void open(Durability durability = Durability::kMemory);
  void stop() { store.reset(); }
  Origin restart();
  // Until the store's thread has made it true.
  void await(const std::function<bool()>& condition);
  void await_sync();

  // Makes change number `step` of the series. It waits while the store is busy.
  Access change(memory::Store& target, uint64_t step) const;
  // The next changes, to the store and to the model.
  void work(uint64_t count);
  Bytes read(Address from, uint64_t length);
  testing::AssertionResult matches_model();

  // Runs a host in a child process, which makes the next changes and is then killed.
  void work_and_die(Durability durability, uint64_t count);
  // Likewise, but killed after this long, whatever it is doing then. The model gets the changes
  // that it acknowledged.
  void work_and_kill(Durability durability, Duration after);
  // Makes again the changes that the child had begun and not acknowledged, since any of them may
  // have landed.
  void redo_unacknowledged() { work(progress->begun - steps); }

  // Of the directory, in place of the last one.
  void take_copy();
  void restore_copy();
  fs::path journal() const { return site.dir / "journal"; }
  fs::path log() const { return site.dir / "log-0"; }

  struct Progress {
    std::atomic<uint64_t> begun;
    std::atomic<uint64_t> acknowledged;
  };

  fs::path scratch;
  Site site;
  uint64_t most_change_bytes = 3000;
  std::unique_ptr<FileStore> store;
  memory::RamStore model;
  uint64_t steps = 0;

 private:
  pid_t fork_host(Durability durability, uint64_t end_step);
  void reap(pid_t child);

  Progress* progress;  // Shared with the child.
  std::mutex mutex_;
  std::condition_variable woken_;
};

}  // namespace tenure::disk
