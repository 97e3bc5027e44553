#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "fabric/context.h"

namespace tenure::fabric {

// Tells a memory host that its server's process has exited, as soon as the kernel knows. That is
// well before the process's connections close, which waits until its RAM has been freed.
class ExitWatch {
 public:
  // `exited` runs on the loop's thread.
  ExitWatch(Context& context, std::function<void()> exited);

  // The process has been heard from. Waits for its exit, unless it does so already.
  void arm(Instant now);

 private:
  // A thread that waits on a mutex cannot be stopped, so it may outlive the watch.
  struct Shared {
    Descriptor doorbell;
    std::atomic<bool> is_waiting = false;
  };

  const std::filesystem::path file_;
  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  Poller::Watch watch_;
  Instant arm_after_ = kNever;
};

}  // namespace tenure::fabric
