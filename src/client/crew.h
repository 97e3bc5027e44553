#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace tenure::client {

// A few threads that help one other with its batches. They start when a batch first needs them, and
// then sleep between batches: in a mass fault a new thread waits milliseconds for its first turn.
class Crew {
 public:
  Crew() = default;
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  ~Crew();

  // Runs job(0) to job(count - 1), and returns when all have run. It does them on this thread,
  // unless the rest would take so long that help pays. It waits for no helper that has taken none.
  void share_out(size_t count, const std::function<void(size_t)>& job);

 private:
  void call_for_help(size_t helpers);
  void help();
  // The lock is free while the job runs.
  void run_next(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable called_;
  std::condition_variable done_;
  const std::function<void(size_t)>* job_ = nullptr;
  size_t count_ = 0;
  size_t next_ = 0;
  size_t running_ = 0;
  bool is_dismissed_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace tenure::client
