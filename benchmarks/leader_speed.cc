// Times what the leader of a cell computes for its eight groups in a fault, and in the return.
//
//   leader_speed SHARDS DEAD
//
// The pod has 48 servers in 6 racks, and three homes for each shard. DEAD is 1, or 8 for a rack.

#include <fmt/format.h>

#include <ctime>
#include <map>

#include "ownership/seal.h"
#include "pod/deciding/listings.h"

namespace tenure::pod {
namespace {

using ownership::Change;
using ownership::Life;
using ownership::Table;

constexpr uint32_t kServers = 48;
constexpr uint32_t kRacks = 6;
constexpr uint32_t kGroupsOfLeader = 8;
constexpr size_t kGrowthsInRecord = 1024;

class Leader {
 public:
  explicit Leader(const Layout& layout) : layout_(layout) {
    for (GroupId group; group.value < kGroupsOfLeader; ++group) {
      Table& table = tables_.emplace_back(layout.shards_in(group), layout.draw_of(group));
      while (table.draw().draw_ahead(table.size())) continue;
      table.apply(Change(make_seal(table, {Epoch(1), {}, all_alive()})));
      table.stay_ready_for_views();
      table.stay_ready_for_excusals();
    }
  }

  void lose_and_regain(uint32_t rack, uint32_t dead) {
    ownership::Servers servers = all_alive();
    servers.excusal.emplace();
    for (uint32_t server = rack; servers.excusal->dead.size() < dead; server += kRacks) {
      servers.lives[server] = Life::kDead;
      servers.excusal->dead.emplace_back(server);
    }
    for (Table& table : tables_) {
      const Epoch next = table.settled() + 1;
      const auto none = [](Epoch) { return ownership::Proposals(); };
      time("view", [&] { table.apply(Change(make_failover(table, servers, none, next).value())); });
      time("listing", [&] { list(table); });
    }
    for (Table& table : tables_)
      time("seal", [&] {
        table.apply(Change(make_seal(table, {table.settled() + 1, {}, servers})));
      });
    for (Table& table : tables_) grow_sets(table);
    for (Table& table : tables_) {
      table.apply(Change(make_seal(table, {table.settled() + 1, {}, all_alive()})));
      Bytes state;
      time("checkpoint", [&] { state = table.snapshot(); });
      Table heirs = Table::unrestored(table.first_shards(), table.draw());
      time("restore", [&] { heirs.restore(state); });
    }
    for (const auto& [phase, ms] : std::exchange(ms_, {})) fmt::print("{} {:.1f} ms  ", phase, ms);
    fmt::print("\n");
  }

 private:
  static ownership::Servers all_alive() { return {.lives = std::vector(kServers, Life::kAlive)}; }

  void time(std::string_view phase, auto work) {
    const std::clock_t start = std::clock();
    work();
    ms_[phase] += 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  }

  void list(const Table& table) const {
    TenurePageWriter writer(layout_, table, {}, Epoch());
    uint64_t effort = 0;
    list_tenures(table, Topic::changes(table.settled() + 1), writer, effort);
    writer.finish();
  }

  // A record has the sets of one primary.
  void grow_sets(Table& table) {
    std::vector<std::vector<ownership::NewSet>> sets(kServers);
    for (uint32_t index = 0; index < table.size(); ++index) {
      const ownership::ServerList homes = table.homes_of(index);
      if (table.candidates_of(index).size() == homes.size()) continue;
      auto& own = sets[table.primary_in_force(index)];
      if (own.size() < kGrowthsInRecord) own.push_back({index, homes});
    }
    bool has_grown = false;
    for (const auto& own : sets) {
      const Bytes record = encode(Change(own));
      time("growths", [&] { table.apply(record); });
      has_grown |= !own.empty();
    }
    if (has_grown) grow_sets(table);
  }

  const Layout& layout_;
  std::vector<Table> tables_;
  std::map<std::string_view, double> ms_;  // Of CPU, by phase.
};

}  // namespace
}  // namespace tenure::pod

int main(int argc, char** argv) {
  using namespace tenure::pod;
  if (argc != 3 || std::stoul(argv[2]) - 1 >= kServers / kRacks) {
    fmt::print(stderr, "usage: leader_speed SHARDS DEAD, with 1 to 8 dead\n");
    return 2;
  }
  Shape shape;
  for (uint32_t server = 0; server < kServers; ++server) shape.racks.emplace_back(server % kRacks);
  shape.shards = std::stoul(argv[1]);
  shape.candidates = 3;
  const Layout layout = Layout::make(shape).value();
  Leader leader(layout);
  for (uint32_t rack = 0; rack < kRacks; ++rack) leader.lose_and_regain(rack, std::stoul(argv[2]));
}
