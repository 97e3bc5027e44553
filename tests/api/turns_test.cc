#include "server/api/turns.h"

#include <gtest/gtest.h>

namespace tenure::server {
namespace {

TEST(Turns, GoByRoleAndThenByAddressAndThenByLine) {
  Turns<char> turns;
  for (const char name : {'a', 'b', 'c'}) turns.add({0, 1, 1}, name);
  turns.add({0, 1, 2}, 'L');
  turns.add({0, 2, 1}, 'A');
  turns.add({1, 1, 1}, 'R');
  std::string order;
  while (!turns.empty()) order += turns.take();
  EXPECT_EQ(order, "aRALbc");
}

TEST(Turns, KnowWhenAllWhoWaitedAtSomeMomentHaveBeenServed) {
  Turns<char> turns;
  for (const char name : {'a', 'b'}) turns.add({0, 1, 1}, name);
  const auto ticket = turns.last_ticket();
  for (const char name : {'x', 'y'}) turns.add({1, 1, 1}, name);
  std::string order;
  while (!turns.has_served_through(ticket)) order += turns.take();
  EXPECT_EQ(order, "axb");
}

}  // namespace
}  // namespace tenure::server
