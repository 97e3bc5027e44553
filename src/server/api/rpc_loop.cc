#include "server/api/rpc_loop.h"

#include <sys/eventfd.h>

#include "base/check.h"
#include "base/clock.h"

namespace tenure::server {
namespace {

constexpr Duration kSlice = 500us;
// An answer costs about what its request did, and answers must not fall behind requests.
constexpr int kAnswersShare = 2;
constexpr Duration kLongestSleep = 1h;

}  // namespace

RpcLoop::RpcLoop(Poller poller, Descriptor doorbell, std::function<Duration()> lateness)
    : poller_(std::move(poller)), doorbell_(std::move(doorbell)), lateness_(std::move(lateness)) {
  TENURE_CHECK(doorbell_watch_.start(doorbell_.get(), Poller::Interest::kDoorbell));
}

void RpcLoop::run() {
  for (;;) {
    poller_.poll(longest_wait());
    if (!poller_.is_behind()) start_after_input();
    run_for(Priority::kBacklog, std::max(kSlice, worked_));
    const Duration worked = std::exchange(worked_, {});
    while (!timers_.empty() && timers_.begin()->first.first <= clock_now()) {
      timers_.extract(timers_.begin()).mapped()();
    }
    const Instant began = clock_now();
    run_for(Priority::kAtOnce, kLongestSleep);
    const Duration urgent = clock_now() - began;
    run_for(Priority::kInTurn, std::max(kSlice, worked * kAnswersShare));
    run_for(Priority::kAtOnce, kLongestSleep);
    const bool caught_up =
        !std::exchange(input_left_, false) && worked < QueueDelay::kLongestTurn &&
        queue_of(Priority::kInTurn).empty() && queue_of(Priority::kBacklog).empty();
    queue_delay_.note(clock_now(), caught_up);
    // Thousands of watches make a turn long, and those who are still arriving must not starve.
    run_for(Priority::kBulk, std::max(kSlice, worked + urgent));
    run_for(Priority::kStranger, std::max(kSlice, worked + urgent));
    if (urgent > kSlice) catch_up_with_sockets(urgent);
  }
}

// A poll reports a few hundred sockets, and a newcomer needs several polls to make its first call.
// With one poll in each long turn, a crowd would wait for seconds behind those who came first.
void RpcLoop::catch_up_with_sockets(Duration slice) {
  const Instant until = clock_now() + slice;
  do {
    poller_.poll(Duration::zero());
    if (!poller_.is_behind() && queue_of(Priority::kStranger).empty() && backlog_.empty()) return;
    run_for(Priority::kBacklog, kSlice);
    run_for(Priority::kStranger, until - clock_now());
  } while (clock_now() < until);
}

// Behind the sockets that wait for a turn, and then behind what they have stirred.
void RpcLoop::start_after_input() {
  for (Task& task : std::exchange(after_input_, {})) {
    start_after_backlog(backlog_.last_ticket(), std::move(task));
  }
}

// Those who came later may have taken the turns that were ahead of it.
void RpcLoop::start_after_backlog(Turns<Task>::Ticket ticket, Task task) {
  Task check = [this, ticket, task = std::move(task)]() mutable {
    backlog_.has_served_through(ticket) ? defer(std::move(task), Priority::kAtOnce)
                                        : start_after_backlog(ticket, std::move(task));
  };
  defer(std::move(check), Priority::kBacklog);
}

void RpcLoop::put_in_backlog(const Turns<Task>::Path& path, Task task) {
  backlog_.add(path, std::move(task));
  defer([this] { backlog_.take()(); }, Priority::kBacklog);
}

void RpcLoop::run_for(Priority priority, Duration slice) {
  std::deque<Task>& queue = queue_of(priority);
  if (queue.empty()) return;
  const Instant until = clock_now() + slice;
  do {
    Task task = std::move(queue.front());
    queue.pop_front();
    task();
  } while (!queue.empty() && (priority == Priority::kAtOnce || clock_now() < until));
}

Duration RpcLoop::longest_wait() const {
  if (!after_input_.empty() || !std::ranges::all_of(queues_, &std::deque<Task>::empty))
    return Duration::zero();
  if (timers_.empty()) return kLongestSleep;
  return std::clamp(timers_.begin()->first.first - clock_now(), Duration::zero(), kLongestSleep);
}

void RpcLoop::post(Task task, Priority priority) {
  {
    const std::lock_guard lock(mutex_);
    posted_.emplace_back(std::move(task), priority);
    if (posted_.size() > 1) return;
  }
  eventfd_write(doorbell_.get(), 1);
}

void RpcLoop::take_posted() {
  Posted tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_);
  }
  const Duration lateness = lateness_();
  if (lateness <= Duration::zero() && !held_until_) return start(std::move(tasks));
  // When the fault ends, nothing may overtake what is still held.
  held_until_ = std::max(clock_now() + lateness, held_until_.value_or(kLongAgo) + 1ns);
  at(*held_until_, [this, due = *held_until_, tasks = std::move(tasks)]() mutable {
    if (held_until_ == due) held_until_.reset();
    start(std::move(tasks));
  });
}

void RpcLoop::start(Posted tasks) {
  for (auto& [task, priority] : tasks) defer(std::move(task), priority);
}

}  // namespace tenure::server
