// Usage: print-tables FILE TOKEN AUTHORITY_PEM HOST:PORT...
// Writes to FILE what the C++ library's tables answer for every shard, until its input ends. For
// the first shard of each group it also prints the default table's epoch, whenever that changes.
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <fstream>
#include <iostream>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "client/client.h"
#include "client/primaries.h"

namespace {

using tenure::client::Client;
using tenure::client::Owner;
using tenure::client::Primaries;

// An answer that stays the same is written again so often, to show a table that has gone stale.
constexpr double kRepeatSeconds = 0.5;
constexpr double kYoungTableSeconds = 3;
constexpr int kPauseMs = 10;

double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

struct Table {
  std::string name;
  bool early = true;
  bool stays_young = false;  // It is made anew again and again, and so begins amid every fault.
  std::unique_ptr<Primaries> primaries;
  double made_at = 0;
  std::vector<std::pair<Owner, double>> written;  // By shard: the last answer, and when.
};

void renew(Table& table, Client& client) {
  if (table.primaries && !(table.stays_young && now() > table.made_at + kYoungTableSeconds)) return;
  auto made = Primaries::follow(client, {.early = table.early}, std::chrono::milliseconds(100));
  if (!made) return;
  table.primaries = std::move(*made);
  table.made_at = now();
  if (table.stays_young) table.name = "C++,from:" + std::to_string(table.made_at);
}

void look(Table& table, std::ostream& file) {
  for (uint32_t shard = 0; table.primaries; ++shard) {
    const double time = now();
    const auto owner = table.primaries->owner(shard);
    if (shard == table.written.size()) {
      if (!owner) return;
      table.written.emplace_back();
    }
    auto& [last, written_at] = table.written[shard];
    if (!owner || (*owner == last && time < written_at + kRepeatSeconds)) continue;
    last = *owner;
    written_at = time;
    file << table.name << ' ' << time << ' ' << shard << ' ' << last.primary << ' ' << last.tag
         << ' ' << last.epoch << ' ' << last.since << '\n';
    if (table.name == "C++" && shard < table.primaries->groups())
      std::cout << shard << ' ' << last.epoch << '\n';
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 5) return 2;
  std::ofstream file(argv[1]);
  file << std::fixed;
  tenure::client::Options options{.servers = {argv + 4, argv + argc}, .token = argv[2]};
  if (*argv[3] != '\0') options.tls.emplace().authority_pem = argv[3];
  const auto client = Client::open(options);
  if (!client) return 2;
  Table tables[] = {
      {.name = "C++"}, {.name = "C++,settled", .early = false}, {.stays_young = true}};
  for (pollfd input{STDIN_FILENO, POLLIN, 0}; poll(&input, 1, kPauseMs) <= 0;) {
    for (Table& table : tables) {
      renew(table, **client);
      look(table, file);
    }
    std::cout.flush();
  }
  return file.flush() ? 0 : 2;
}
