#include "lab/bench/report/summary.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace tenure::bench {
namespace {

// Such as 1,250,000.
std::string grouped(double number) {
  std::string digits = fmt::format("{:.0f}", number);
  for (ptrdiff_t at = std::ssize(digits) - 3; at > 0; at -= 3) digits.insert(at, ",");
  return digits;
}

// Rounded down, so that only all of them makes 100%.
std::string percent(double share) { return fmt::format("{:.3f}%", std::floor(share * 1e5) / 1e3); }

std::string in_own_unit(double us) {
  if (us < 1000) return fmt::format("{:.1f} µs", us);
  return us < 1e6 ? fmt::format("{:.1f} ms", us / 1e3) : fmt::format("{:.2f} s", us / 1e6);
}

class Rows {
 public:
  void add(std::string label, std::string text, bool alarming = false) {
    rows_.push_back({std::move(label), std::move(text), alarming});
  }
  void add_bad(std::string label, uint64_t count) { add(label, grouped(count), count > 0); }
  void add_count(std::string label, std::optional<double> count) {
    if (count) add(label, grouped(*count));
  }
  void add_share(std::string label, std::optional<double> share) {
    if (share) add(label, percent(*share));
  }
  void add_times(std::string label, std::optional<Distribution> times, Duration unit) {
    if (!times) return;
    const auto text = [&](double count) { return in_own_unit(count * in_us(unit)); };
    add(label, fmt::format("p50 {:<9} p99 {:<9} max {}", text(times->p50), text(times->p99),
                           text(times->max)));
  }
  SummaryPart titled(std::string title) { return {std::move(title), std::move(rows_)}; }

