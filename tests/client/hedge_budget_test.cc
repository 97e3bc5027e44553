#include "client/hedge_budget.h"

#include <gtest/gtest.h>

namespace tenure::client {
namespace {

int take_all(HedgeBudget& hedge_budget, Instant now) {
  int taken = 0;
  while (hedge_budget.take(now)) ++taken;
  return taken;
}

TEST(HedgeBudget, RunsOutAndComesBackWithTimeOrWithSuccess) {
  constexpr Instant kStart{1h};
  HedgeBudget hedge_budget;
  EXPECT_EQ(take_all(hedge_budget, kStart), HedgeBudget::kMost);
  EXPECT_EQ(take_all(hedge_budget, kStart + 1s), 10);
  hedge_budget.reward();
  EXPECT_EQ(take_all(hedge_budget, kStart + 1s), 2);
  EXPECT_EQ(take_all(hedge_budget, kStart + 1h), HedgeBudget::kMost);
}

}  // namespace
}  // namespace tenure::client
