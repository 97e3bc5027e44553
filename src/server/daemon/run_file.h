#pragma once

#include <span>
#include <vector>

#include "pod/calls.h"
#include "server/config/files.h"

namespace tenure::server {

// The order of the storage daemon's runs, for the process's next start. A run must be in it before
// it is answered, so the node's own thread writes it. That is brief: the file is in RAM, like the
// gauges, nothing is synced, and a run takes one slot of a ring however many came before.
class RunFile {
 public:
  static constexpr uint64_t kSlots = 1 << 15;

  // A file that was written with another `seed` counts as damaged.
  RunFile(Path file, uint64_t seed) : file_(std::move(file)), seed_(seed) {}

  // The newest last. None if the file is absent or damaged.
  std::vector<pod::DaemonRun> recall();
  // `runs` are those that were last recalled or kept, and one more.
  void keep(std::span<const pod::DaemonRun> runs);

 private:
  Result<> write(std::span<const pod::DaemonRun> runs);

  const Path file_;
  const uint64_t seed_;
  uint64_t written_ = 0;  // Since the file was begun. 0: it must be begun again.
  bool is_failing_ = false;
};

}  // namespace tenure::server
