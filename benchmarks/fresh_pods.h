// For benchmarks that take a fresh local pod for each seed.
#pragma once

#include <absl/synchronization/mutex.h>

#include <CLI/CLI.hpp>
#include <functional>

#include "client/client.h"
#include "server/launch/local_pod.h"

namespace tenure {

struct Seeds {
  explicit Seeds(CLI::App& app, uint32_t usual_count) : count(usual_count) {
    app.add_option("--first-seed", first);
    app.add_option("--seeds", count);
  }

  uint32_t first = 1;
  uint32_t count;
};

// Each pod draws three candidates for a shard by its seed. Returns the program's exit status.
inline int run_on_fresh_pods(const Seeds& seeds, server::PodOptions options,
                             const std::function<Result<>(server::LocalPod&, uint32_t)>& run) {
  using server::LocalPod;
  // Debian's Abseil would make the clients take turns at one global lock.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  options.candidates = 3;
  for (uint32_t seed = seeds.first; seed < seeds.first + seeds.count; ++seed) {
    options.candidate_seed = seed;
    const Result<> result =
        LocalPod::create({}, options, LocalPod::Lifetime::kTemporary).and_then([&](LocalPod pod) {
          return pod.start_all().and_then([&] { return pod.await_epoch(30s); }).and_then([&] {
            return run(pod, seed);
          });
        });
    if (result) continue;
    fmt::print(stderr, "seed {}: {}\n", seed, result.error());
    return 1;
  }
  return 0;
}

inline std::unique_ptr<client::Client> open_client(const server::LocalPod& pod, uint32_t preferred,
                                                   const std::string& token) {
  client::Options options{.token = token};
  for (const server::LocalServer& server : pod.servers()) options.servers.push_back(server.grpc);
  options.preferred = preferred;
  return client::Client::open(options).value();
}

}  // namespace tenure
