#include "lab/bench/report/report.h"

#include <algorithm>

#include "base/clock.h"
#include "lab/bench/measure/distribution.h"

namespace tenure::bench {
namespace {

template <typename Item, typename Member>
std::vector<Elapsed> present(const std::vector<Item>& items, Member member) {
  std::vector<Elapsed> times;
  for (const Item& item : items) {
    if (item.*member) times.push_back(*(item.*member));
  }
  return times;
}

std::optional<Distribution> distribution_ms(const std::vector<Elapsed>& times) {
  std::vector<double> samples;
  for (const Elapsed& elapsed : times) samples.push_back(in_ms(elapsed.time));
  return distribution_of(std::move(samples));
}

uint32_t most(const std::vector<EpochTiming>& epochs, uint32_t EpochTiming::*count) {
  return epochs.empty() ? 0 : std::ranges::max(epochs, {}, count).*count;
}

std::optional<double> ratio(uint64_t part, uint64_t whole) {
  if (whole == 0) return std::nullopt;
  return static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace

uint64_t Report::missed_epochs() const {
  return std::ranges::count_if(epochs, &EpochTiming::missed);
}

uint32_t Report::shards_left_out() const { return most(epochs, &EpochTiming::shards_left_out); }

uint32_t Report::shards_without_primary() const {
  return most(epochs, &EpochTiming::shards_without_primary);
}

uint64_t Report::shards_failed_over() const {
  uint64_t sum = 0;
  for (const EpochTiming& one : epochs) sum += one.shards_failed_over;
  return sum;
}

std::optional<Distribution> Report::settle_ms() const {
  return distribution_ms(present(epochs, &EpochTiming::settle));
}

std::optional<Distribution> Report::failover_ms() const {
  return distribution_ms(present(faults, &FaultReport::failover));
}

std::optional<Distribution> Report::failover_at_tick_ms() const {
  return distribution_ms(present(faults, &FaultReport::failover_at_tick));
}

std::optional<Distribution> Report::failover_by_watch_ms() const {
  return distribution_ms(present(faults, &FaultReport::failover_by_watch));
}

std::optional<Distribution> Report::failover_at_servers_ms() const {
  return distribution_ms(present(faults, &FaultReport::failover_at_servers));
}

std::optional<Distribution> Report::writable_ms() const {
  return distribution_ms(present(faults, &FaultReport::writable));
}

std::optional<Distribution> Report::over_faults_ms(
    std::optional<Elapsed> FaultReport::*time) const {
  return distribution_ms(present(faults, time));
}

std::optional<uint64_t> Report::most_shards(uint32_t Unblocking::*count) const {
  std::optional<uint64_t> highest;
  for (const FaultReport& fault : faults) {
    if (fault.unblocking)
      highest = std::max<uint64_t>(highest.value_or(0), *fault.unblocking.*count);
  }
  return highest;
}

std::optional<Distribution> Report::repair_ms() const { return distribution_ms(repairs); }

std::optional<double> Report::reads_answered() const {
  return ratio(calls.reads_answered, calls.instances_read);
}

std::optional<double> Report::history_bytes_per_epoch() const {
  return history_bytes ? ratio(*history_bytes, epochs.size()) : std::nullopt;
}

uint64_t Report::unfinished() const {
  uint64_t count = server_watches.unfinished;
  for (const FaultReport& fault : faults) {
    const auto times = {fault.failover, fault.failover_by_watch, fault.failover_at_servers,
                        fault.writable};
    count += std::ranges::any_of(times, [](const auto& time) { return time && !time->finished; });
  }
  for (const auto& times : {present(epochs, &EpochTiming::settle), repairs}) {
    count += std::ranges::count(times, false, &Elapsed::finished);
  }
  return count;
}

FaultReport report_of(const Strike& strike, const Timing& timing, const Window& window) {
  FaultReport report{.fault = strike.fault,
                     .servers = strike.servers,
                     .at = strike.at - window.start,
                     .signalling = strike.signalling,
                     .failover = timing.failover(strike),
                     .failover_at_tick = timing.failover_at_tick(strike),
                     .failover_by_watch = timing.failover_by_watch(strike),
                     .failover_at_servers = timing.failover_at_servers(strike)};
  if (strike.undone) report.undone = *strike.undone - window.start;
  if (strike.fault.harm == scenario::Harm::kTear || strike.fault.harm == scenario::Harm::kHold) {
    report.caught_write = strike.caught_write;
  }
  return report;
}

void add_measures(Report& report, const Geometry& geometry, const Window& window,
                  std::span<const GroupTally> tallies, const FaultLog& faults, Instant end) {
  report.servers = geometry.servers();
  report.shards = geometry.shards;
  report.epoch = geometry.epoch;
  report.heartbeat = geometry.heartbeat;
  report.timeout = geometry.timeout;
  report.start = wall_now() - (clock_now() - window.start);
  report.length = window.end - window.start;
  std::ranges::copy(faults.errors, std::back_inserter(report.errors));
  for (const Target crashed : faults.crashes) {
    report.errors.push_back(fmt::format("the {} of server {} ended, though no fault had hit it",
                                        crashed.name(), crashed.server));
  }
  report.fault_lag = faults.worst_lag;

  const Timing timing(geometry, tallies, faults, end);
  for (const Strike& strike : faults.strikes) {
    report.faults.push_back(report_of(strike, timing, window));
  }
  uint64_t instances = 0;
  // A pod that runs behind and catches up afterwards has taken longer over the same instances.
  Instant done = geometry.tick_of(window.last() + 1);
  for (Epoch epoch = window.first; window.has(epoch); ++epoch) {
    const EpochTiming& one = report.epochs.emplace_back(timing.of(epoch));
    instances += one.shards_received;
    done = std::max(done, one.last_received);
  }

  GroupTally sum;
  for (const GroupTally& tally : tallies) {
    sum.moves += tally.moves;
    report.moves_preempted += tally.moves_preempted;
    report.shards_gone_home += tally.shards_gone_home;
    report.moves_home_called_off += tally.moves_home_called_off;
    report.most_epochs_ahead = std::max(report.most_epochs_ahead, tally.most_epochs_ahead);
    sum.timely_moves += tally.timely_moves;
    sum.timely_moves_won += tally.timely_moves_won;
    if (report.needless_failovers == 0)
      report.first_needless_failover = tally.first_needless_failover;
    report.needless_failovers += tally.needless_failovers;
  }
  report.instances_per_second = static_cast<double>(instances) / in_seconds(done - window.start);
  report.moves_per_second = static_cast<double>(sum.moves) / in_seconds(done - window.start);
  report.moves_on_time =
      ratio(sum.timely_moves_won, sum.timely_moves + report.calls.timely_moves_skipped);
}

void add_write_stalls(Report& report, const Geometry& geometry, std::span<const TenureNotes> told,
                      bool keep_sets, const FaultLog& faults, std::span<const CoreSample> cores,
                      Instant end) {
  if (told.empty() && !keep_sets) return;
  const auto unblocked = until_writable(geometry, told, keep_sets, faults, end, report.violations);
  const auto stalls = keep_sets ? find_stalls(geometry, told, faults, end)
                                : std::vector<std::optional<Stalls>>(unblocked.size());
  for (size_t strike = 0; strike < unblocked.size(); ++strike) {
    if (!unblocked[strike]) continue;
    FaultReport& fault = report.faults.at(strike);
    const Unblocking& times = fault.unblocking.emplace(*unblocked[strike]);
    const Instant at = faults.strikes[strike].at;
    fault.failover_at_daemons = times.gained;
    fault.cores = core_time_between(cores, at, at + times.writable.time);
    if (const auto& daemons = times.writable_phase.daemons)
      fault.cores_to_p90 = core_time_between(cores, at, at + daemons->p90);
    if (!stalls[strike]) continue;
    fault.writable = times.writable;
    fault.stall = stalls[strike]->longest;
    fault.skipped_stall = stalls[strike]->longest_skipped;
    fault.sets_full = stalls[strike]->sets_full;
  }
}

}  // namespace tenure::bench
