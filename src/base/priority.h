#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <utility>

namespace tenure {

// For a thread that nobody waits for. When cores are short, it gets a third of another's share.
inline void make_thread_background() {
  constexpr int kNicer = 5;
  ::setpriority(PRIO_PROCESS, ::gettid(), ::getpriority(PRIO_PROCESS, 0) + kNicer);
}

// For a thread that everyone waits for at times. With precedence it gets nine times another's
// share, if the program has CAP_SYS_NICE or room under RLIMIT_NICE. Otherwise nothing changes.
class Precedence {
 public:
  // Of the calling thread, which must be the one that made this.
  void set(bool wanted) {
    constexpr int kLessNice = 10;
    if (std::exchange(wanted_, wanted) == wanted) return;
    ::setpriority(PRIO_PROCESS, ::gettid(), wanted ? usual_ - kLessNice : usual_);
  }

 private:
  const int usual_ = ::getpriority(PRIO_PROCESS, 0);
  bool wanted_ = false;
};

}  // namespace tenure
