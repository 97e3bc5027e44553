#include "fabric/disk/apart.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace tenure::disk {
namespace {

// Sanitizers cannot follow such a child.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kIsSanitized = true;
#elif defined(__has_feature)
constexpr bool kIsSanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
#else
constexpr bool kIsSanitized = false;
#endif

constexpr size_t kChildStackBytes = 512 << 10;

struct Child {
  const std::function<void()>& work;
  pid_t parent = ::getpid();
  bool has_finished = false;

  static int run(void* self) {
    Child& child = *static_cast<Child*>(self);
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != child.parent) return 1;
    ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
    child.work();
    child.has_finished = true;
    return 0;
  }
};

}  // namespace

void run_apart(const std::function<void()>& work) {
  if (kIsSanitized) return work();
  Child child{work};
  alignas(16) std::array<char, kChildStackBytes> stack;
  const pid_t pid = ::clone(&Child::run, stack.data() + stack.size(),
                            CLONE_VM | CLONE_VFORK | CLONE_FILES, &child);
  if (pid < 0) return work();
  ::waitpid(pid, nullptr, __WALL);
  if (child.has_finished) return;
  // It was killed, and may have held any of this program's mutexes.
  ::kill(child.parent, SIGKILL);
  // The kernel ignores that signal for process 1 of a container.
  ::_exit(128 + SIGKILL);
}

}  // namespace tenure::disk
