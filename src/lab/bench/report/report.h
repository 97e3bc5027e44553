// What a run has found. scenarios/README.md defines each figure.
#pragma once

#include "lab/bench/check/violations.h"
#include "lab/bench/load/callers.h"
#include "lab/bench/load/server_watchers.h"
#include "lab/bench/measure/core_time.h"
#include "lab/bench/measure/stalls.h"
#include "lab/bench/measure/timing.h"
#include "lab/bench/measure/usage.h"
#include "lab/bench/measure/writable.h"

namespace tenure::bench {

// Its times count from the first measured tick.
struct FaultReport {
  scenario::Fault fault;
  std::vector<ServerId> servers;
  Duration at{};
  std::optional<Duration> undone;
  Duration signalling{};
  std::optional<Elapsed> failover;
  std::optional<Elapsed> failover_at_tick;
  std::optional<Elapsed> failover_by_watch;
  std::optional<Elapsed> failover_at_servers;
  std::optional<bool> caught_write;  // Empty unless it is a tear or a hold.

  // These need stand-in daemons.
  std::optional<Elapsed> failover_at_daemons;
  std::optional<Unblocking> unblocking;
  // From the fault until the last, and until 90%, of the daemons had passed their last phase.
  std::optional<CoreTime> cores;
  std::optional<CoreTime> cores_to_p90;

  // These need daemons that keep their sets.
  std::optional<Elapsed> writable;
  std::optional<Elapsed> stall;
  std::optional<Elapsed> skipped_stall;
  std::optional<Elapsed> sets_full;
};

struct Report {
  std::string scenario;
  uint64_t seed = 0;
  uint32_t cores = 0;
  uint32_t servers = 0;
  uint32_t shards = 0;
  Duration epoch{};
  Duration heartbeat{};
  Duration timeout{};
  Duration length{};
  WallTime start;  // The first measured tick.
  // False for a pod that the bench did not start, unless it has a record of the faults. Then
  // nothing that depends on them is reported.
  bool knows_faults = true;

  Violations violations;
  // What else went wrong: a program crashed, or a fault could not be done or undone.
  std::vector<std::string> errors;

  std::vector<EpochTiming> epochs;
  std::vector<FaultReport> faults;
  std::vector<Elapsed> repairs;
  std::optional<Duration> reshard_time;  // Until every group had sealed by the change.
  std::optional<Duration> start_time;    // Until clients knew a primary of every shard.
  uint64_t needless_failovers = 0;
  std::string first_needless_failover;
  uint64_t moves_preempted = 0;
  uint64_t shards_gone_home = 0;
  uint64_t moves_home_called_off = 0;
  uint64_t most_epochs_ahead = 0;
  double instances_per_second = 0;
  double moves_per_second = 0;
  std::optional<double> moves_on_time;
  CallFigures calls;
  Counters counters;
  std::optional<uint64_t> history_bytes;  // Written in the measured time.
  std::optional<Traffic> traffic;         // In the measured time, and at its end.
  std::optional<Usage> usage;
  ServerWatchFigures server_watches;

  // Of the bench itself, to show that it did its work and was not the bottleneck.
  uint64_t entries_checked = 0;
  std::optional<uint64_t> copies_read_back;
  Duration checker_lag{};
  bool checkers_held_up = false;  // Some client had to wait for them.
  Duration fault_lag{};
  Usage own_usage;
  Duration stolen{};  // From all of this machine's cores, in the measured time.

  bool passed() const { return violations.count() == 0 && errors.empty(); }
  // Otherwise the pod had an easier load, or other faults, than the scenario asked for.
  bool bench_kept_up() const {
    return calls.worst_lag < epoch && fault_lag < epoch && !checkers_held_up;
  }
  uint64_t missed_epochs() const;
  uint32_t shards_left_out() const;
  uint32_t shards_without_primary() const;
  uint64_t shards_failed_over() const;
  std::optional<Distribution> settle_ms() const;
  std::optional<Distribution> failover_ms() const;
  std::optional<Distribution> failover_at_tick_ms() const;
  std::optional<Distribution> failover_by_watch_ms() const;
  std::optional<Distribution> failover_at_servers_ms() const;
  std::optional<Distribution> writable_ms() const;
  std::optional<Distribution> over_faults_ms(std::optional<Elapsed> FaultReport::*time) const;
  // The most of any fault. Empty without stand-in daemons.
  std::optional<uint64_t> most_shards(uint32_t Unblocking::*count) const;
  std::optional<Distribution> repair_ms() const;
  std::optional<double> reads_answered() const;
  std::optional<double> history_bytes_per_epoch() const;
  // Epochs, failovers, repairs and servers' watches that had not finished when the run ended.
  uint64_t unfinished() const;
};

// What has happened since the last Progress.
struct Progress {
  Duration elapsed{};
  uint64_t violations = 0;  // In all.
  std::vector<EpochTiming> epochs;
  std::vector<FaultReport> faults;
};

FaultReport report_of(const Strike& strike, const Timing& timing, const Window& window);
// Fills in all that follows from the watch and the faults, as they stood at `end`.
void add_measures(Report& report, const Geometry& geometry, const Window& window,
                  std::span<const GroupTally> tallies, const FaultLog& faults, Instant end);
// After that, adds what follows from the notes of the stand-in daemons, if there are any.
void add_write_stalls(Report& report, const Geometry& geometry, std::span<const TenureNotes> told,
                      bool keep_sets, const FaultLog& faults, std::span<const CoreSample> cores,
                      Instant end);

// Lines for a terminal.
std::string to_text(const Progress& progress);
std::string to_text(const FaultReport& fault);
std::string to_text(const Report& report);
std::string to_json(const Report& report);
// One page that needs nothing else.
std::string to_html(const Report& report);

}  // namespace tenure::bench
