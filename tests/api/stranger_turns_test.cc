#include "server/api/stranger_turns.h"

#include <gtest/gtest.h>

namespace tenure::server {
namespace {

TEST(StrangerTurns, SourcesTakeTurnsAndSoDoTheirNewcomersInTheOrderInWhichTheyCame) {
  std::deque<RpcLoop::Task> deferred;
  StrangerTurns turns([&](RpcLoop::Task task) { deferred.push_back(std::move(task)); });
  std::string order;
  const auto note = [&](char name) { return [&order, name] { order += name; }; };
  for (const char name : {'a', 'b', 'c', 'd'}) turns.add_other(1, note(name));
  turns.add_newcomer(1, Instant(2s), note('Y'));
  turns.add_newcomer(1, Instant(1s), note('X'));
  turns.add_other(2, [&] {
    order += '1';
    turns.add_other(2, note('2'));
  });
  while (!deferred.empty()) {
    ASSERT_EQ(deferred.size(), 1);
    std::exchange(deferred, {}).front()();
  }
  EXPECT_EQ(order, "X1a2Ybcd");
}

}  // namespace
}  // namespace tenure::server
