#include "fabric/disk/apart.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace tenure::disk {
namespace {

int exit_code_of(const std::function<int()>& program) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(program());
  int status = 0;
  ::waitpid(child, &status, 0);
  return WEXITSTATUS(status);
}

TEST(WorkApart, EndsEvenProcess1IfItIsKilled) {
  constexpr int kNoNamespace = 77;
  pid_t worker = 0;
  run_apart([&] { worker = ::getpid(); });
  if (worker == ::getpid()) GTEST_SKIP() << "this build runs no work apart";
  const int code = exit_code_of([] {
    if (::unshare(CLONE_NEWUSER | CLONE_NEWPID) != 0) return kNoNamespace;
    return exit_code_of([] {
      run_apart([] { ::kill(::getpid(), SIGKILL); });
      return 0;
    });
  });
  if (code == kNoNamespace) GTEST_SKIP() << "no namespace can be made here";
  EXPECT_EQ(code, 128 + SIGKILL);
}

}  // namespace
}  // namespace tenure::disk
