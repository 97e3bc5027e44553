#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

namespace tenure {

// For a thread that nobody waits for. When cores are short, it gets a third of another's share.
inline void make_thread_background() {
  constexpr int kNicer = 5;
  ::setpriority(PRIO_PROCESS, ::gettid(), ::getpriority(PRIO_PROCESS, 0) + kNicer);
}

// For a thread that works for a moment and must never wait for a core. It runs before every
// ordinary thread, and after every other real-time one. Threads that it starts are ordinary.
// Returns whether the kernel allowed that, which takes CAP_SYS_NICE or an RLIMIT_RTPRIO of 1.
inline bool make_thread_real_time() {
  const sched_param lowest{.sched_priority = 1};
  return ::sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &lowest) == 0;
}

// For a thread that many others wait for at times. When cores are short, it then gets nine times
// another's share. That takes CAP_SYS_NICE or an RLIMIT_NICE of 30, and is otherwise not done.
class Precedence {
 public:
  // On the thread that made it.
  void set(bool has_it) {
    constexpr int kLessNice = 10;
    if (std::exchange(has_it_, has_it) == has_it) return;
    ::setpriority(PRIO_PROCESS, ::gettid(), usual_ - (has_it ? kLessNice : 0));
  }

 private:
  const int usual_ = ::getpriority(PRIO_PROCESS, 0);
  bool has_it_ = false;
};

}  // namespace tenure
