#include "server/api/side_thread.h"

#include <pthread.h>

#include "base/thread.h"

namespace tenure::server {

void SideThread::add(const Peer& peer, Start start) {
  waiting_.add(peer.path_to(reinterpret_cast<uintptr_t>(&peer)), std::move(start));
  if (std::exchange(is_busy_, true)) return;
  loop_.defer([this] { start_next(); }, RpcLoop::Priority::kAtOnce);
}

void SideThread::start_next() {
  Work work;
  while (!work && !waiting_.empty()) work = waiting_.take()();
  is_busy_ = static_cast<bool>(work);
  if (!is_busy_) return;
  if (!has_thread()) return perform(std::move(work));
  const std::lock_guard lock(mutex_);
  next_ = std::move(work);
  handed_over_.notify_one();
}

bool SideThread::has_thread() {
  return has_thread_ = has_thread_ || start_detached([this] { run(); });
}

void SideThread::run() {
  pthread_setname_np(pthread_self(), "grpc-side");
  for (;;) {
    std::unique_lock lock(mutex_);
    handed_over_.wait(lock, [this] { return static_cast<bool>(next_); });
    Work work = std::exchange(next_, nullptr);
    lock.unlock();
    perform(std::move(work));
  }
}

void SideThread::perform(Work work) {
  loop_.post([this, then = work()]() mutable {
    then();
    start_next();
  });
}

}  // namespace tenure::server
