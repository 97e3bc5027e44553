#include "lab/sim/sweep.h"

#include <algorithm>
#include <mutex>
#include <thread>

#include "base/cores.h"

namespace tenure::sim {

void Summary::add(Verdict verdict) {
  ++seeds;
  simulated += verdict.simulated;
  for (const auto& [what, times] : verdict.tally) tally[what] += times;
  if (verdict.failure) failures.push_back(std::move(verdict));
}

Summary sweep(const SweepOptions& options, const std::function<void(const Summary&)>& progress) {
  std::mutex mutex;
  Summary summary;
  uint64_t begun = 0;
  const auto work = [&] {
    std::unique_lock lock(mutex);
    while (begun <= options.last_seed - options.first_seed &&
           summary.failures.size() < options.most_failures) {
      const uint64_t seed = options.first_seed + begun++;
      lock.unlock();
      Verdict verdict = run(options.plan_for(seed));
      lock.lock();
      summary.add(std::move(verdict));
      if (progress) progress(summary);
    }
  };

  std::vector<std::thread> threads(options.threads > 0 ? options.threads : available_cores());
  for (std::thread& thread : threads) thread = std::thread(work);
  for (std::thread& thread : threads) thread.join();
  std::ranges::sort(summary.failures, {}, &Verdict::seed);
  return summary;
}

}  // namespace tenure::sim
