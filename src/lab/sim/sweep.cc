#include "lab/sim/sweep.h"

#include <algorithm>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "base/cores.h"
#include "lab/sim/replica_plan.h"
#include "lab/sim/trace_text.h"

namespace tenure::sim {
namespace {

// A timed run costs as much as a hundred storms.
Kind kind_of(uint64_t seed, std::optional<uint32_t> servers) {
  if (seed % 300 == 0 && !servers) return Kind::kLasting;
  if (seed % 100 == 0) return Kind::kShipped;
  if (seed % 10 == 5) return Kind::kDaemons;
  return seed % 10 == 0 ? Kind::kClocks : Kind::kRaces;
}

std::string class_of(const Plan& plan) {
  if (plan.kind != Kind::kShipped) return std::string(name(plan.kind));
  return fmt::format("{}, {:>4} servers", name(plan.kind), plan.shape.racks.size());
}

}  // namespace

Plan SweepOptions::plan_for(uint64_t seed) const {
  if (changes) return with_changes(draw_plan(seed, servers));
  switch (kind.value_or(kind_of(seed, servers))) {
    case Kind::kRaces:
      break;
    case Kind::kShipped:
      return draw_shipped_plan(seed, servers);
    case Kind::kClocks:
      return with_wild_clocks(draw_plan(seed, servers));
    case Kind::kLasting:
      return draw_lasting_plan(seed, servers);
    case Kind::kForks:
      return with_disasters(draw_plan(seed, servers));
    case Kind::kPileups:
      return draw_pileup_plan(seed, servers);
    case Kind::kStandoffs:
      return draw_standoff_plan(seed, servers);
    case Kind::kShards:
      return with_turnover(draw_plan(seed, servers));
    case Kind::kHomes:
      return with_homes(draw_plan(seed, servers));
    case Kind::kUpgrades:
      return with_upgrades(draw_plan(seed, servers));
    case Kind::kExcusals:
      return with_excusals(draw_plan(seed, servers));
    case Kind::kReplicas:
      return draw_replica_plan(seed, servers);
    case Kind::kRollbacks:
      return with_rollback(draw_plan(seed, servers));
    case Kind::kZones:
      return with_zones(draw_plan(seed, servers.value_or(7 + mix(seed) % 10)));
    case Kind::kDaemons:
      if (seed / 10 % 20 == 0) return draw_timed_daemons_plan(seed, servers);
      return with_daemons(draw_plan(seed, servers));
  }
  return draw_plan(seed, servers);
}

std::string SweepOptions::flags_for(uint64_t seed) const {
  std::string flags = fmt::format("--seeds {}", seed);
  if (servers) flags += fmt::format(" --servers {}", *servers);
  if (changes) return flags + " --changes";
  return kind ? fmt::format("{} --kind {}", flags, name(*kind)) : flags;
}

void Summary::add(const Plan& plan, Verdict verdict, Duration took) {
  Share& share = shares[class_of(plan)];
  ++share.seeds;
  share.simulated += verdict.simulated;
  share.took += took;
  if (verdict.figures.failover > share.worst.failover) share.slowest_failover_seed = verdict.seed;
  share.worst.add(verdict.figures);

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
      const Instant began = clock_now();
      const Plan plan = options.plan_for(seed);
      Verdict verdict = run(plan);
      const Duration took = clock_now() - began;
      lock.lock();
      summary.add(plan, std::move(verdict), took);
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
