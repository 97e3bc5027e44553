// What one thread spends on the shards of 48 groups when most of 48 servers die.
//
//     view_speed SHARDS CANDIDATES DEAD

#include <fmt/format.h>

#include <ctime>

#include "base/random.h"
#include "ownership/seal.h"

namespace tenure::ownership {
namespace {

constexpr uint32_t kServers = 48;
constexpr uint32_t kRacks = 6;
constexpr uint32_t kGroups = 48;

void seal(Table& table, const Servers& servers) {
  table.apply(encode(Change(make_seal(table, {table.settled() + 1, {}, servers}))));
}

void fail_over(Table& table, const Servers& servers) {
  const auto none = [](Epoch) { return Proposals(); };
  table.apply(encode(Change(make_failover(table, servers, none, table.settled() + 1).value())));
}

std::vector<Table> placed_tables(uint32_t shards, uint32_t count, bool draws_ahead) {
  std::vector<RackId> racks;
  for (uint32_t server = 0; server < kServers; ++server) racks.emplace_back(server % kRacks);
  std::vector<Table> tables;
  tables.reserve(kGroups);
  for (GroupId group; group.value < kGroups; ++group) {
    Table& table =
        tables.emplace_back(shards / kGroups, GroupDraw{{racks, count, 1}, group, kGroups});
    while (draws_ahead && table.draw().draw_ahead(table.size())) continue;
    seal(table, {.lives = std::vector(kServers, Life::kAlive)});
  }
  return tables;
}

void run(uint32_t shards, uint32_t count, uint32_t dead) {
  Servers servers{.lives = std::vector(kServers, Life::kAlive)};
  for (Random random(1); std::ranges::count(servers.lives, Life::kDead) < dead;) {
    servers.lives[random.below(kServers)] = Life::kDead;
  }
  const auto cpu_ms = [&](std::vector<Table>& tables, auto work) {
    const std::clock_t began = std::clock();
    for (Table& table : tables) work(table, servers);
    return static_cast<double>(std::clock() - began) * 1e3 / CLOCKS_PER_SEC;
  };
  std::vector<Table> early = placed_tables(shards, count, true);
  std::vector<Table> undrawn = placed_tables(shards, count, false);
  std::vector<Table> at_tick = placed_tables(shards, count, true);
  fmt::print("a view {:.2f} ms", cpu_ms(early, fail_over));
  fmt::print("; the seal after it {:.2f}", cpu_ms(early, seal));
  fmt::print("; the next {:.2f}", cpu_ms(early, seal));
  fmt::print("; a view with no draw ahead {:.2f}", cpu_ms(undrawn, fail_over));
  fmt::print("; a view in a seal {:.2f}\n", cpu_ms(at_tick, seal));
}

}  // namespace
}  // namespace tenure::ownership

int main(int argc, char** argv) {
  if (argc != 4 || std::stoul(argv[3]) - 1 >= tenure::ownership::kServers - 1) {
    fmt::print(stderr, "usage: view_speed SHARDS CANDIDATES DEAD, with 1 to 47 dead\n");
    return 2;
  }
  tenure::ownership::run(std::stoul(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]));
}
