#include "client/share_out.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/clock.h"
#include "base/cores.h"

namespace tenure::client {

void share_out(size_t count, const std::function<void(size_t)>& job) {
  constexpr Duration kLongJob = 250us;
  constexpr size_t kMostThreads = 8;
  std::atomic<size_t> next = 0;
  const auto run_next = [&] {
    const size_t own = next++;
    if (own < count) job(own);
    return own + 1 < count;
  };
  for (Duration took{}; took < kLongJob;) {
    const Instant began = clock_now();
    if (!run_next()) return;
    took = clock_now() - began;
  }
  const auto run_rest = [&] {
    while (run_next()) continue;
  };
  static const size_t cores = available_cores();
  const size_t threads = std::min({count - next, cores / 2, kMostThreads});
  std::vector<std::future<void>> helpers;
  // With its default policy, std::async does without a thread if none can be had.
  while (helpers.size() + 1 < threads) helpers.push_back(std::async(run_rest));
  run_rest();
  for (std::future<void>& helper : helpers) helper.get();
}

}  // namespace tenure::client
