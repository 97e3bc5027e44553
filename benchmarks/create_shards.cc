// Creates shards one call at a time, at a steady rate, on a fresh local pod for each seed. Halfway
// through, the process that leads the most groups is killed. Every server's storage follows its own
// shards, and a shard is usable once its caller has the answer and its primary has a token. Times
// count from when each call was due. History is weighed over all copies, with every seal and
// checkpoint in it. A failover often brings checkpoints on.
#include <CLI/CLI.hpp>
#include <csignal>
#include <latch>
#include <map>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/random.h"
#include "client/primaries.h"
#include "fresh_pods.h"
#include "lab/bench/pod/pod_gauges.h"

namespace tenure {
namespace {

using server::LocalPod;

constexpr Duration kPatience = 30s;
// For the last tokens and epochs to arrive.
constexpr Duration kRest = 1s;

struct Flags {
  uint32_t servers = 48;
  uint32_t shards = 5'000'000;
  uint32_t rate = 1000;
  uint32_t seconds = 20;
  uint32_t callers = 8;
  double deleted = 0;
  std::string fault = "kill";
};

struct Creation {
  Instant due;
  Instant answered = kNever;
  v1::ShardResponse answer;
};

// Each is written on its own client's thread, and read once that has stopped.
struct Storage {
  std::multimap<uint32_t, std::pair<uint64_t, Instant>> tokens;  // By shard, as they came.
  std::unique_ptr<client::Client> client;
  std::unique_ptr<client::Primaries> table;
};

struct Epochs {
  Duration latest{};  // After its tick.
  uint64_t missed = 0;
  std::map<uint32_t, uint64_t> reached;  // By group.
};

Result<> start_storage(const LocalPod& pod, std::vector<Storage>& all) {
  for (uint32_t id = 0; id < all.size(); ++id) {
    const auto note = [&storage = all[id], first = pod.options().shards](uint32_t shard,
                                                                         auto owner) {
      if (shard >= first && owner) storage.tokens.insert({shard, {owner->token, clock_now()}});
    };
    all[id].client = open_client(pod, id, pod.tokens().admin);
    all[id].table =
        client::Primaries::follow(*all[id].client, {.primary = id, .on_tenure = note}).value();
  }
  for (const Storage& storage : all) {
    if (!storage.table->wait_for(1, kPatience)) return fail("a server's table did not fill");
  }
  return {};
}

// It looks on at one server's shards, since that is the cheapest way to hear of every epoch.
client::Watch watch_epochs(const LocalPod& pod, client::Client& client, Epoch first,
                           Epochs& epochs) {
  v1::WatchRequest request;
  request.set_primary(0);
  const auto note = [&, first](const v1::Settled& settled) {
    if (settled.epoch() < first.value) return;
    const Duration late = wall_now() - pod.layout().tick_of(Epoch(settled.epoch()));
    epochs.latest = std::max(epochs.latest, late);
    epochs.missed += late > pod.layout().shape().epoch ? 1 : 0;
    epochs.reached[settled.group()] = settled.epoch();
  };
  return client.watch(request, {.settled = note, .ended = [](const grpc::Status&) {}});
}

std::pair<ServerId, uint32_t> busiest_leader(const LocalPod& pod, const bench::PodGauges& gauges) {
  std::map<ServerId, uint32_t> groups;
  for (GroupId group; group.value < pod.layout().groups(); ++group)
    ++groups[gauges.leader(group).value()];
  return *std::ranges::max_element(groups, {}, [](const auto& leader) { return leader.second; });
}

v1::CreateShardRequest draw_request(Random& random, uint32_t servers) {
  v1::CreateShardRequest request;
  request.set_request_id(client::new_request_id());
  while (request.servers_size() < 3) {
    const auto server = static_cast<uint32_t>(random.below(servers));
    if (std::ranges::count(request.servers(), server) == 0) request.add_servers(server);
  }
  return request;
}

// Returns how many deletions were not decided.
uint64_t call_all(std::span<Creation> creations,
                  std::span<const std::unique_ptr<client::Client>> callers, const Flags& flags,
                  Random& random, const std::function<void()>& halfway) {
  std::latch finished(std::ssize(creations));
  std::atomic<uint64_t> undeleted = 0;
  const Instant start = clock_now();
  for (size_t number = 0; number < creations.size(); ++number) {
    Creation& creation = creations[number];
    creation.due = start + Duration(1s) * static_cast<int64_t>(number) / flags.rate;
    std::this_thread::sleep_for(creation.due - clock_now());
    if (number == creations.size() / 2) halfway();
    client::Client& caller = *callers[number % callers.size()];
    const auto deleted = [&](const client::Reply<v1::ShardResponse>& reply) {
      undeleted += reply && reply->verdict() == v1::ShardResponse::DECIDED ? 0 : 1;
      finished.count_down();
    };
    const auto created = [&, deleted, goes = random.chance(flags.deleted)](const auto& reply) {
      creation.answered = clock_now();
      if (reply) creation.answer = *reply;
      if (!goes || !creation.answer.exists()) return finished.count_down();
      v1::DeleteShardRequest request;
      request.set_shard(creation.answer.shard());
      request.set_born(creation.answer.born());
      caller.delete_shard(request, deleted);
    };
    caller.create_shard(draw_request(random, flags.servers), created);
  }
  finished.wait();
  return undeleted;
}

// In milliseconds, rising. Fails unless every call made a shard of its own, which had a token.
Result<std::vector<double>> times_to_use(std::span<const Creation> creations,
                                         std::span<const Storage> all) {
  std::set<std::pair<uint32_t, uint64_t>> given;
  std::vector<double> times;
  for (const auto& [due, answered, answer] : creations) {
    if (answer.verdict() != v1::ShardResponse::DECIDED)
      return fail("a call was answered: {}", answer.ShortDebugString());
    if (!given.emplace(answer.shard(), answer.born()).second)
      return fail("shard {} was given twice", answer.shard());
    Instant served = kNever;
    for (const Storage& storage : all) {
      for (auto [next, end] = storage.tokens.equal_range(answer.shard()); next != end; ++next) {
        if (next->second.first >= answer.born()) served = std::min(served, next->second.second);
      }
    }
    if (served == kNever) return fail("no server was told of shard {}", answer.shard());
    times.push_back((std::max(answered, served) - due) / 1.0ms);
  }
  std::ranges::sort(times);
  return times;
}

Result<> run(LocalPod& pod, const Flags& flags, uint32_t seed) {
  std::vector<Storage> storage(flags.servers);
  if (Result<> started = start_storage(pod, storage); !started) return started;
  Random random(seed);
  std::vector<std::unique_ptr<client::Client>> callers(flags.callers);
  for (auto& caller : callers)
    caller = open_client(pod, random.below(flags.servers), pod.tokens().admin);
  for (auto& caller : callers) std::ignore = caller->ping();
  bench::PodGauges gauges(pod);
  if (Result<> open = gauges.check_all_open(); !open) return open;
  const auto onlooker = open_client(pod, random.below(flags.servers), pod.tokens().admin);
  Epochs epochs;
  client::Watch watch =
      watch_epochs(pod, *onlooker, pod.layout().epoch_at(wall_now() + kRest), epochs);
  std::this_thread::sleep_for(kRest);

  gauges.start_counting();
  std::vector<Creation> creations(size_t{flags.rate} * flags.seconds);
  uint32_t groups_hit = 0;
  double bytes_halfway = 0;
  const uint64_t undeleted = call_all(creations, callers, flags, random, [&] {
    bytes_halfway = static_cast<double>(gauges.counters().history_bytes.value());
    if (flags.fault == "none") return;
    const auto [leader, groups] = busiest_leader(pod, gauges);
    groups_hit = groups;
    pod.signal(leader, Half::kProcess, flags.fault == "kill" ? SIGKILL : SIGSTOP);
  });
  const double bytes = static_cast<double>(gauges.counters().history_bytes.value());
  const Epoch last = pod.layout().epoch_at(wall_now());
  std::this_thread::sleep_for(kRest);
  watch = {};
  for (Storage& one : storage) one.table.reset();
  for (uint32_t group = 0; group < pod.layout().groups(); ++group)
    epochs.missed += last.value - std::min(last.value, epochs.reached[group]);

  if (undeleted > 0) return fail("{} deletions were not decided", undeleted);
  return times_to_use(creations, storage).map([&](const std::vector<double>& ms) {
    fmt::print(
        "seed {}: {} shards; usable in ms: p50 {:.2f} p99 {:.2f} p99.9 {:.1f} max {:.1f}, {} over "
        "20; {:.0f} bytes each, {:.0f} in the first half; "
        "{} groups lost their leader; {} epochs missed, latest {:.0f} ms\n",
        seed, ms.size(), ms[ms.size() / 2], ms[ms.size() * 99 / 100], ms[ms.size() * 999 / 1000],
        ms.back(), ms.end() - std::ranges::upper_bound(ms, 20.0), bytes / std::ssize(ms),
        2 * bytes_halfway / std::ssize(ms), groups_hit, epochs.missed, epochs.latest / 1.0ms);
  });
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  using namespace tenure;
  Flags flags;
  CLI::App app("Measures the creation of shards, one in each call, on fresh local pods.");
  app.add_option("--servers", flags.servers)->check(CLI::Range(5, 1000));
  app.add_option("--shards", flags.shards, "That the pod begins with");
  app.add_option("--rate", flags.rate, "Creations in a second")->check(CLI::PositiveNumber);
  app.add_option("--seconds", flags.seconds)->check(CLI::PositiveNumber);
  app.add_option("--callers", flags.callers)->check(CLI::PositiveNumber);
  app.add_option("--deleted", flags.deleted, "The share of them that is deleted again at once");
  app.add_option("--fault", flags.fault, "A frozen process gives no sign of its death")
      ->check(CLI::IsMember({"kill", "freeze", "none"}));
  Seeds seeds(app, 3);
  CLI11_PARSE(app, argc, argv);
  return run_on_fresh_pods(seeds, {.servers = flags.servers, .shards = flags.shards},
                           [&](LocalPod& pod, uint32_t seed) { return run(pod, flags, seed); });
}
