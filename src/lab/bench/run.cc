#include "lab/bench/run.h"

#include <absl/synchronization/mutex.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "base/clock.h"
#include "base/cores.h"
#include "lab/bench/evaluators.h"
#include "lab/bench/faults/fault_clock.h"
#include "lab/bench/faults/fault_record.h"
#include "lab/bench/faults/schedule.h"
#include "lab/bench/load/last_trials.h"
#include "lab/bench/load/resharder.h"
#include "lab/bench/load/server_watchers.h"
#include "lab/bench/load/watchers.h"
#include "lab/bench/measure/repairs.h"
#include "memory/verbs.h"
#include "server/config/files.h"

namespace tenure::bench {
namespace {

constexpr Duration kPollPause = 20ms;
constexpr Duration kProgressPause = 1s;
// For clients to find their servers and receive the whole table.
constexpr Duration kWarmUpPatience = 60s;
// For the threads of the load and the faults to start.
constexpr Duration kHeadStart = 100ms;
// After the measured time, for what is still owed. What is owed even then counts against the pod.
constexpr Duration kDrainPatience = 10s;
constexpr uint32_t kMaxEvaluators = 8;
// Slewing moves both of a machine's clocks alike, so they part only by an error in reading them.
constexpr Duration kLeastClockStep = 1ms;

Geometry geometry_for(const scenario::Scenario& scenario, const System& system) {
  Geometry geometry = with_reshard(system.geometry(), scenario);
  geometry.has_server_watchers = scenario.server_watchers;
  return geometry;
}

class Run {
 public:
  Run(const scenario::Scenario& scenario, System& system, const RunOptions& options)
      : scenario_(scenario),
        system_(system),
        geometry_(geometry_for(scenario, system)),
        options_(options),
        seeds_(~scenario.seed),
        phases_(scenario, geometry_),
        evaluators_(geometry_, std::clamp(available_cores() / 4, 1U, kMaxEvaluators),
                    !options.fault_record.empty()) {}

  Result<Report> execute() {
    return begin_runs()
        .and_then([&] { return start_server_watchers(); })
        .and_then([&] { return connect_clients(); })
        .and_then([&] { return warm_up(); })
        .and_then([&] { return measure(); })
        .and_then([&] { return drain(); })
        .map([&] { return conclude(); });
  }

 private:
  // A run's beginning renews its server's tenures, which is no part of what is measured.
  Result<> begin_runs() {
    return geometry_.reshard.by_primaries ? system_.begin_runs() : Result<>();
  }

  // They go before the other clients. Clients in one program share gRPC's poller, and while a
  // thousand streams begin, the others would take their servers for dead.
  Result<> start_server_watchers() {
    if (!scenario_.server_watchers) return {};
    server_watchers_.emplace(geometry_, evaluators_.recorder());
    if (auto started = server_watchers_->start(system_); !started) return started;
    const Instant give_up = clock_now() + std::max(kWarmUpPatience, geometry_.epoch * 4);
    // For their first listings, and then for the epochs that those have held up.
    for (int round = 0; round < 2; ++round) {
      const Epoch next = geometry_.epoch_at(clock_now()) + 1;
      const Result<bool> had = await(give_up, [&] { return server_watchers_->have(next); });
      if (!had) return tl::unexpected(had.error());
      if (!*had) return fail("some server's watcher never got to epoch {}", next);
    }
    return {};
  }

  Result<> connect_clients() {
    auto calling = connect_callers(system_, scenario_, options_.callers, seeds_.next());
    if (!calling) return tl::unexpected(calling.error());
    callers_.emplace(std::move(*calling), evaluators_.recorder(), geometry_.servers());
    auto watching = connect_watchers(system_, options_.watchers, seeds_.next());
    if (!watching) return tl::unexpected(watching.error());
    watchers_.emplace(std::move(*watching), system_, evaluators_.recorder(), seeds_.next());
    return watchers_->keep_table();
  }

