#include "client/crew.h"

#include <algorithm>

#include "base/clock.h"
#include "base/cores.h"
#include "base/thread.h"

namespace tenure::client {
namespace {

constexpr Duration kWorthAHelper = 200us;
constexpr size_t kMostHelpers = 7;

}  // namespace

Crew::~Crew() {
  std::unique_lock lock(mutex_);
  is_dismissed_ = true;
  lock.unlock();
  called_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void Crew::share_out(size_t count, const std::function<void(size_t)>& job) {
  static const size_t most = std::min<size_t>(kMostHelpers, (available_cores() - 1) / 2);
  const Instant began = clock_now();
  std::unique_lock lock(mutex_);
  job_ = &job;
  count_ = count;
  next_ = 0;
  for (size_t called = 0; next_ < count;) {
    run_next(lock);
    const size_t rest = count - next_;
    const size_t worth = (clock_now() - began) / next_ * rest / kWorthAHelper;
    const size_t wanted = std::min({worth, most, std::max<size_t>(rest, 1) - 1});
    if (wanted > called) call_for_help(called = wanted);
  }
  done_.wait(lock, [&] { return running_ == 0; });
}

void Crew::call_for_help(size_t helpers) {
  for (size_t helper = 0; helper < helpers; ++helper) called_.notify_one();
  while (threads_.size() < helpers) {
    Result<std::thread> helper = start_thread([this] { help(); });
    if (!helper) return;  // Fewer will do.
    threads_.push_back(std::move(*helper));
  }
}

void Crew::help() {
  std::unique_lock lock(mutex_);
  while (!is_dismissed_) next_ < count_ ? run_next(lock) : called_.wait(lock);
}

void Crew::run_next(std::unique_lock<std::mutex>& lock) {
  const size_t own = next_++;
  ++running_;
  lock.unlock();
  (*job_)(own);
  lock.lock();
  if (--running_ == 0) done_.notify_one();
}

}  // namespace tenure::client
