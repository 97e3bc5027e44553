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

TEST(AnnouncedRestart, UndoesNoMoveAndBringsNoTagBackAfterAnotherValue) {
  View view{.furthest = Epoch(64), .fills_vacancies = true, .keeps_primaries = true};
  view.servers = {{.life = Life::kAlive, .is_gone = false},
                  {.life = Life::kDoubtful, .is_gone = false}};
  const Row ended{.epoch = Epoch(1), .value = {0, 33}, .is_ended = true};
  const Shard moved{.at_once = {{Epoch(2), {1, 44}}}};
  const Shard moved_to_the_dead{.at_once = {{Epoch(2), {2, 44}}}};
  EXPECT_EQ(Rule(view).next_row(ended, {}), (Row{Epoch(2), {0, 33}, 1}));
  EXPECT_EQ(Rule(view).next_row(ended, moved), ended);
  EXPECT_EQ(Rule(view).next_row(ended, moved_to_the_dead), (Row{Epoch(3), {0, 0}, 1}));

  view.rule = 3;
  EXPECT_EQ(Rule(view).next_row(ended, moved), (Row{Epoch(3), {0, 0}, 1}));

  view.rule = 2;
  EXPECT_EQ(Rule(view).next_row(ended, moved), (Row{Epoch(3), {0, 33}, 1}));
}

}  // namespace
}  // namespace tenure::ownership
