#include "fabric/exit_word.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

namespace tenure::fabric {
namespace {

class ExitWordTest : public testing::Test {
 protected:
  ~ExitWordTest() override { std::filesystem::remove(file); }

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
  const pid_t child = ::fork();
  if (child == 0) {
    const auto held = ExitWord::hold(file, 7);
    if (held) ::raise(SIGSTOP);
    ::_exit(1);
  }
  ::waitpid(child, nullptr, WUNTRACED);
  ::kill(child, SIGKILL);
  EXPECT_TRUE(ExitWord::await(file));
  EXPECT_EQ(ExitWord::read(file), 7);
  EXPECT_FALSE(ExitWord::await(file));
  ::waitpid(child, nullptr, 0);
}

TEST_F(ExitWordTest, NamesAProcessThatStopsCleanly) {
  ASSERT_TRUE(ExitWord::hold(file, 7));
  EXPECT_EQ(ExitWord::read(file), 7);
}

}  // namespace
}  // namespace tenure::fabric
