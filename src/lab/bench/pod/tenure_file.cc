#include "lab/bench/pod/tenure_file.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/priority.h"

namespace tenure::bench {
namespace {

constexpr char kNotesExtension[] = ".tenures";

}  // namespace

TenureFile::TenureFile(const server::LocalPod& pod, ServerId server) {
  const auto path = pod.dir() / fmt::format("{}-{}{}", server, ::getpid(), kNotesExtension);
  writer_ = std::jthread([this, path](const std::stop_token& stop) {
    make_thread_background();
    std::ofstream file(path, std::ios::binary);
    for (;;) {
      std::unique_lock lock(mutex_);
      if (!added_.wait(lock, stop, [this] { return !unwritten_.empty(); })) return;
      const std::vector<TenureNotes> some = std::exchange(unwritten_, {});
      lock.unlock();
      for (const TenureNotes& notes : some) file << encode(notes);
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

std::vector<TenureNotes> read_tenure_files(const server::LocalPod& pod) {
  std::vector<TenureNotes> all;
  for (const auto& entry : std::filesystem::directory_iterator(pod.dir())) {
    if (entry.path().extension() != kNotesExtension) continue;
    Bytes bytes(entry.file_size(), '\0');
    std::ifstream(entry.path(), std::ios::binary).read(bytes.data(), std::ssize(bytes));
    for (Reader in(bytes); in.ok() && !in.rest().empty();) {
      TenureNotes notes;
      get(in, notes);
      if (in.ok()) all.push_back(std::move(notes));
    }
  }
  std::ranges::stable_sort(all, {}, &TenureNotes::at);
  return all;
}

}  // namespace tenure::bench
