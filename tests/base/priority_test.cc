#include "base/priority.h"

#include <gtest/gtest.h>

#include <thread>

namespace tenure {
namespace {

int niceness() { return ::getpriority(PRIO_PROCESS, 0); }

bool may_be_less_nice_by(int steps) {
  bool allowed = false;
  std::thread([&] { allowed = ::setpriority(PRIO_PROCESS, 0, niceness() - steps) == 0; }).join();
  return allowed;
}

TEST(Precedence, IsOfOneThreadAndIsGivenBack) {
  const int usual = niceness();
  const int raised = may_be_less_nice_by(10) ? std::max(usual - 10, -20) : usual;
  std::thread([&] {
    Precedence precedence;
    precedence.set(true);
    EXPECT_EQ(niceness(), raised);
    EXPECT_EQ(::getpriority(PRIO_PROCESS, ::getpid()), usual);
    precedence.set(false);
    EXPECT_EQ(niceness(), usual);
  }).join();
}

}  // namespace
}  // namespace tenure
