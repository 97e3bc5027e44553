#include "fabric/exit_word.h"

#include <gtest/gtest.h>
#include <linux/futex.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

#include "fabric/shared_file.h"

namespace tenure::fabric {
namespace {

class ExitWordTest : public testing::Test {
 protected:
  ~ExitWordTest() override { std::filesystem::remove(file); }

  pid_t start_stopped_holder() const {
    const pid_t child = ::fork();
    if (child == 0) {
      const auto held = ExitWord::hold(file, 7);
      if (held) ::raise(SIGSTOP);
      ::_exit(1);
    }
    ::waitpid(child, nullptr, WUNTRACED);
    return child;
  }
  static void end(pid_t child) {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  }

  const std::filesystem::path file = testing::TempDir() + "exit-word-" + std::to_string(::getpid());
};

TEST_F(ExitWordTest, NamesAProcessThatIsKilledButNotOneThatIsStopped) {
  EXPECT_EQ(ExitWord::read(file), 0);
  const pid_t child = ::fork();
  if (child == 0) {
    const auto held = ExitWord::hold(file, 7);
    if (held) ::raise(SIGSTOP);
    ::_exit(1);
  }
  int status = 0;
  ::waitpid(child, &status, WUNTRACED);
  ASSERT_TRUE(WIFSTOPPED(status));
  EXPECT_EQ(ExitWord::read(file), 0);

  ::kill(child, SIGKILL);
  ::waitpid(child, &status, 0);
  EXPECT_EQ(ExitWord::read(file), 7);

  const auto next_run = ExitWord::hold(file, 8);
  ASSERT_TRUE(next_run);
  EXPECT_EQ(ExitWord::read(file), 0);
}

TEST_F(ExitWordTest, StillNamesAProcessWhoseExitHasBeenAwaited) {
  EXPECT_FALSE(ExitWord::await(file));
  const pid_t child = start_stopped_holder();
  ::kill(child, SIGKILL);
  EXPECT_TRUE(ExitWord::await(file));
  EXPECT_EQ(ExitWord::read(file), 7);
  EXPECT_FALSE(ExitWord::await(file));
  ::waitpid(child, nullptr, 0);
}

// In two PID namespaces, the waiter and the holder may have one id. The file begins with the
// holder's.
TEST_F(ExitWordTest, IsNotMarkedByTheDeathOfAWaiterWithTheHoldersId) {
  const pid_t holder = start_stopped_holder();
  const pid_t waiter = ::fork();
  if (waiter == 0) ::_exit(ExitWord::await(file));
  const Result<Mapping> mapping =
      map_whole(file, std::filesystem::file_size(file), IfMissing::kFail);
  const std::atomic_ref word(mapping.value().as<uint32_t>());
  while ((word & FUTEX_WAITERS) == 0 && ::waitpid(waiter, nullptr, WNOHANG) == 0) ::usleep(1000);
  const uint32_t held = word.exchange(waiter | FUTEX_WAITERS);
  EXPECT_EQ(held, holder | FUTEX_WAITERS);
  end(waiter);
  EXPECT_EQ(ExitWord::read(file), 0);

  word = held;
  end(holder);
  EXPECT_EQ(ExitWord::read(file), 7);
}

TEST_F(ExitWordTest, NamesAProcessThatStopsCleanly) {
  ASSERT_TRUE(ExitWord::hold(file, 7));
  EXPECT_EQ(ExitWord::read(file), 7);
}

}  // namespace
}  // namespace tenure::fabric
