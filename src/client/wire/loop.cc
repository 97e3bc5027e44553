#include "client/wire/loop.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"
#include "base/clock.h"
#include "base/thread.h"

namespace tenure::client {

void Loop::Timer::set(Instant due) {
  if (key_) loop_.timers_.erase(*std::exchange(key_, std::nullopt));
  if (due == kNever) return;
  key_ = Key(due, ++loop_.timers_set_);
  loop_.timers_.emplace(*key_, this);
}

void Loop::Inbox::post(std::function<void()> task) {
  // Once the lock is free, the task may run and lead to the end of the loop.
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) eventfd_write(doorbell_.get(), 1);
}

Result<std::unique_ptr<Loop>> Loop::open() {
  Result<Poller> poller = Poller::open();
  if (!poller) return tl::unexpected(poller.error());
  Descriptor doorbell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  const int number = doorbell.get();
  std::unique_ptr<Loop> loop(new Loop(*std::move(poller), std::move(doorbell)));
  if (number >= 0 && loop->doorbell_.start(number, Poller::Interest::kDoorbell)) return loop;
  return fail("cannot open an eventfd: {}; raise the limit on open files", last_error());
}

Loop::Loop(Poller poller, Descriptor doorbell)
    : poller_(std::move(poller)), inbox_(std::make_shared<Inbox>(std::move(doorbell))) {}

Result<> Loop::start(std::function<Instant()> poll) {
  const std::lock_guard lock(inbox_->mutex_);
  const auto run = [this, poll = std::move(poll)] {
    run_posted();  // Its lock keeps the thread waiting until thread_id_ names it.
    while (!is_stopped_) take_turn(poll());
    while (run_posted()) continue;
  };
  return start_thread(run).map([&](std::thread thread) {
    thread_ = std::move(thread);
    thread_id_ = thread_.get_id();
  });
}

void Loop::stop(const std::function<void()>& last) {
  if (!thread_.joinable()) return;
  TENURE_CHECK(!is_current());
  post([this, &last] {
    is_stopped_ = true;
    last();
  });
  thread_.join();
}

void Loop::run_until(const std::function<bool()>& condition) {
  while (!condition()) take_turn(kNever);
}

// What is to be sent leaves first, since the callbacks of what has arrived may take long.
void Loop::take_turn(Instant due) {
  if (run_timers(kLongAgo)) due = kLongAgo;
  if (!timers_.empty()) due = std::min(due, timers_.begin()->first.first);
  const Instant now = clock_now();
  has_had_handshake_ = false;
  poller_.poll(std::clamp<Instant>(due, now, now + 1h) - now);
  // A deadline that has passed during the callbacks waits for another look at the sockets.
  run_timers(now);
}

bool Loop::run_posted() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(inbox_->mutex_);
    tasks.swap(inbox_->tasks_);
  }
  for (const auto& task : tasks) task();
  return !tasks.empty();
}

bool Loop::run_timers(Instant now) {
  std::vector<Timer::Key> due;
  for (auto next = timers_.begin(); next != timers_.end() && next->first.first <= now; ++next)
    due.push_back(next->first);
  for (const Timer::Key& key : due) {
    const auto entry = timers_.extract(key);
    if (!entry) continue;
    entry.mapped()->key_.reset();
    const std::function<void()> action = entry.mapped()->action_;
    action();
  }
  return !due.empty();
}

}  // namespace tenure::client
