#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "base/time.h"

namespace tenure::server {

// Writes lines to a descriptor without ever making the caller wait for it. Its thread exists only
// while there is something to write, and a moment longer. All calls are for any thread.
class LogWriter {
 public:
  static constexpr size_t kMaxWaitingLines = 256;

  LogWriter(int descriptor, Duration linger) : descriptor_(descriptor), linger_(linger) {}
  // Waits until all is written.
  ~LogWriter();

  // If too many are waiting, the oldest is dropped.
  void write(std::string line);
  // Waits until all is written, or this long.
  void flush(Duration patience);

 private:
  void run();

  const int descriptor_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Duration linger_;
  std::deque<std::string> waiting_;
  bool has_thread_ = false;
  bool is_writing_ = false;
};

}  // namespace tenure::server
