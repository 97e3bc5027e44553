#include "client/allowance.h"

#include <gtest/gtest.h>

namespace tenure::client {
namespace {

int take_all(Allowance& allowance, Instant now) {
  int taken = 0;
  while (allowance.take(now)) ++taken;
  return taken;
}

TEST(Allowance, RunsOutAndComesBackWithTimeOrWithSuccess) {
  constexpr Instant kStart{1h};
  Allowance allowance;
  EXPECT_EQ(take_all(allowance, kStart), Allowance::kMost);
  EXPECT_EQ(take_all(allowance, kStart + 1s), 10);
  allowance.reward();
  EXPECT_EQ(take_all(allowance, kStart + 1s), 2);
  EXPECT_EQ(take_all(allowance, kStart + 1h), Allowance::kMost);
}

}  // namespace
}  // namespace tenure::client
