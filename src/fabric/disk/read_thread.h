#pragma once

#include <memory>
#include <thread>

#include "fabric/disk/log_files.h"

namespace tenure::disk {

// A host's way to read its logs. What is not in the page cache is read by a thread of its own, so a
// disk that is stuck holds up only those reads.
class ReadThread {
 public:
  // For so long a read keeps its connection waiting. After that its sender has to ask again.
  static constexpr Duration kLongestStall = 100ms;
  // A disk that takes longer than this for one read counts as unreadable until it answers.
  static constexpr Duration kPatience = 2s;

  explicit ReadThread(const Site& site);
  // A thread that is stuck is left behind.
  ~ReadThread();

  // As LogReader::read, or else kBusy or kNotYet. The bytes may be as old as the first such call.
  memory::Access read(memory::Address from, std::span<char> into);
  // The file has changed there, or anywhere, so what was read before will not do.
  void forget(memory::Address from, uint64_t length);
  void forget_all();  // It may also be a new file.

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::thread thread_;
};

}  // namespace tenure::disk