 private:
  std::vector<SummaryRow> rows_;
};

void add_write_rows(Rows& rows, const Report& report) {
  const auto add_times = [&](const char* label, auto time) {
    rows.add_times(label, report.over_faults_ms(time), 1ms);
  };
  const auto add_shards = [&](const char* label, auto count, const char* why, bool alarming) {
    const uint64_t most = report.most_shards(count).value_or(0);
    if (most > 0) rows.add(label, fmt::format("up to {} shards {}", grouped(most), why), alarming);
  };
  add_times("failover at the daemons", &FaultReport::failover_at_daemons);
  add_times("until writable", &FaultReport::writable);
  add_shards("cut short", &Unblocking::shards_cut_short, "still waited when a fault was undone",
             true);
  add_shards("skipped", &Unblocking::shards_without_live_copy, "had no live copy", false);
  add_shards("of those", &Unblocking::shards_caught_short, "had a live home outside the set", true);
  add_shards("skipped", &Unblocking::shards_without_memories, "had no memory majority", false);
  add_times("longest write stall", &FaultReport::stall);
  add_times("of skipped shards", &FaultReport::skipped_stall);
  add_times("until sets are full", &FaultReport::sets_full);
}

SummaryPart main_job(const Report& report) {
  Rows rows;
  rows.add_bad("violations", report.violations.count());
  rows.add_bad("missed epochs", report.missed_epochs());
  rows.add_times("failover", report.failover_ms(), 1ms);
  rows.add_times("failover at every server", report.failover_at_servers_ms(), 1ms);
  add_write_rows(rows, report);
  rows.add_times("failover by a watch", report.failover_by_watch_ms(), 1ms);
  rows.add_times("failover at the tick", report.failover_at_tick_ms(), 1ms);
  rows.add_times("settle", report.settle_ms(), 1ms);
  rows.add_times("settle at every server", report.server_watches.settle_ms, 1ms);
  rows.add_times("repair", report.repair_ms(), 1ms);
  if (report.reshard_time) rows.add("shards changed in", in_own_unit(in_us(*report.reshard_time)));
  if (report.start_time) rows.add("served after", in_own_unit(in_us(*report.start_time)));
  if (report.unfinished() > 0) rows.add_bad("never finished", report.unfinished());
  rows.add("timeout", fmt::format("{:g} ms, with a beat every {:g} ms", in_ms(report.timeout),
                                  in_ms(report.heartbeat)));
  if (report.shards_failed_over() > 0) {
    rows.add_count("shards failed over", report.shards_failed_over());
    rows.add_count("most epochs ahead", report.most_epochs_ahead);
    rows.add_count("moves preempted", report.moves_preempted);
  }
  if (report.shards_gone_home > 0) rows.add_count("shards gone home", report.shards_gone_home);
  if (report.moves_home_called_off > 0)
    rows.add_count("moves home called off", report.moves_home_called_off);
  rows.add_count("shards without primary", report.shards_without_primary());
  if (!report.knows_faults) return rows.titled("Epochs");
  rows.add_count("shards left out", report.shards_left_out());
  rows.add_bad("needless failovers", report.needless_failovers);
  if (report.needless_failovers > 0) rows.add("for example", report.first_needless_failover);
  return rows.titled("Epochs and failover");
}

SummaryPart at_clients(const Report& report) {
  Rows rows;
  rows.add_count("instances a second", report.instances_per_second);
  rows.add_count("moves a second", report.moves_per_second);
  if (report.knows_faults) rows.add_share("moves on time", report.moves_on_time);
  rows.add_share("reads answered", report.reads_answered());
  rows.add_times("propose", report.calls.propose_us, 1us);
  rows.add_times("read", report.calls.read_us, 1us);
  return rows.titled("At clients");
}

SummaryPart in_servers(const Report& report) {
  const Counters& counters = report.counters;
  Rows rows;
  rows.add_times("commit", counters.commit_us, 1us);
  rows.add_times("memory operation", counters.memory_op_us, 1us);
  rows.add_times("message", counters.message_us, 1us);
  rows.add_times("between two pulses", counters.pulse_gap_us, 1us);
  rows.add_count("most remote accessors", counters.max_remote_accessors);
  rows.add_count("ballots", counters.ballots);
  rows.add_count("permission changes", counters.permission_changes);
  rows.add_count("stale writes refused", counters.stale_writes_refused);
  rows.add_count("torn records seen", counters.torn_records_seen);
  rows.add_count("history bytes an epoch", report.history_bytes_per_epoch());
  if (const auto& traffic = report.traffic) {
    const double server_seconds = report.servers * in_seconds(report.length);
    rows.add("each server",
             fmt::format("{} messages and {} memory requests a second, {} connections",
                         grouped(traffic->messages / server_seconds),
                         grouped(traffic->memory_requests / server_seconds),
                         grouped(1.0 * traffic->connections / report.servers)));
  }
  if (const auto& usage = report.usage) {
    rows.add("CPU", fmt::format("{:.2f} cores", usage->cpu_cores));
    rows.add("memory", fmt::format("{} MB at the peak; {} MB with shared pages counted once",
                                   grouped(usage->rss_mb), grouped(usage->pss_mb)));
  }
  return rows.titled("In the servers");
}

SummaryPart the_bench(const Report& report) {
  Rows rows;
  rows.add_count("answers checked", report.entries_checked);
  rows.add_count("copies read back", report.copies_read_back);
  rows.add(
      "most behind time",
      fmt::format("load {:.1f}   faults {:.1f}   checker {:.0f} ms", in_ms(report.calls.worst_lag),
                  in_ms(report.fault_lag), in_ms(report.checker_lag)),
      !report.bench_kept_up());
  rows.add("used", fmt::format("{:.2f} cores, {} MB", report.own_usage.cpu_cores,
                               grouped(report.own_usage.rss_mb)));
  rows.add("stolen by the host", fmt::format("{:.1f} s of CPU", in_seconds(report.stolen)));
  return rows.titled("The bench itself");
}

SummaryPart slowest_fault(const Report& report) {
  const auto time_of = [](const FaultReport& fault) {
    return fault.unblocking ? fault.unblocking->writable.time : Duration::min();
  };
  const auto slowest = std::ranges::max_element(report.faults, {}, time_of);
  if (slowest == report.faults.end() || !slowest->unblocking) return {};
  const Unblocking& times = *slowest->unblocking;
  Rows rows;
  const auto add_passing = [&](const char* label, const std::optional<Passing>& all) {
    if (!all) return;
    rows.add(label, fmt::format("p50 {:<6.1f} p90 {:<6.1f} p99 {:<6.1f} max {:.1f} ms, of {}",
                                in_ms(all->p50), in_ms(all->p90), in_ms(all->p99), in_ms(all->last),
                                grouped(all->count)));
  };
  add_passing("daemons heard", times.heard_phase.daemons);
  add_passing("daemons gained", times.gained_phase.daemons);
  add_passing("shards gained", times.gained_phase.shards);
  if (slowest->writable) {
    add_passing("daemons writable", times.writable_phase.daemons);
    add_passing("shards writable", times.writable_phase.shards);
  }
  if (times.last_daemon) {
    rows.add("the last daemon", fmt::format("that of server {}, with {} shards", *times.last_daemon,
                                            grouped(times.shards_of_last_daemon)));
  }
  if (const auto& cores = slowest->cores) {
    for (size_t user = 0; user < cores->users.size(); ++user) {
      rows.add(absl::StrReplaceAll(std::string(kCoreUserNames[user]), {{"_", " "}}),
               fmt::format("{} ms on a core, {} ms waiting for one",
                           grouped(in_ms(cores->users[user].running)),
                           grouped(in_ms(cores->users[user].waiting))));
    }
    rows.add("stolen by the host", grouped(in_ms(cores->stolen)) + " ms");
  }
  return rows.titled(fmt::format("The slowest fault, at {:.3f} s", in_seconds(slowest->at)));
}

}  // namespace

