#include "server/api/stranger_turns.h"

#include <gtest/gtest.h>

#include "base/clock.h"

namespace tenure::server {
namespace {

class StrangerTurnsTest : public testing::Test {
 protected:
  RpcLoop::Task note(char name) {
    return [this, name] { order += name; };
  }
  void run_all() {
    while (deferred) std::exchange(deferred, nullptr)();
  }

  RpcLoop::Task deferred;
  bool was_late = false;
  StrangerTurns turns{
      [this](RpcLoop::Task task) { EXPECT_FALSE(std::exchange(deferred, std::move(task))); },
      [this] { was_late = true; }};
  std::string order;
};

TEST_F(StrangerTurnsTest, SourcesTakeTurnsAndSoDoTheirNewcomers) {
  for (const char name : {'a', 'b', 'c', 'd'}) turns.add_other(1, note(name));
  const Instant just_now = clock_now() + 24h;
  turns.add_first(1, 8, just_now, note('Z'));
  turns.add_first(1, 7, just_now, note('Y'));
  turns.add_newcomers(1, note('X'));
  turns.add_other(2, [&] {
    order += '1';
    turns.add_other(2, note('2'));
  });
  run_all();
  EXPECT_EQ(order, "X1a2YbZcd");
  EXPECT_FALSE(was_late);
}

TEST_F(StrangerTurnsTest, TheLastToComeGoesFirstOnceTheFirstHasWaitedTooLong) {
  const Instant long_ago = clock_now() - 2 * StrangerTurns::kLongestWait;
  for (const char name : {'a', 'b', 'c', 'd'}) turns.add_first(1, name, long_ago, note(name));
  turns.add_first(2, 'e', long_ago, note('e'));
  turns.forget(1, 'b');
  turns.forget(2, 'e');
  run_all();
  EXPECT_EQ(order, "dca");
  EXPECT_TRUE(was_late);
}

}  // namespace
}  // namespace tenure::server
