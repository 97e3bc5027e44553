// What the client library itself costs, on a real pod: how soon its table is right when its server
// dies with many others, what that readiness costs in calm, and how many calls one client carries.
#include <sys/mman.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <map>
#include <numeric>
#include <random>
#include <semaphore>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "client/client.h"
#include "client/primaries.h"
#include "server/launch/local_pod.h"

namespace tenure {
namespace {

using client::Client;
using server::LocalPod;
using Samples = std::map<std::string, std::vector<double>>;

constexpr Duration kOutage = 600ms;
constexpr Duration kLookEvery = 50ms;
constexpr uint32_t kMostServers = 1000;
constexpr uint32_t kMostCrowd = 1000;

struct Flags {
  uint32_t servers = 48;
  uint32_t silent = 25;
  uint32_t rounds = 20;
  uint32_t silence_ms = 0;
  uint32_t calm_ms = 400;
  uint32_t crowd = 0;
  bool exit = false;
  bool load = false;
  size_t standbys = client::Options().standbys;
};

// What one client has seen in a round.
struct Notes {
  std::atomic<bool> has_table = false;
  std::atomic<int> moves = -1;
  std::atomic<size_t> server = 0;
  std::atomic<Instant> left_at = kNever;    // Since when its server has been no victim.
  std::atomic<Instant> healed_at = kNever;  // Since when its table has named none.
};

// In memory that the crowd shares. Each of the crowd is a program of its own, as on real servers.
struct Stage {
  std::atomic<int> round = 0;  // 0: the crowd has no clients.
  std::array<bool, kMostServers> is_victim{};
  std::array<Notes, kMostCrowd> crowd;
  std::array<pid_t, kMostCrowd> pids{};
};

// A client with a table, of every shard or of one server's.
class Observer {
 public:
  Observer(client::Options options, const Stage& stage, Notes& notes,
           std::optional<int32_t> primary = {}) {
    options.on_move = [&](size_t next) {
      ++notes.moves;
      notes.server = next;
      notes.left_at = stage.is_victim[next] ? kNever : std::min(notes.left_at.load(), clock_now());
    };
    client_ = Client::open(options).value();
    const auto count = [&](uint32_t shard, std::optional<client::Owner> owner) {
      const bool is_lost = !owner || owner->primary < 0 || stage.is_victim[owner->primary];
      if (shard >= is_lost_.size()) is_lost_.resize(shard + 1);
      const int change = int{is_lost} - std::exchange(is_lost_[shard], is_lost);
      lost_ += change;
      if (change != 0) notes.healed_at = lost_ == 0 ? clock_now() : kNever;
    };
    table_ = client::Primaries::follow(*client_,
                                       {.primary = primary, .on_tenure = count, .exclusive = false})
                 .value();
    TENURE_CHECK(table_->wait_for(1, 30s));
    notes.has_table = true;
  }

