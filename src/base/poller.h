#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/result.h"
#include "base/time.h"

namespace tenure {

// Tells which descriptors are ready.
class Poller {
 public:
  enum class Interest {
    kInput,        // For as long as there is any.
    kInputOrRoom,  // Likewise.
    kDoorbell,     // Once for each ring of an eventfd, which therefore need never be read.
  };

  // The only way to be called about a descriptor. It is a member of whatever its action refers to,
  // declared after the descriptor, and so cannot outlive either.
  class Watch {
   public:
    // The action may be called spuriously. It may start and stop any watch.
    Watch(Poller& poller, std::function<void()> ready)
        : poller_(poller), ready_(std::move(ready)) {}
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { stop(); }

    // Replaces any earlier interest. False if the kernel refuses.
    [[nodiscard]] bool start(int descriptor, Interest interest);
    // Must come before the descriptor is closed.
    void stop();

   private:
    friend Poller;

    Poller& poller_;
    const std::function<void()> ready_;
    std::optional<int> descriptor_;
  };

  static Result<Poller> open();
  Poller(Poller&&) noexcept;
  ~Poller();

  // Waits this long at most, calls the watches of what is ready, and says if there were any.
  bool poll(Duration longest);
  // Whether the last poll may have left some that were ready for the next.
  bool is_behind() const { return is_behind_; }

 private:
  struct State;
  explicit Poller(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
  bool is_behind_ = false;
};

}  // namespace tenure
