#pragma once

#include <atomic>
#include <condition_variable>
#include <optional>
#include <thread>

#include "server/config/files.h"

namespace tenure::server {

// A file that helps the next start, but that nothing depends on: it may be lost, damaged or old.
// A thread of its own writes it, so that a slow disk holds nobody up.
class KeptFile {
 public:
  enum class Writing { kInOneStep, kInPlace };

  // A file that was written with another `seed` counts as damaged.
  KeptFile(Path file, uint64_t seed, Writing writing = Writing::kInOneStep);
  ~KeptFile();

  // Nothing if it is absent or damaged.
  std::optional<std::string> read() const;
  // Returns at once. It is tried until it succeeds, or newer contents come. If no thread can be
  // started, the caller's tries once.
  void keep(std::string contents);
  // Why the last write failed. Empty if it did not. Any thread may ask.
  std::string trouble() const;
  // Returns when the file is gone. Nothing is kept afterwards.
  void discard();

 private:
  std::string seal_of(std::string_view contents) const;
  bool write(const std::string& contents);
  void write_all();
  void stop();

  const Path file_;
  const uint64_t seed_;
  const Writing writing_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<std::string> unwritten_;
  bool stopping_ = false;
  std::atomic<bool> is_writing_ = false;
  mutable std::mutex trouble_mutex_;  // `mutex_` may be held during a write.
  std::string trouble_;
  std::thread writer_;  // It ends whenever all is written.
};

}  // namespace tenure::server
