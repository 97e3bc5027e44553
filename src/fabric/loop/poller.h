#pragma once

#include <memory>

#include "base/result.h"
#include "base/time.h"

namespace tenure::fabric {

// Tells which descriptors are ready.
class Poller {
 public:
  class Watcher {
   public:
    // The call may be spurious. It may watch and forget any descriptor.
    virtual void on_ready(int descriptor) = 0;

   protected:
    ~Watcher() = default;
  };

  enum class Interest {
    kInput,        // For as long as there is any.
    kInputOrRoom,  // Likewise.
    kBell,         // Once for each ring of an eventfd, which therefore need never be read.
  };

  static Result<Poller> open();
  Poller(Poller&&) noexcept;
  ~Poller();

  // Replaces any earlier interest. False if the kernel refuses.
  [[nodiscard]] bool watch(int descriptor, Interest interest, Watcher& watcher);
  // Must come before the descriptor is closed.
  void forget(int descriptor);

  // Waits this long at most, calls the watchers of what is ready, and says if there were any.
  bool poll(Duration longest);

 private:
  struct State;
  explicit Poller(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace tenure::fabric