  // Until clients hold an epoch that ticked after they began, and a live primary for every shard.
  Result<> warm_up() {
    const Epoch fresh = geometry_.epoch_at(clock_now()) + 1;
    const Instant give_up = geometry_.tick_of(fresh) + kWarmUpPatience;
    const Result<bool> warm = await(give_up, [&] { return complete_through(fresh); });
    if (!warm) return tl::unexpected(warm.error());
    if (*warm && options_.started_at) report_.start_time = clock_now() - *options_.started_at;
    if (*warm) return {};
    return fail("after {:.0f} s, clients still lack an epoch or a primary of some shard",
                in_seconds(kWarmUpPatience));
  }

  Result<> measure() {
    const Duration lead = std::max(geometry_.epoch, FaultClock::lead_time(scenario_)) + kHeadStart;
    window_ = Window::of(geometry_, geometry_.epoch_at(clock_now() + lead) + 1, scenario_.length);
    next_to_show_ = window_.first;
    evaluators_.set_window(window_);
    callers_->start(Moves(geometry_, phases_, window_, seeds_.next()),
                    Reads(geometry_, phases_, window_, seeds_.next()));
    if (system_.machines() && system_.placement()) start_faults();
    if (scenario_.reshard) {
      resharder_.emplace(geometry_, system_, *callers_, evaluators_.recorder(), window_,
                         window_.start + scenario_.reshard->at, seeds_.next());
    }
    if (const auto waited = pass_time(window_.start - kPollPause); !waited) return waited;

    Internals* internals = system_.internals();
    UsageMeter own_usage([] { return std::vector{::getpid()}; });
    const Duration stolen_before = stolen_time();
    std::optional<UsageMeter> usage;
    if (internals) {
      internals->start_counting();
      usage.emplace([=] { return internals->pids(); });
    }
    if (const auto waited = pass_time(window_.end); !waited) return waited;
    if (internals) {
      const Counters counters = internals->counters();
      report_.history_bytes = counters.history_bytes;
      report_.traffic = counters.traffic;
      report_.usage = usage->finish();
    }
    report_.stolen = stolen_time() - stolen_before;
    report_.own_usage = own_usage.finish();
    return {};
  }

  // Even without faults, the clock looks out for crashes.
  void start_faults() {
    faults_.emplace(scenario_, system_, window_.start, [this](const Conditions& conditions) {
      callers_->set_live(conditions.live);
      if (server_watchers_) server_watchers_->set_live(conditions.live);
      return evaluators_.recorder().record(conditions);
    });
    if (!system_.internals()) return;
    repairs_.emplace(
        *system_.internals(), [this] { return faults_->log(); },
        scenario_.pod.replace_after_ms * 1ms);
    if (!scenario_.pod.keepalive || scenario_.faults.empty()) return;
    std::vector<Instant> due;
    for (const Occurrence& next : schedule(scenario_)) due.push_back(window_.start + next.at);
    cores_.emplace(*system_.internals(), std::move(due));
  }

  Result<> pass_time(Instant until) {
    Instant next_progress = std::max(clock_now(), window_.start) + kProgressPause;
    while (clock_now() < until) {
      const auto passed =
          watchers_->set_slow(scenario_.load_at(clock_now() - window_.start).slow_watchers)
              .and_then([&] { return pause(until); });
      if (!passed) return passed;
      if (clock_now() < next_progress || !options_.on_progress) continue;
      next_progress += kProgressPause;
      options_.on_progress(progress());
    }
    return {};
  }

  Result<> drain() {
    const Instant give_up = clock_now() + std::max(kDrainPatience, geometry_.epoch * 4);
    const auto repairing = [&] {
      return repairs_ &&
             (faults_->owes_a_fault() ||
              !std::ranges::all_of(repair_times(fault_log(), repairs_->mended(), clock_now()),
                                   &Elapsed::finished));
    };
    const Result<bool> paid = await(give_up, [&] {
      return callers_->figures().in_flight == 0 && complete_through(window_.last()) && !repairing();
    });
    if (!paid) return tl::unexpected(paid.error());
    if (!server_watchers_) return {};
    // What servers' watchers were told is checked against what the others were.
    const Epoch newest = server_watchers_->stop();
    return await(give_up, [&] { return received_through(newest); }).map([](bool) {});
  }