std::string headline(const Report& report) {
  return fmt::format("{} servers, {} shards, {} epochs of {:g} ms, seed {}, {} cores",
                     grouped(report.servers), grouped(report.shards), grouped(report.epochs.size()),
                     in_ms(report.epoch), report.seed, report.cores);
}

std::string verdict(const Report& report) {
  if (!report.passed()) return "FAILED";
  const uint64_t missed = report.missed_epochs();
  std::string text = missed == 0 ? "No violation, and no missed epoch."
                                 : fmt::format("No violation, but {} of {} epochs missed.", missed,
                                               report.epochs.size());
  if (report.bench_kept_up()) return text;
  return text + " The bench itself fell behind, so do not trust the figures.";
}

std::vector<SummaryPart> summarize(const Report& report) {
  std::vector parts{main_job(report), slowest_fault(report), at_clients(report), in_servers(report),
                    the_bench(report)};
  std::erase_if(parts, [](const SummaryPart& part) { return part.rows.empty(); });
  return parts;
}

std::string to_text(Elapsed elapsed) {
  return fmt::format("{}{:.1f} ms", elapsed.finished ? "" : "over ", in_ms(elapsed.time));
}

std::string outcome_of(const FaultReport& fault) {
  std::string text = fault.failover ? "failover " + to_text(*fault.failover) : "";
  if (fault.failover && fault.failover_at_tick->time != fault.failover->time) {
    text += fmt::format(" ({} at the tick)", to_text(*fault.failover_at_tick));
  }
  if (fault.writable) text += ", writable " + to_text(*fault.writable);
  if (fault.unblocking && fault.unblocking->shards_cut_short > 0)
    text += ", cut short by the undoing";
  if (fault.sets_full) text += ", sets full " + to_text(*fault.sets_full) + " after the return";
  if (fault.caught_write) {
    text += fmt::format("{}caught {} write", text.empty() ? "" : ", ",
                        *fault.caught_write ? "a" : "no");
  }
  return text;
}

}  // namespace tenure::bench
