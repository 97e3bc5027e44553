// What a pod's tables cost in history, and in a takeover, once every shard has been moved.
// Primaries and tags are random, so no coding can gain from their order.
//
//     table_speed SHARDS MOVES_PER_EPOCH

#include <fmt/format.h>

#include <ctime>

#include "base/check.h"
#include "base/random.h"
#include "ownership/ledger.h"

namespace tenure::ownership {
namespace {

constexpr uint32_t kServers = 48;
constexpr uint32_t kGroups = 48;

Bytes random_seal(Random& random, const Table& table, double share, bool has_tags) {
  Seal seal{table.settled() + 1};
  for (uint32_t index = 0; index < table.size(); ++index) {
    if (random.fraction() >= share) continue;
    const auto tag = static_cast<uint32_t>(has_tags ? random.next() : 0);
    seal.changes.push_back({index, {static_cast<int32_t>(random.below(kServers)), tag}});
  }
  return encode(Change(std::move(seal)));
}

double cpu_ms(auto work) {
  const std::clock_t began = std::clock();
  work();
  return static_cast<double>(std::clock() - began) * 1e3 / CLOCKS_PER_SEC;
}

// The tables are returned, so that the next report does not find their memory touched.
std::vector<Ledger> report(std::string_view age, Table table, Random& random, double share) {
  Bytes state;
  const double write_ms = cpu_ms([&] {
    for (uint32_t group = 0; group < kGroups; ++group) state = table.snapshot();
  });
  std::vector<Bytes> seals;
  size_t bytes = 0;
  for (; bytes < state.size(); bytes += seals.back().size() + consensus::kEntryHeaderBytes)
    table.apply(seals.emplace_back(random_seal(random, table, share, true)));

  std::vector<Ledger> loaded(kGroups, Ledger(0, {}));
  double load_ms = 0;
  double replay_ms = 0;
  for (Ledger& copy : loaded) {
    copy.expect(table.settled().value);
    load_ms += cpu_ms([&] { copy.restore(state); });
    replay_ms += cpu_ms([&] {
      for (const Bytes& seal : seals) copy.apply(seal);
    });
  }
  TENURE_CHECK(std::ranges::equal(loaded.back().table().values(), table.values()));
  fmt::print(
      "{}: seals {} B an epoch; checkpoints {} kB, written in {:.1f} ms and loaded in {:.1f}; "
      "as many bytes of seals ({} epochs) replayed in {:.1f}\n",
      age, bytes * kGroups / seals.size(), state.size() * kGroups / 1000, write_ms, load_ms,
      seals.size(), replay_ms);
  return loaded;
}

void run(uint32_t shards, double share) {
  Random random(1);
  Table table(shards / kGroups);
  table.apply(random_seal(random, table, 1, false));
  const std::vector<Ledger> kept = report("new", table, random, share);
  while (static_cast<double>(table.settled().value) * share < 4) {
    table.apply(random_seal(random, table, share, true));
  }
  report("aged", table, random, share);
}

}  // namespace
}  // namespace tenure::ownership

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "usage: table_speed SHARDS MOVES_PER_EPOCH\n");
    return 2;
  }
  tenure::ownership::run(std::stoul(argv[1]), std::stod(argv[2]) / std::stod(argv[1]));
}
