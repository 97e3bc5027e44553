#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "fabric/disk/flusher.h"

namespace tenure::disk {

// Runs a flusher on a thread of its own, so that the host's thread never waits for the disk.
class FlusherThread {
 public:
  // Returns once the files are in order, or have failed to be. `wake` is as in FileStore.
  FlusherThread(Flusher& flusher, const Witness& witness, memory::Durability durability,
                std::function<void()> wake);
  ~FlusherThread() { std::ignore = stop(); }

  // Stops the flusher cleanly, if the disk allows. Only the first call does anything.
  Result<> stop();

  // Asks for all that is written to be saved now.
  void hurry() { ring(hurried_); }
  bool failing() const { return failing_.load(std::memory_order_acquire); }
  std::string trouble() const;
  // As the flusher last measured it.
  memory::DiskState disk() const;

 private:
  void ring(bool& reason);
  void run();
  bool wait_for_work();
  void measure();
  bool note(const Result<>& result);

  Flusher& flusher_;
  const Witness& witness_;
  const memory::Durability durability_;
  const std::function<void()> wake_;
  std::atomic<bool> failing_ = false;

  mutable std::mutex mutex_;  // Never held while the disk is waited for.
  std::condition_variable doorbell_;
  bool hurried_ = false;
  bool stopping_ = false;
  std::string trouble_;
  memory::DiskState disk_;

  std::thread thread_;
};

}  // namespace tenure::disk
