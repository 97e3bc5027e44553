#include "server/launch/programs.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <algorithm>
#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <climits>
#include <cstring>

#include "base/check.h"
#include "base/clock.h"

namespace tenure::server {
namespace {

constexpr size_t kChildrenInTurn = 32;
constexpr size_t kMostParents = 64;

bool await_readable(const Descriptor& descriptor, Duration patience) {
  const Instant give_up = clock_now() + patience;
  pollfd wanted{descriptor.get(), POLLIN};
  int ready = 0;
  do {
    const Duration left = std::max(give_up - clock_now(), Duration::zero());
    ready = ::poll(&wanted, 1, std::chrono::ceil<std::chrono::milliseconds>(left).count());
  } while (ready < 0 && errno == EINTR);
  return ready > 0;
}

std::vector<char*> to_pointers(std::span<const std::string> words) {
  std::vector<char*> pointers;
  for (const std::string& word : words) pointers.push_back(const_cast<char*>(word.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> environment_for(const ReadySocket* ready) {
  constexpr std::string_view kNotify = "NOTIFY_SOCKET=";
  std::vector<std::string> settings;
  for (char** setting = environ; *setting != nullptr; ++setting) {
    if (!std::string_view(*setting).starts_with(kNotify)) settings.emplace_back(*setting);
  }
  if (ready != nullptr) settings.push_back(std::string(kNotify) + ready->name());
  return settings;
}

}  // namespace

Running::Running(pid_t pid) : pid_(pid), handle_(::syscall(SYS_pidfd_open, pid, 0)) {}

bool Running::signal(int number) const {
  return handle_ && ::syscall(SYS_pidfd_send_signal, handle_.get(), number, nullptr, 0) == 0;
}

bool Running::await_end(Duration patience) {
  if (!handle_) return true;
  if (!await_readable(handle_, patience)) return false;
  siginfo_t ending{};
  ::waitid(P_PIDFD, handle_.get(), &ending, WEXITED | WNOHANG);
  handle_ = {};
  return true;
}

ReadySocket::ReadySocket() : socket_(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)) {
  // Given no name, the kernel picks an abstract one.
  sockaddr_un address{.sun_family = AF_UNIX};
  socklen_t size = sizeof address;
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  TENURE_CHECK(::bind(socket_.get(), generic, sizeof address.sun_family) == 0 &&
               ::getsockname(socket_.get(), generic, &size) == 0);
  name_ = fmt::format("@{}", address.sun_path + 1);
}

std::vector<pid_t> ReadySocket::take(Duration patience) {
  std::vector<pid_t> pids;
  while (await_readable(socket_, pids.empty() ? patience : Duration::zero())) {
    char news[64] = {};
    pid_t pid = 0;
    if (::recv(socket_.get(), news, sizeof news - 1, 0) > 0 &&
        std::sscanf(news, "READY=1 MAINPID=%d", &pid) == 1) {
      pids.push_back(pid);
    }
  }
  return pids;
}

// A thread that starts programs, and stays. As each thread of a program ends, Linux searches the
// other children of its parent thread, and holds up all who start or end anything meanwhile. So
// each has only a few: see journal/mass-restart.md.
class Spawner::Parent {
 public:
  // A child copies its thread's descriptors only to close them, and a large pod makes thousands.
  Parent() {
    run([] { return ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_UNSHARE); });
  }

  template <typename Task>
  std::invoke_result_t<Task> run(Task task) {
    return asio::post(thread_, std::packaged_task(std::move(task))).get();
  }

 private:
  asio::thread_pool thread_{1};
};

Spawner::Spawner(bool tied) {
  // A descriptor is held for each program.
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  if (int ends[2]; tied && ::pipe2(ends, O_CLOEXEC) == 0) {
    ::close(ends[0]);
    lifeline_ = Descriptor(ends[1]);
  }
}

Spawner::~Spawner() = default;

Result<Running> Spawner::spawn(std::span<const std::string> command, const Path& log,
                               const ReadySocket* ready) {
  const std::lock_guard lock(mutex_);
  const size_t turn = spawned_++ / kChildrenInTurn % kMostParents;
  if (turn == parents_.size()) parents_.push_back(std::make_unique<Parent>());
  const Result<pid_t> pid = parents_[turn]->run([&] { return spawn_here(command, log, ready); });
  return pid.map([](pid_t started) { return Running(started); });
}

Result<pid_t> Spawner::spawn_here(std::span<const std::string> command, const Path& log,
                                  const ReadySocket* ready) const {
  // A tied program reads from the lifeline, through an opening of its own.
  const std::string source =
      lifeline_ ? fmt::format("/proc/self/fd/{}", lifeline_.get()) : "/dev/null";
  const Descriptor input(::open(source.c_str(), O_RDONLY | O_CLOEXEC));
  const Descriptor output(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!input || !output) return fail("cannot write {}: {}", log.string(), last_error());

  posix_spawn_file_actions_t files;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&files);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&files);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_adddup2(&files, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&files, "/");
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF |
                               (lifeline_ ? POSIX_SPAWN_SETPGROUP : POSIX_SPAWN_SETSID));

  pid_t pid = 0;
  const std::vector<std::string> environment = environment_for(ready);
  if (const int error = posix_spawn(&pid, command.front().c_str(), &files, &attributes,
                                    to_pointers(command).data(), to_pointers(environment).data())) {
    return fail("cannot start {}: {}", command.front(), std::strerror(error));
  }
  if (lifeline_) {
    // When the pipe loses its writer, its readers are told by this signal. Unlike PR_SET_PDEATHSIG,
    // that does not depend on which thread started the program.
    ::fcntl(input.get(), F_SETOWN, pid);
    ::fcntl(input.get(), F_SETSIG, SIGKILL);
    ::fcntl(input.get(), F_SETFL, O_ASYNC);
  }
  return pid;
}

}  // namespace tenure::server