 private:
  std::vector<uint8_t> is_lost_;  // By shard.
  int lost_ = 0;
  std::unique_ptr<Client> client_;
  std::unique_ptr<client::Primaries> table_;
};

[[noreturn]] void play_in_crowd(client::Options options, Stage& stage, uint32_t id) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  options.preferred = id % options.servers.size();
  while (true) {
    const int round = stage.round;
    std::optional<Observer> observer;
    if (round != 0) observer.emplace(options, stage, stage.crowd[id], *options.preferred);
    while (stage.round == round) std::this_thread::sleep_for(kLookEvery);
  }
}

class Trial {
 public:
  // Before anything has used gRPC, which does not survive a fork.
  Trial(LocalPod& pod, const Flags& flags)
      : pod_(pod),
        flags_(flags),
        options_{.token = pod.tokens().write,
                 .silence = 1ms * flags.silence_ms,
                 .standbys = flags.standbys},
        stage_(*new (mmap(nullptr, sizeof(Stage), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Stage),
        crowd_(std::span(stage_.crowd).first(flags.crowd)) {
    for (const auto& server : pod.servers()) options_.servers.push_back(server.grpc);
    for (uint32_t id = 0; id < flags.crowd; ++id) {
      const pid_t pid = fork();
      if (pid == 0) play_in_crowd(options_, stage_, id);
      stage_.pids[id] = pid;
    }
  }

  void run() {
    fmt::print("the pod's timeout: {} ms\n", pod_.tuning().timeout / 1ms);
    if (!crowd_.empty()) cost_in_calm();
    for (uint32_t round = 0; round < flags_.rounds; ++round) time_fault();
    for (auto& [name, values] : samples_) {
      std::ranges::sort(values);
      fmt::print("{}: median {:.1f}, worst {:.1f} of {}\n", name, values[values.size() / 2],
                 values.back(), values.size());
    }
    if (flags_.load) read_flat_out();
  }

 private:
  void gather_crowd() {
    for (Notes& notes : crowd_) std::construct_at(&notes);
    stage_.round = ++rounds_;
    while (!std::ranges::all_of(crowd_, &Notes::has_table)) std::this_thread::sleep_for(kLookEvery);
  }

  int crowds_moves() const {
    int moves = 0;
    for (const Notes& notes : crowd_) moves += notes.moves;
    return moves;
  }

  // In thousandths of a core, over a few seconds: of the pod's processes, and of the crowd.
  std::array<double, 2> millicores() {
    constexpr Duration kLength = 5s;
    const auto used = [](pid_t pid) {
      clockid_t clock = 0;
      timespec time{};
      TENURE_CHECK(clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0);
      return time.tv_sec * 1s + time.tv_nsec * 1ns;
    };
    std::array<double, 2> shares{};
    for (const double sign : {-1e3, 1e3}) {
      std::this_thread::sleep_for(sign < 0 ? 1s : kLength);
      for (const auto& server : pod_.servers()) {
        shares[0] += sign * used(*pod_.pid(server.id, Half::kProcess)) / kLength;
      }
      for (size_t id = 0; id < crowd_.size(); ++id) {
        shares[1] += sign * used(stage_.pids[id]) / kLength;
      }
    }
    return shares;
  }

  void cost_in_calm() {
    const auto without = millicores();
    gather_crowd();
    const auto with = millicores();
    fmt::print(
        "a client in calm: {:.1f} millicores of the pod, {:.1f} of its own; {} moves in all\n",
        (with[0] - without[0]) / flags_.crowd, (with[1] - without[1]) / flags_.crowd,
        crowds_moves());
    stage_.round = 0;
  }

  // A mass fault leaves every shard with a survivor. This spreads them out again.
  void spread_shards() const {
    constexpr uint32_t kShardsPerCall = 1 << 16;
    const auto client = Client::open(options_).value();
    const uint32_t shards = pod_.options().shards;
    for (uint32_t first = 0; first < shards; first += kShardsPerCall) {
      v1::ProposeRequest request;
      request.set_epoch(client->coming_epoch().value());
      for (uint32_t shard = first; shard < std::min(shards, first + kShardsPerCall); ++shard) {
        request.add_shards(shard);
        request.add_primaries(static_cast<int32_t>(shard / flags_.servers % flags_.servers));
        request.add_tags(0);
      }
      (void)client->propose(request);  // One that loses only makes the round less even.
    }
  }

  // New clients each time, so that they have only the connections that they opened themselves. One
  // begins at a victim and one at a survivor: the gap between them is what changing servers costs.
  void time_fault() {
    spread_shards();
    std::vector<uint32_t> order(flags_.servers);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random_);
    const auto victims = std::span(order).first(flags_.silent);
    stage_.is_victim = {};
    for (const uint32_t id : victims) stage_.is_victim[id] = true;

    gather_crowd();
    Notes lucky, unlucky;
    client::Options options = options_;
    options.preferred = order.back();
    const Observer at_survivor(options, stage_, lucky);
    options.preferred = order.front();
    const Observer at_victim(options, stage_, unlucky);
    std::this_thread::sleep_for(1ms * (flags_.calm_ms + random_() % 200));

    const bool is_fair = lucky.server == order.back() && stage_.is_victim[unlucky.server];
    const Instant fault = clock_now();
    for (const uint32_t id : victims) {
      pod_.signal(ServerId(id), Half::kProcess, flags_.exit ? SIGKILL : SIGSTOP);
    }
    std::this_thread::sleep_for(kOutage);
    if (is_fair) note(fault, lucky, unlucky);

    stage_.round = 0;
    for (const uint32_t id : victims) {
      if (!flags_.exit && pod_.signal(ServerId(id), Half::kProcess, SIGCONT)) continue;
      pod_.kill(ServerId(id), Half::kProcess);
      pod_.start(ServerId(id), Half::kProcess).value();
    }
    std::this_thread::sleep_for(kOutage);
  }

  void note(Instant fault, const Notes& lucky, const Notes& unlucky) {
    const auto ms = [&](Instant at) -> double {
      return (std::clamp(at, fault, fault + kOutage) - fault) / 1.0ms;
    };
    samples_["ms until it has moved"].push_back(ms(unlucky.left_at));
    samples_["ms until its table is right"].push_back(ms(unlucky.healed_at));
    samples_["ms for one whose server lived"].push_back(ms(lucky.healed_at));
    samples_["ms between the two"].push_back(ms(unlucky.healed_at) - ms(lucky.healed_at));
    if (crowd_.empty()) return;
    double slowest_ms = 0;
    std::vector<double> clients_at(flags_.servers);
    for (const Notes& notes : crowd_) {
      slowest_ms = std::max(slowest_ms, ms(notes.left_at));
      ++clients_at[notes.server];
    }
    samples_["crowd: ms until all have moved"].push_back(slowest_ms);
    samples_["crowd: moves"].push_back(crowds_moves());
    samples_["crowd: most at one server"].push_back(std::ranges::max(clients_at));
  }

  // Reads of `batch` shards, with a fixed number in flight.
  static double reads_per_second(Client& client, uint32_t batch, Duration length) {
    constexpr int kInFlight = 64;
    v1::ReadRequest request;
    for (uint32_t shard = 0; shard < batch; ++shard) request.add_shards(shard);
    std::counting_semaphore<> room(kInFlight);
    size_t answered = 0;
    const Instant start = clock_now();
    while (clock_now() < start + length) {
      room.acquire();
      client.read(request, [&](const client::Reply<v1::Answers>& reply) {
        if (reply) answered += std::ranges::count(reply->outcomes(), v1::OUTCOME_DECIDED);
        room.release();
      });
    }
    for (int call = 0; call < kInFlight; ++call) room.acquire();
    return answered / ((clock_now() - start) / 1.0s);
  }

  void read_flat_out() const {
    std::atomic<int> servers_used = 0;
    client::Options options = options_;
    options.on_move = [&](size_t) { ++servers_used; };
    const auto client = Client::open(options).value();
    const auto table = client::Primaries::follow(*client).value();
    for (const uint32_t batch : {1, 2048}) {
      fmt::print("batches of {}: {:.0f} reads/s\n", batch, reads_per_second(*client, batch, 3s));
    }
    fmt::print("moves under that load, with no fault: {}\n", servers_used - 1);
  }

  LocalPod& pod_;
  const Flags& flags_;
  client::Options options_;
  Stage& stage_;
  std::span<Notes> crowd_;
  std::mt19937 random_{std::random_device()()};
  int rounds_ = 0;
  Samples samples_;
};

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  using namespace tenure;
  Flags flags;
  CLI::App app("Measures the client library on a fresh local pod.");
  app.add_option("--servers", flags.servers)->check(CLI::Range(3U, kMostServers));
  app.add_option("--silent", flags.silent)->check(CLI::PositiveNumber);
  app.add_flag("--exit", flags.exit, "Those servers' processes are killed, and not paused");
  app.add_option("--rounds", flags.rounds);
  app.add_option("--silence-ms", flags.silence_ms);
  app.add_option("--standbys", flags.standbys);
  app.add_option("--calm-ms", flags.calm_ms, "How long the clients have had their servers");
  app.add_option("--crowd", flags.crowd, "More clients, each with a table of one server's shards")
      ->check(CLI::Range(0U, kMostCrowd));
  app.add_flag("--load", flags.load, "Afterwards, read as fast as one client can");
  CLI11_PARSE(app, argc, argv);
  flags.silent = std::min(flags.silent, flags.servers - 1);

  const Result<> result =
      LocalPod::create({}, {.servers = flags.servers}, LocalPod::Lifetime::kTemporary)
          .and_then([&](LocalPod pod) {
            Trial trial(pod, flags);
            return pod.start_all().and_then([&] { return pod.await_epoch(30s); }).map([&] {
              trial.run();
            });
          });
  if (!result) fmt::print(stderr, "{}\n", result.error());
  return result ? 0 : 1;
}
