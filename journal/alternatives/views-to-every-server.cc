// A prototype for journal/watch-pages.md, outside the build. Just over half of a pod's servers die,
// and every survivor must learn its own gains in one group. It compares two designs:
//
//   slices  The view goes to every server, which folds it over the rows that it is a candidate for.
//   shares  The leader sorts the moves by server, and each is sent its own. This one was chosen.
//
// The first is flattered: its rows are ready in arrays, and it builds no message for the watcher.
//
//   g++ -std=c++20 -O2 -Isrc journal/alternatives/views-to-every-server.cc \
//     build/src/{pod,ownership,consensus,memory,base}/*.a -lfmt -lxxhash -ljemalloc \
//     $(pkg-config --libs absl_flat_hash_map absl_btree)

#include <fmt/format.h>

#include <ctime>

#include "base/random.h"
#include "pod/deciding/listings.h"

using namespace tenure;
using namespace tenure::ownership;

static double cpu_ms() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void compare(uint32_t servers, uint32_t shards, uint32_t groups_per_cell, uint64_t seed) {
  pod::Shape shape{.pod = PodId(seed), .shards = shards, .candidates = 3};
  shape.groups_per_cell = groups_per_cell;
  for (uint32_t id = 0; id < servers; ++id) shape.racks.emplace_back(id % 8);
  const pod::Layout layout = pod::Layout::make(shape).value();
  const GroupId group(0);
  Table table(layout.shards_in(group), layout.draw_of(group));
  Seal first{Epoch(1)};
  std::vector<std::vector<std::pair<Row, Shard>>> slices(servers);
  for (uint32_t index = 0; index < table.size(); ++index) {
    const auto candidates = table.candidates_of(index);
    const Value value{static_cast<int32_t>(candidates[0].value)};
    first.changes.push_back({index, value});
    for (const ServerId one : candidates) {
      slices[one.value].push_back({{Epoch(1), value}, {index, candidates}});
    }
  }
  table.apply(Change(first));

  View view{.furthest = Epoch(9)};
  view.servers.assign(servers, {Life::kAlive, false, 1});
  Random random(seed);
  for (uint32_t dead = 0; dead <= servers / 2;) {
    dead += !std::exchange(view.servers[random.below(servers)], View::Server()).is_gone;
  }
  const Bytes record = encode(Change(view));
  table.apply(record);

  size_t bytes = 0, gains = 0;
  double start = cpu_ms();
  for (uint32_t id = 0; id < servers; ++id) {
    if (view.servers[id].is_gone) continue;
    bytes += record.size();
    const View own = std::get<View>(*decode<Change>(record));
    Rule rule(own);
    for (auto& [row, shard] : slices[id]) {
      row = rule.next_row(row, shard);
      gains += row.hops > 0 && row.value.primary == static_cast<int32_t>(id);
    }
  }
  const double groups = layout.groups();
  fmt::print("{} servers, {} shards\n  slices: {:.1f} MB, survivors {:.0f} ms, {} gains\n", servers,
             shards, bytes * groups / 1e6, (cpu_ms() - start) * groups, gains);

  bytes = gains = 0;
  uint64_t effort = 0;
  start = cpu_ms();
  pod::PageWriter writer(true);
  list_values(table, pod::Topic::changes(Epoch(2)), writer, effort);
  pod::Page all(group, writer.finish());
  const double written = cpu_ms();
  for (int32_t id = 0; id < static_cast<int32_t>(servers); ++id) {
    if (view.servers[id].is_gone) continue;
    pod::Page own(group, all.part_for(std::array{id}));
    bytes += own.bytes().size();
    for (const auto& one : own.expand(layout, id, effort).failovers) gains += one->shards.size();
  }
  fmt::print("  shares: {:.1f} MB, survivors {:.0f} ms, leaders {:.0f} ms, {} gains\n",
             bytes * groups / 1e6, (cpu_ms() - written) * groups, (written - start) * groups,
             gains);
}

int main() {
  for (const auto [servers, shards] :
       {std::pair(48, 250'000), {48, 5'000'000}, {1000, 5'208'000}}) {
    for (uint64_t seed = 1; seed <= 3; ++seed) compare(servers, shards, 8, seed);
  }
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    compare(1000, 5'208'000, 2, seed);
  }
}
