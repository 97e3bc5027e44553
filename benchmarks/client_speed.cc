// What the client library itself costs, on a real pod: how soon it is past a silent server, how
// often it leaves a good one, and how many calls one client carries.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <numeric>
#include <random>
#include <semaphore>
#include <thread>

#include "base/clock.h"
#include "client/client.h"
#include "client/loop.h"
#include "server/launch/local_pod.h"

namespace tenure {
namespace {

using client::Client;
using server::LocalPod;

struct Flags {
  uint32_t servers = 48;
  uint32_t silent = 25;
  uint32_t rounds = 30;
  uint32_t silence_ms = 0;
  size_t standbys = client::Options().standbys;
};

// From pausing the client's server and others, until a call is answered. A new client each time,
// so that it has only the connections that it opened by itself.
double time_failover_ms(LocalPod& pod, const client::Options& options, uint32_t silent,
                        std::mt19937& random) {
  const auto client = Client::open(options).value();
  std::this_thread::sleep_for(400ms + 1ms * (random() % 50));
  std::vector<uint32_t> victims(pod.servers().size());
  std::iota(victims.begin(), victims.end(), 0);
  std::swap(victims[0], victims[client->ping().value().server()]);
  std::shuffle(victims.begin() + 1, victims.end(), random);
  victims.resize(silent);

  const Instant fault = clock_now();
  for (const uint32_t id : victims) pod.signal(ServerId(id), Half::kProcess, SIGSTOP);
  while (std::ranges::count(victims, client->ping().value().server()) != 0) continue;
  const double took_ms = (clock_now() - fault) / 1.0ms;
  for (const uint32_t id : victims) pod.signal(ServerId(id), Half::kProcess, SIGCONT);
  return took_ms;
}

// Reads of `batch` shards, with a fixed number in flight.
double reads_per_second(Client& client, uint32_t batch, Duration length) {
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

void measure(LocalPod& pod, const Flags& flags) {
  client::Options options{
      .token = pod.tokens().read, .silence = 1ms * flags.silence_ms, .standbys = flags.standbys};
  for (const auto& server : pod.servers()) options.servers.push_back(server.grpc);

  std::mt19937 random(1);
  std::vector<double> times_ms(flags.rounds);
  for (double& time_ms : times_ms) time_ms = time_failover_ms(pod, options, flags.silent, random);
  std::ranges::sort(times_ms);
  fmt::print("the pod's timeout: {} ms\n", pod.tuning().timeout / 1ms);
  fmt::print("past {} silent servers: median {:.1f} ms, worst {:.1f} ms\n", flags.silent,
             times_ms[times_ms.size() / 2], times_ms.back());

  std::atomic<int> servers_used = 0;
  options.on_move = [&](size_t) { ++servers_used; };
  const auto client = Client::open(options).value();
  for (const uint32_t batch : {1, 2048}) {
    fmt::print("batches of {}: {:.0f} reads/s\n", batch, reads_per_second(*client, batch, 3s));
  }
  fmt::print("moves under that load, with no fault: {}\n", servers_used - 1);
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  using namespace tenure;
  Flags flags;
  CLI::App app("Measures the client library on a fresh local pod.");
  app.add_option("--servers", flags.servers);
  app.add_option("--silent", flags.silent)->check(CLI::PositiveNumber);
  app.add_option("--rounds", flags.rounds)->check(CLI::PositiveNumber);
  app.add_option("--silence-ms", flags.silence_ms);
  app.add_option("--standbys", flags.standbys);
  CLI11_PARSE(app, argc, argv);

  auto pod = LocalPod::create({}, {.servers = flags.servers}, LocalPod::Lifetime::kTemporary);
  const Result<> result = pod.and_then([](LocalPod& pod) { return pod.start_all(); })
                              .and_then([&] { return pod->await_epoch(30s); })
                              .map([&] { measure(*pod, flags); });
  if (!result) fmt::print(stderr, "{}\n", result.error());
  return result ? 0 : 1;
}
