#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>

#include "lab/bench/tenure_log.h"

namespace tenure::bench {

// One run of a stand-in writes its notes into a file of its own. A thread does that, so that a slow
// disk cannot make the daemon late. The file goes by the wall clock, so another machine can read
// it.
class TenureFile {
 public:
  TenureFile(const std::filesystem::path& folder, ServerId server);
  void add(TenureNotes notes);

 private:
  std::mutex mutex_;
  std::condition_variable_any added_;
  std::vector<TenureNotes> unwritten_;
  std::jthread writer_;
};

// Of all runs, in order of time. A run that was killed may lack the notes of its last moment.
std::vector<TenureNotes> read_tenure_files(const std::filesystem::path& folder);

}  // namespace tenure::bench
