#include "lab/bench/pod/tenure_file.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/clock.h"
#include "base/priority.h"

namespace tenure::bench {
namespace {

constexpr char kNotesExtension[] = ".tenures";

TenureNotes shifted(TenureNotes notes, Duration by) {
  notes.at += by;
  for (TenureNotes::Death& death : notes.deaths) death.at += by;
  return notes;
}

}  // namespace

TenureFile::TenureFile(const std::filesystem::path& folder, ServerId server) {
  const auto path = folder / fmt::format("{}-{}{}", server, ::getpid(), kNotesExtension);
  writer_ = std::jthread([this, path](const std::stop_token& stop) {
    make_thread_background();
    const Duration to_wall = -instant_of(WallTime()).time_since_epoch();
    std::ofstream file(path, std::ios::binary);
    for (;;) {
      std::unique_lock lock(mutex_);
      if (!added_.wait(lock, stop, [this] { return !unwritten_.empty(); })) return;
      std::vector<TenureNotes> some = std::exchange(unwritten_, {});
      lock.unlock();
      for (TenureNotes& notes : some) file << encode(shifted(std::move(notes), to_wall));
      file.flush();
    }
  });
}

void TenureFile::add(TenureNotes notes) {
  {
    const std::lock_guard lock(mutex_);
    unwritten_.push_back(std::move(notes));
  }
  added_.notify_one();
}

std::vector<TenureNotes> read_tenure_files(const std::filesystem::path& folder) {
  const Duration to_monotonic = instant_of(WallTime()).time_since_epoch();
  std::vector<TenureNotes> all;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() != kNotesExtension) continue;
    Bytes bytes(entry.file_size(), '\0');
    std::ifstream(entry.path(), std::ios::binary).read(bytes.data(), std::ssize(bytes));
    for (Reader in(bytes); in.ok() && !in.rest().empty();) {
      TenureNotes notes;
      get(in, notes);
      if (in.ok()) all.push_back(shifted(std::move(notes), to_monotonic));
    }
  }
  std::ranges::stable_sort(all, {}, &TenureNotes::at);
  return all;
}

}  // namespace tenure::bench
