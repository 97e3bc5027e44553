#include "fabric/exit_watch.h"

#include <sys/eventfd.h>

#include "base/priority.h"
#include "base/thread.h"
#include "fabric/exit_word.h"

namespace tenure::fabric {
namespace {

// A process may hold no exit word, and each look for one costs a thread.
constexpr Duration kBetweenArmings = 100ms;

}  // namespace

ExitWatch::ExitWatch(Context& context, std::function<void()> exited)
    : file_(context.config.exit_file), watch_(context.loop.poller(), std::move(exited)) {
  shared_->doorbell = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!file_.empty() && shared_->doorbell &&
      watch_.start(shared_->doorbell.get(), Poller::Interest::kDoorbell)) {
    arm_after_ = kLongAgo;
  }
}

void ExitWatch::arm(Instant now) {
  if (now < arm_after_ || shared_->is_waiting.exchange(true)) return;
  arm_after_ = now + kBetweenArmings;
  const Result<> started = start_detached([file = file_, shared = shared_] {
    pthread_setname_np(pthread_self(), "exit-watch");
    make_thread_real_time();
    const bool has_exited = ExitWord::await(file);
    shared->is_waiting = false;
    if (has_exited) eventfd_write(shared->doorbell.get(), 1);
  });
  if (!started) shared_->is_waiting = false;
}

}  // namespace tenure::fabric
