// What faults do to the directory in which a program keeps its files.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tenure::bench {

Result<> empty_disk(const std::filesystem::path& dir);
// Flips bits in a few random bytes of each file.
Result<> corrupt_disk(const std::filesystem::path& dir, uint64_t seed);

// Copies of directories whose programs are running. Any thread may call it.
class OldDisks {
 public:
  static constexpr Duration kLeastAge = 1s;

  // The copies lie in `folder`, which goes with this object.
  explicit OldDisks(std::filesystem::path folder) : folder_(std::move(folder)) {}
  ~OldDisks();

  Result<> copy(const std::filesystem::path& dir);
  // Puts back the newest copy that was finished kLeastAge before `fault`.
  Result<> restore(const std::filesystem::path& dir, Instant fault);

 private:
  struct Copy {
    Instant finished;
    std::filesystem::path place;
  };

  std::filesystem::path folder_;
  std::mutex mutex_;
  uint64_t copies_made_ = 0;
  std::map<std::filesystem::path, std::vector<Copy>> copies_;  // Oldest first.
};

}  // namespace tenure::bench
