// Many shards drop a candidate at once, as they do when a rack of copies dies. Each server's
// primary has a client of its own. On a fresh pod for each seed, it times from the first call to
// the last answer, and weighs what history gains over all copies. The copies then rejoin, and so
// on.
#include <CLI/CLI.hpp>
#include <latch>
#include <numeric>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "base/random.h"
#include "client/primaries.h"
#include "fresh_pods.h"
#include "lab/bench/pod/pod_gauges.h"

namespace tenure {
namespace {

using server::LocalPod;

// For the hosts to write behind, and for a checkpoint that was put off.
constexpr Duration kRest = 1s;

struct Flags {
  uint32_t servers = 48;
  uint32_t dropping = 100'000;
  uint32_t rounds = 5;
};

struct Primary {
  std::unique_ptr<client::Client> client;
  std::unique_ptr<client::Primaries> table;
  v1::SetCandidatesRequest whole;  // With every copy in sync.
};

std::vector<Primary> find_primaries(const LocalPod& pod, uint32_t shards) {
  std::vector<Primary> primaries(pod.servers().size());
  for (uint32_t id = 0; id < primaries.size(); ++id) {
    primaries[id].client = open_client(pod, id, pod.tokens().write);
    primaries[id].whole.set_primary(id);
    primaries[id].table = client::Primaries::follow(*primaries[id].client, {.primary = id}).value();
  }
  for (const Primary& primary : primaries) TENURE_CHECK(primary.table->wait_for(1, 30s));
  v1::ReadRequest read;
  v1::GetCandidatesRequest get;
  for (uint32_t shard = 0; shard < shards; ++shard) read.add_shards(shard);
  *get.mutable_shards() = read.shards();
  const auto values = primaries[0].client->read(read).value();
  const auto sets = primaries[0].client->candidates(get).value();
  for (int shard = 0; shard < read.shards_size(); ++shard) {
    auto& entry = *primaries.at(values.primaries(shard)).whole.add_entries();
    entry.set_shard(shard);
    entry.set_epoch(values.epochs(shard));
    *entry.mutable_servers() = sets.candidates(shard).servers();
  }
  return primaries;
}

// Even versions are followed by a drop, and odd ones by a return. Fails unless all are decided.
Result<Duration> change_all(std::span<Primary> primaries, uint64_t version) {
  std::vector<v1::SetCandidatesRequest> requests;
  for (const Primary& primary : primaries) {
    for (auto& entry : *requests.emplace_back(primary.whole).mutable_entries()) {
      entry.set_version(version);
      auto& servers = *entry.mutable_servers();
      const bool is_last = *servers.rbegin() == primary.whole.primary();
      if (version % 2 == 0) servers.erase(is_last ? servers.begin() : servers.end() - 1);
    }
  }
  std::latch answered(std::ssize(primaries));
  std::atomic<int64_t> undecided = 0;
  const Instant start = clock_now();
  for (size_t id = 0; id < primaries.size(); ++id) {
    const auto count = [&, size = requests[id].entries_size()](const auto& reply) {
      undecided += size;
      if (reply)
        undecided -= std::ranges::count(reply->verdicts(), v1::SetCandidatesResponse::DECIDED);
      answered.count_down();
    };
    primaries[id].client->set_candidates(std::move(requests[id]), count);
  }
  answered.wait();
  if (undecided > 0) return fail("{} changes were not decided", undecided.load());
  return clock_now() - start;
}

Result<> run(LocalPod& pod, const Flags& flags, uint32_t seed) {
  std::this_thread::sleep_for(kRest);
  std::vector<Primary> primaries = find_primaries(pod, flags.dropping);
  bench::PodGauges gauges(pod);
  if (Result<> open = gauges.check_all_open(); !open) return open;
  Random random(seed);
  std::vector<double> drops_ms;
  std::vector<double> bytes;
  for (uint64_t version = 0; version < uint64_t{2} * flags.rounds; ++version) {
    gauges.start_counting();
    std::this_thread::sleep_for(random.below(pod.options().epoch_ms) * 1ms);
    const Result<Duration> took = change_all(primaries, version);
    if (!took) return tl::unexpected(took.error());
    if (version % 2 == 0) drops_ms.push_back(*took / 1.0ms);
    std::this_thread::sleep_for(kRest);
    bytes.push_back(static_cast<double>(gauges.counters().history_bytes.value()) / flags.dropping);
  }
  fmt::print("seed {}: drops took {:.1f} ms; bytes for each change {:.0f}, mean {:.0f}\n", seed,
             fmt::join(drops_ms, " "), fmt::join(bytes, " "),
             std::reduce(bytes.begin(), bytes.end()) / std::ssize(bytes));
  return {};
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  using namespace tenure;
  Flags flags;
  CLI::App app("Measures many shards' dropping a candidate at once, on fresh local pods.");
  app.add_option("--servers", flags.servers);
  app.add_option("--dropping", flags.dropping)->check(CLI::Range(1, 250'000));
  app.add_option("--rounds", flags.rounds, "Of dropping and rejoining")->check(CLI::PositiveNumber);
  Seeds seeds(app, 5);
  CLI11_PARSE(app, argc, argv);
  return run_on_fresh_pods(seeds, {.servers = flags.servers},
                           [&](LocalPod& pod, uint32_t seed) { return run(pod, flags, seed); });
}
