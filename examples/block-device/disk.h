#pragma once

#include <tenure/replica.h>

#include <chrono>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <vector>

#include "copy.h"

namespace block {

// A server's copies, and a few threads that do the library's jobs on them: those of one volume in
// order, and those of different volumes side by side. It lasts until the program ends.
class Disk {
 public:
  struct Done {
    uint64_t job = 0;
    Copy::Result result;
  };

  // Throws if another daemon uses the folder.
  Disk(const Config& config, const std::filesystem::path& folder);

  // Only before the first job.
  tenure_stamp stamp(uint32_t volume) const { return lanes_[volume].copy.stamp(); }

  // A job that cannot be done is logged, and never finished, so that its copy is dropped.
  void begin(const tenure_action& job);
  // For the jobs that have been begun. Call it after each batch of those, and every few ms.
  void wake_threads();
  int bell() const { return bell_; }  // It is written to when take_done() comes to have something.
  std::vector<Done> take_done();

 private:
  struct Lane {
    Copy copy;
    std::deque<tenure_action> jobs;  // The first is in a queue or under way, or it has failed.
  };

  struct Queue {
    std::condition_variable has_work;
    std::deque<Lane*> ready;
  };

  void make_ready(Lane& lane);
  [[noreturn]] void work(Queue& queue);

  const int bell_;
  std::deque<Lane> lanes_;  // By volume.
  std::mutex mutex_;        // It guards the lanes' jobs, and all that follows.
  Queue usual_;
  Queue deletions_;  // They wait for other daemons, and so have a thread of their own.
  std::vector<Done> done_;
  std::chrono::nanoseconds usual_job_ = std::chrono::milliseconds(1);  // A moving mean.
};

}  // namespace block
