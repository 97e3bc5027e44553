#include "client/loop.h"

#include <algorithm>

#include "base/check.h"
#include "base/clock.h"

namespace tenure::client {
namespace {

using Completion = std::function<void(bool)>;

gpr_timespec to_timespec(Instant due) {
  const Duration wait = std::clamp<Instant>(due, clock_now(), clock_now() + 1h) - clock_now();
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(wait.count(), GPR_TIMESPAN));
}

}  // namespace

void Loop::start(std::function<Instant()> poll) {
  poll_ = std::move(poll);
  // The lock keeps the thread from running a task before thread_ names it.
  const std::lock_guard lock(mutex_);
  thread_ = std::thread([this] { run(); });
}

void Loop::stop(std::function<void()> last) {
  TENURE_CHECK(!is_current());
  post([this, &last] {
    poll_ = nullptr;
    last();
  });
  thread_.join();
  queue_.Shutdown();
  void* tag = nullptr;
  bool ok = false;
  TENURE_CHECK(!queue_.Next(&tag, &ok));
}

void Loop::post(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  posted_.push_back(std::move(task));
  if (wake_up_) return;
  wake_up_ = std::make_unique<grpc::Alarm>();
  wake_up_->Set(&queue_, gpr_time_0(GPR_CLOCK_MONOTONIC), this);
}

void* Loop::on_completion(Completion completion) {
  ++operations_;
  return new Completion(std::move(completion));
}

void Loop::run() {
  while (!finished()) {
    void* tag = nullptr;
    bool ok = false;
    const Instant due = poll_ ? poll_() : kNever;
    if (queue_.AsyncNext(&tag, &ok, to_timespec(due)) != grpc::CompletionQueue::GOT_EVENT) continue;
    if (tag == this) {
      run_posted();
    } else {
      const std::unique_ptr<Completion> completion(static_cast<Completion*>(tag));
      --operations_;
      (*completion)(ok);
    }
  }
}

void Loop::run_posted() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_);
    wake_up_.reset();
  }
  for (const auto& task : tasks) task();
}

bool Loop::finished() {
  const std::lock_guard lock(mutex_);
  return !poll_ && operations_ == 0 && posted_.empty();
}

}  // namespace tenure::client