  void conclude_reshard() {
    const Result<Duration> took = resharder_->stop();
    if (!took) return report_.errors.push_back(took.error());
    report_.reshard_time = *took;
    if (!complete_through(window_.last())) {
      report_.errors.emplace_back("after the shards were changed, some lack a live primary");
    }
  }

  // Only the groups that can be asked are waited for.
  Unanswered read_history_again(const FaultLog& faults) {
    const Instant now = clock_now();
    const std::vector<bool> able = able_groups(geometry_, faults, {now, now});
    std::vector<Epoch> newest = evaluators_.newest_received();
    for (uint32_t group = 0; group < geometry_.groups; ++group) {
      if (!able[group]) newest[group] = Epoch(0);
    }
    return read_history(geometry_, *callers_, newest, now + kDrainPatience);
  }

  Result<FaultLog> take_in_fault_record(Instant end) {
    const Result<std::string> text = server::read_text(options_.fault_record);
    if (!text) return tl::unexpected(text.error());
    std::istringstream lines(*text);
    return read_fault_record(lines, options_.fault_record, geometry_.servers())
        .map([&](std::vector<Strike> strikes) {
          // A record may cover many runs.
          std::erase_if(strikes, [&](const Strike& strike) { return strike.at > end; });
          evaluators_.measure_again(window_, conditions_of(strikes, geometry_));
          return log_of(std::move(strikes),
                        membership_of(*system_.placement(), geometry_.groups, kLongAgo),
                        scenario_.pod.durability);
        });
  }

  // Epochs tick by the wall clock, and the bench judges them by the monotonic one. It does not
  // follow a step, since it cannot know when each server saw it.
  void check_own_clock() {
    const Now now = read_clocks();
    const Duration step = (now.wall - began_.wall) - (now.instant - began_.instant);
    if (std::chrono::abs(step) < kLeastClockStep + geometry_.clock_error) return;
    report_.errors.push_back(fmt::format(
        "this machine's clock was stepped by {:+.0f} ms during the run, so settle times "
        "and the rules that go by ticks cannot be trusted",
        in_ms(step)));
  }

  Report conclude() {
    if (resharder_) conclude_reshard();
    if (faults_ && faults_->owes_a_fault()) {
      report_.errors.emplace_back("a fault waited for repairs until the run was over");
    }
    if (faults_) faults_->stop();
    FaultLog faults = fault_log();
    const Mended mended = repairs_ ? repairs_->mended() : Mended{};
    const Instant end = clock_now();
    repairs_.reset();
    const std::vector<CoreSample> core_samples =
        cores_ ? cores_->finish() : std::vector<CoreSample>();
    Internals* internals = system_.internals();
    if (internals) report_.counters = internals->counters();
    report_.calls = callers_->figures();

    const Unanswered unanswered =
        options_.keeps_history ? read_history_again(faults) : Unanswered{};
    const bool readable = internals && internals->can_read_back();
    if (readable) tempt_leaders(geometry_, system_, *callers_);
    // Clients listen to the last, so that the memories are also held to the very last report.
    if (internals) internals->halt();
    callers_->stop();
    watchers_->stop();
    evaluators_.finish();
    check_own_clock();
    if (readable)
      report_.copies_read_back = evaluators_.read_back(system_, still_lacking(faults, mended));

    report_.knows_faults = system_.machines() != nullptr;
    if (!options_.fault_record.empty()) {
      const Result<FaultLog> recorded = take_in_fault_record(end);
      report_.knows_faults = recorded.has_value();
      faults = recorded ? *recorded : FaultLog{.errors = {recorded.error()}};
    }

    report_.violations = evaluators_.violations();
    check_settling(geometry_, evaluators_.tallies(), faults, window_.last(), end,
                   report_.violations);
    check_answering(geometry_, faults, unanswered, report_.violations);
    if (server_watchers_) {
      report_.server_watches = server_watchers_->conclude(evaluators_, window_, report_.violations);
    }
    if (const auto most = report_.counters.max_remote_accessors;
        most > memory::kMaxRemoteAccessors) {
      report_.violations.add(Rule::kAccessors, "a memory had {} remote accessors", *most);
    }
    report_.scenario = scenario_.name;
    report_.seed = scenario_.seed;
    report_.cores = available_cores();
    report_.repairs = repair_times(faults, mended, end);
    report_.entries_checked =
        evaluators_.entries_checked() + report_.server_watches.entries_checked;
    report_.checker_lag = evaluators_.recorder().worst_lag();
    report_.checkers_held_up = evaluators_.recorder().has_held_up();
    add_measures(report_, geometry_, window_, evaluators_.tallies(), faults, end);
    if (internals || options_.tenure_notes) {
      add_write_stalls(report_, geometry_,
                       internals ? internals->tenure_notes() : options_.tenure_notes(),
                       scenario_.keep_sets, faults, core_samples, end);
    }
    // A record of faults may begin before the run.
    std::erase_if(report_.faults, [](const FaultReport& fault) { return fault.at < 0ms; });
    return std::move(report_);
  }

