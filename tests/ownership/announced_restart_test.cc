#include <gtest/gtest.h>

#include "ownership/seal.h"

namespace tenure::ownership {
namespace {

TEST(AnnouncedRestart, RenewsATenureThoughTheDaemonsRunBeginsWhileItsServerIsDoubtful) {
  Table table(2);
  std::vector<uint32_t> runs = {1, 1};
  Servers servers{
      .lives = {Life::kAlive, Life::kAlive}, .incarnations = runs, .keeps_primaries = true};
  const std::vector<Assignment> chosen = {{0, {0, 7}}, {1, {1, 7}}};
  table.apply(make_seal(table, {Epoch(1), {chosen}, servers}));
  const auto fail_over = [&] {
    table.apply(make_failover(
                    table, servers, [](Epoch) { return Proposals(); }, Epoch(64))
                    .value());
  };

  runs[0] = runs[1] = 2;
  servers.lives[1] = Life::kDoubtful;
  fail_over();
  Seal seal = make_seal(table, {Epoch(2), {}, servers});
  seal.new_runs = {ServerId(1)};
  table.apply(seal);
  servers.lives[1] = Life::kAlive;
  fail_over();
  EXPECT_EQ(table.values_in_force(), (std::vector<Value>{{0, 7}, {1, 7}}));
  EXPECT_EQ(table.tenure_began(0), Epoch(2));
  EXPECT_EQ(table.tenure_began(1), Epoch(3));
}

}  // namespace
}  // namespace tenure::ownership
