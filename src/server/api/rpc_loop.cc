#include "server/api/rpc_loop.h"

#include "base/clock.h"

namespace tenure::server {

void RpcLoop::run() {
  for (;;) {
    void* tag = nullptr;
    bool ok = false;
    if (queue_->AsyncNext(&tag, &ok, run_timers()) != grpc::CompletionQueue::GOT_EVENT) continue;
    if (tag == &bell_) {
      run_posted();
    } else {
      std::exchange(*static_cast<Completion*>(tag), nullptr)(ok);
    }
  }
}

void RpcLoop::post(Task task) {
  {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(task));
    if (posted_.size() > 1) return;
  }
  bell_.Set(queue_.get(), gpr_inf_past(GPR_CLOCK_MONOTONIC), &bell_);
}

void RpcLoop::run_posted() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_);
  }
  for (Task& task : tasks) task();
}

gpr_timespec RpcLoop::run_timers() {
  while (!timers_.empty()) {
    const Duration left = timers_.begin()->first - clock_now();
    if (left > Duration::zero()) {
      return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                          gpr_time_from_nanos(left.count(), GPR_TIMESPAN));
    }
    timers_.extract(timers_.begin()).mapped()();
  }
  return gpr_inf_future(GPR_CLOCK_MONOTONIC);
}

}  // namespace tenure::server
