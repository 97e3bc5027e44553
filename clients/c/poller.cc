#include "poller.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>

namespace tenure::serve {

Tried<> Poller::open() {
  set_ = Descriptor(::epoll_create1(EPOLL_CLOEXEC));
  if (set_) timer_ = Descriptor(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  epoll_event interest{.events = EPOLLIN};
  if (timer_ && ::epoll_ctl(set_.get(), EPOLL_CTL_ADD, timer_.get(), &interest) == 0) return {};
  return trouble(last_error());
}

// Setting it also takes back an expiry, so it is never read.
void Poller::set_timer(Clock::time_point due) {
  using namespace std::chrono_literals;
  if (std::exchange(due_, due) == due) return;
  const std::chrono::nanoseconds time = std::max<Clock::duration>(due.time_since_epoch(), 1ns);
  const itimerspec setting{.it_value = {time / 1s, (time % 1s).count()}};
  ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace tenure::serve