  Progress progress() {
    const FaultLog faults = fault_log();
    Progress progress{.elapsed = clock_now() - window_.start,
                      .violations = evaluators_.violations().count()};
    evaluators_.look(faults, [&](const Timing& timing) {
      // An epoch is shown once it has had all of its time.
      const Epoch due = std::min(geometry_.epoch_at(clock_now()) - 1, window_.last());
      for (; next_to_show_ <= due; ++next_to_show_)
        progress.epochs.push_back(timing.of(next_to_show_));
      for (; strikes_shown_ < faults.strikes.size(); ++strikes_shown_) {
        const FaultReport fault = report_of(faults.strikes[strikes_shown_], timing, window_);
        if (fault.failover && !(fault.failover->finished && fault.failover_at_tick->finished))
          break;
        progress.faults.push_back(fault);
      }
    });
    return progress;
  }

  FaultLog fault_log() { return faults_ ? faults_->log() : FaultLog{}; }

  bool received_through(Epoch epoch) {
    bool received = false;
    evaluators_.look(fault_log(),
                     [&](const Timing& timing) { received = timing.received_through(epoch); });
    return received;
  }

  bool complete_through(Epoch epoch) {
    if (server_watchers_ && !server_watchers_->have(epoch)) return false;
    bool complete = false;
    evaluators_.look(fault_log(), [&](const Timing& timing) {
      // Of a pod that it did not start, the bench does not know who is live.
      complete =
          timing.received_through(epoch) && (!system_.machines() || timing.all_primaries_live());
    });
    return complete;
  }

  // Yields whether it came true in time.
  Result<bool> await(Instant give_up, const std::function<bool()>& condition) {
    while (!condition()) {
      if (clock_now() > give_up) return false;
      if (const auto paused = pause(); !paused) return tl::unexpected(paused.error());
    }
    return true;
  }

  Result<> pause(Instant at_most_until = kNever) {
    if (repairs_) faults_->note(repairs_->mended());
    std::this_thread::sleep_until(std::min(clock_now() + kPollPause, at_most_until));
    if (options_.interrupted && options_.interrupted()) return fail("interrupted");
    return {};
  }

  const scenario::Scenario& scenario_;
  System& system_;
  const Geometry geometry_;
  const RunOptions& options_;
  const Now began_ = read_clocks();
  Random seeds_;
  Phases phases_;
  Window window_;
  Report report_;
  Epoch next_to_show_;
  size_t strikes_shown_ = 0;

  // Each of these has threads that use those before it.
  Evaluators evaluators_;
  std::optional<Callers> callers_;
  std::optional<Resharder> resharder_;
  std::optional<Watchers> watchers_;
  std::optional<ServerWatchers> server_watchers_;
  std::optional<FaultClock> faults_;
  std::optional<RepairWatch> repairs_;
  std::optional<CoreSampler> cores_;
};

}  // namespace

Result<Report> run(const scenario::Scenario& scenario, System& system, const RunOptions& options) {
  if (!scenario.faults.empty() && (!system.machines() || !system.placement())) {
    return fail("the bench injects faults only into a pod that it has started");
  }
  // Debian's Abseil looks for deadlocks under one global lock whenever gRPC takes a mutex. A dozen
  // busy clients would do little else than wait for it.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  return std::make_unique<Run>(scenario, system, options)->execute();
}

}  // namespace tenure::bench
