#include "lab/sim/run_watchers.h"

namespace tenure::sim {
namespace {

constexpr size_t kMostRuns = 12;

}  // namespace

void RunWatchers::start_run() {
  harness_.note("run {} of server {} starts", runs_.size(), process_.id());
  look_around(runs_.emplace_back(Run{runs_.size(), std::vector<Epoch>(harness_.layout.groups())}));
}

void RunWatchers::start_runs_at_random() {
  start_run();
  if (runs_.size() == kMostRuns) return;
  harness_.scheduler.after(rng_.between(0ns, 2 * harness_.plan.tuning.timeout),
                           [this] { start_runs_at_random(); });
}

std::optional<SetChanger::Run> RunWatchers::pick(ServerId server) {
  if (server != process_.id() || rng_.chance(0.2)) return std::nullopt;
  const Run& run = rng_.chance(0.5) ? runs_.back() : runs_[rng_.below(runs_.size())];
  return SetChanger::Run{~run.life, [this, &run] { return last_served_ != &run; }};
}

void RunWatchers::look_around(Run& run) {
  if (run.has_stopped) return;
  if (process_.running() && process_.life() != run.process_life) open(run);
  const bool is_newest = &run == &runs_.back();
  const pod::Tuning& tuning = harness_.plan.tuning;
  harness_.scheduler.after(rng_.between(0ns, is_newest ? tuning.heartbeat : 4 * tuning.timeout),
                           [this, &run] { look_around(run); });
}

void RunWatchers::open(Run& run) {
  run.process_life = process_.life();
  pod::WatchCall call{.primary = static_cast<int32_t>(process_.id().value),
                      .resume_after = run.reached,
                      .early = true,
                      .life = ~run.life};  // Unlike any that the server's KeepAlive has.
  for (GroupId group; group.value < run.reached.size(); ++group) call.groups.push_back(group);

  pod::WatchSink sink;
  sink.settled = [this, &run](const pod::SharedEpochs& batch) {
    for (const pod::SharedSettled& settled : batch) {
      const Epoch before = std::exchange(run.reached.at(settled->group.value), settled->epoch);
      if (before == Epoch(0)) check_tenures(*settled);
      told(run, settled->group, settled->epoch);
    }
    return true;
  };
  sink.failovers = [this, &run](const pod::SharedFailovers& batch) {
    for (const pod::SharedFailover& failover : batch) told(run, failover->group, failover->epoch);
    return true;
  };
  sink.lost = [this, &run](GroupId, Epoch) { begin_again(run); };
  sink.superseded = [&run](const pod::Rejection&) { run.has_stopped = true; };
  process_.call([this, &run, call = std::move(call), sink = std::move(sink)](pod::Node& node) {
    const auto accepted = node.watch(call, sink);
    if (accepted) return check_order(run);
    if (accepted.error().kind == pod::Rejection::Kind::kForgotten) return begin_again(run);
    run.has_stopped = true;
  });
}

void RunWatchers::check_order(Run& run) {
  last_served_ = &run;
  if (run.place == 0) run.place = ++runs_begun_;
  if (run.place == runs_begun_ || !process_.keeps_runs()) return;
  harness_.fail("fencing", "run {} of server {} was served after a newer had begun", run.life,
                process_.id());
}

void RunWatchers::check_tenures(const pod::Settled& first) {
  for (const uint32_t shard : first.shards) {
    if (!auditor_.is_in_tenure(shard, process_.id(), first.epoch - 1)) continue;
    harness_.fail("fencing",
                  "a run of server {} began in epoch {}, and shard {} has its old tenure",
                  process_.id(), first.epoch, shard);
  }
}

void RunWatchers::begin_again(Run& run) {
  std::ranges::fill(run.reached, Epoch(0));
  run.process_life = 0;
}

void RunWatchers::told(const Run& run, GroupId group, Epoch epoch) {
  harness_.count("epochs told to one run alone");
  const uint64_t first = told_to_.try_emplace({group, epoch}, run.life).first->second;
  if (first == run.life) return;
  harness_.fail("fencing", "runs {} and {} of server {} were both told of epoch {} of group {}",
                first, run.life, process_.id(), epoch, group);
}

}  // namespace tenure::sim
