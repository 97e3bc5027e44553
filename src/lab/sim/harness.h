#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "lab/sim/plan.h"
#include "lab/sim/rng.h"
#include "lab/sim/scheduler.h"
#include "lab/sim/zone_oracle.h"
#include "pod/layout.h"
#include "pod/world.h"

namespace tenure::sim {

struct Failure {
  // The check that failed, such as "agreement", "promise 2" or "stall".
  std::string check;
  std::string detail;
};

// How often each thing happened, by name.
using Tally = std::map<std::string, uint64_t, std::less<>>;

struct Trace {
  // Takes one line at a time. Empty: no trace.
  std::function<void(std::string_view)> sink;
  // Whether to show every memory operation and every call too.
  bool verbose = false;
};

// What all parts of one run share: its plan, its time, its random numbers and its verdict.
class Harness {
 public:
  explicit Harness(Plan plan, Trace trace = {});

  const Plan plan;
  // Of the processes that start from now on.
  pod::Cores cores{plan.works_at_once};
  pod::Layout layout;  // By the newest map that any process has gone by.
  std::vector<pod::Layout> earlier_layouts;
  ZoneOracle zones{layout.map(), plan.shape.replicas};
  // In any of them: a restart of the map may forget some.
  uint32_t most_shards = plan.shape.shards;
  // The servers that the pod has chosen for shards before it added them, in place of drawn ones.
  std::set<std::pair<uint32_t, ServerId>> born_with;
  bool map_was_restarted = false;
  Scheduler scheduler;
  Rng rng;

  Instant now() const { return scheduler.now(); }
  // What a clock that is right would show.
  WallTime wall() const { return plan.shape.genesis + now().time_since_epoch(); }
  Epoch epoch() const { return layout.epoch_at(wall()); }
  Instant tick_of(Epoch epoch) const { return Instant(layout.tick_of(epoch) - plan.shape.genesis); }
  void run_until(Epoch epoch, Duration after_tick) {
    scheduler.run_for(tick_of(epoch) + after_tick - now());
  }

  // Called whenever a program or a link fails or comes back.
  std::function<void()> on_fault = [] {};

  // Whether this run of the server's storage daemon says that it keeps its sets.
  bool draws_keeper(ServerId server, uint64_t run) {
    const bool keeps = Rng(mix(plan.seed + server.value) + run).chance(plan.load.keepers);
    if (keeps) keepers_.insert(server);
    return keeps;
  }
  bool has_had_keeper(ServerId server) const { return keepers_.contains(server); }

  // A restart of the map may forget servers that were added.
  bool is_forgotten(ServerId id) const { return id.value >= layout.servers(); }

  template <typename... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    if (trace_.sink) write_line(fmt::format(format, std::forward<Args>(args)...));
  }
  bool verbose() const { return trace_.verbose; }

  // Ends the run. Only the first failure is kept.
  template <typename... Args>
  void fail(std::string_view check, fmt::format_string<Args...> format, Args&&... args) {
    keep_failure({std::string(check), fmt::format(format, std::forward<Args>(args)...)});
  }
  const std::optional<Failure>& failure() const { return failure_; }

  void count(std::string_view what, uint64_t times = 1);
  const Tally& tally() const { return tally_; }

  // Two runs that differ in anything that was absorbed, or in when, have different digests.
  void absorb(uint64_t fact) { digest_ = mix(digest_ + fact) + now().time_since_epoch().count(); }
  uint64_t digest() const { return digest_; }

 private:
  void write_line(std::string_view text);
  void keep_failure(Failure failure);

  Trace trace_;
  std::optional<Failure> failure_;
  Tally tally_;
  std::set<ServerId> keepers_;
  uint64_t digest_ = 0;
};

}  // namespace tenure::sim
