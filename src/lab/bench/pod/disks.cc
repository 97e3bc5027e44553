#include "lab/bench/pod/disks.h"

#include <algorithm>
#include <fstream>

#include "base/clock.h"
#include "base/random.h"

namespace tenure::bench {
namespace {

namespace fs = std::filesystem;

constexpr int kFlipsPerFile = 8;
// Of one directory. The first is always kept, so there is one old enough for any later fault.
constexpr size_t kMaxCopies = 8;

// In order of name. A directory that is missing has none.
std::vector<fs::path> files_under(const fs::path& dir) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(dir, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::error_code gone; entry->is_regular_file(gone)) files.push_back(entry->path());
  }
  std::ranges::sort(files);
  return files;
}

Result<> copy_files(const fs::path& from, const fs::path& to) {
  for (const fs::path& file : files_under(from)) {
    const fs::path copy = to / file.lexically_relative(from);
    std::error_code error;
    fs::create_directories(copy.parent_path(), error);
    fs::copy_file(file, copy, error);
    // A running program may have renamed or removed it meanwhile.
    if (error && error != std::errc::no_such_file_or_directory) {
      return fail("cannot copy {}: {}", file.string(), error.message());
    }
  }
  return {};
}

}  // namespace

Result<> empty_disk(const fs::path& dir) {
  std::error_code error;
  fs::remove_all(dir, error);
  if (!error) fs::create_directories(dir, error);
  if (error) return fail("cannot empty {}: {}", dir.string(), error.message());
  return {};
}

Result<> corrupt_disk(const fs::path& dir, uint64_t seed) {
  Random random(seed);
  for (const fs::path& path : files_under(dir)) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary | std::ios::ate);
    const std::streamoff size = file.tellg();
    for (int flip = 0; flip < kFlipsPerFile && size > 0; ++flip) {
      const auto offset = static_cast<std::streamoff>(random.below(size));
      const int byte = file.seekg(offset).get();
      file.seekp(offset).put(static_cast<char>(byte ^ (1 + random.below(255))));
    }
    if (!file.flush()) return fail("cannot corrupt {}", path.string());
  }
  return {};
}

OldDisks::~OldDisks() {
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

Result<> OldDisks::copy(const fs::path& dir) {
  std::unique_lock lock(mutex_);
  const fs::path place = folder_ / std::to_string(copies_made_++);
  lock.unlock();
  if (auto copied = copy_files(dir, place); !copied) return copied;

  lock.lock();
  std::vector<Copy>& copies = copies_[dir];
  copies.push_back({clock_now(), place});
  if (copies.size() > kMaxCopies) {
    std::error_code ignored;
    fs::remove_all(copies[1].place, ignored);
    copies.erase(copies.begin() + 1);
  }
  return {};
}

Result<> OldDisks::restore(const fs::path& dir, Instant fault) {
  const std::lock_guard lock(mutex_);
  const std::vector<Copy>& copies = copies_[dir];
  const auto too_young = std::ranges::upper_bound(copies, fault - kLeastAge, {}, &Copy::finished);
  if (too_young == copies.begin()) {
    return fail("no copy of {} was ready a second before the fault; the disk is too slow for it",
                dir.string());
  }
  return empty_disk(dir).and_then([&] { return copy_files(std::prev(too_young)->place, dir); });
}

}  // namespace tenure::bench
