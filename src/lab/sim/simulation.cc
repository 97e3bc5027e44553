#include "lab/sim/simulation.h"

#include "base/check.h"
#include "consensus/quorum.h"
#include "lab/sim/pileup.h"
#include "lab/sim/replica_run.h"
#include "lab/sim/rollback.h"

namespace tenure::sim {
namespace {

// The examination looks at every shard in every epoch.
constexpr uint32_t kMostShardsExamined = 10'000;

}  // namespace

Simulation::Simulation(Plan plan, Trace trace)
    : harness(std::move(plan), std::move(trace)),
      pod(harness),
      auditor(pod),
      clients(pod, auditor),
      nemesis_(pod),
      last_ballots_(harness.layout.groups()) {
  pod.hooks.posting = [this](ServerId process, ServerId memory, const memory::Request& request) {
    for (const memory::Op& op : request.ops) on_posting(process, memory, op.verb);
  };
  pod.hooks.acknowledging = [this](ServerId memory, const memory::Write& write) {
    if (write.to.space == pod::kNoticeSpace) return;
    disasters_.see(write);
    write.to.space.value == pod::kMapGroup.value ? map_auditor.acknowledged(memory, write)
                                                 : auditor.acknowledged(memory, write);
  };
  pod.hooks.adopting = [this](ServerId process, const pod::PodMap& map) {
    map_auditor.check_adopted(process, map);
  };
  pod.hooks.event = [this](ServerId process, Event event, GroupId group) {
    on_event(process, event, group);
  };
}

void Simulation::on_posting(ServerId process, ServerId memory, const memory::Verb& verb) {
  const bool is_known = !harness.is_forgotten(process) && !harness.is_forgotten(memory);
  const auto cue = [&](Cue moment) { nemesis_.cue(moment, process, memory); };
  if (const auto* grant = std::get_if<memory::Grant>(&verb)) {
    if (grant->space.value == pod::kMapGroup.value) map_auditor.asked(*grant);
    map_auditor.check_generation(process, *grant);
    cue(Cue::kGrant);
  } else if (std::holds_alternative<memory::Attach>(verb)) {
    if (is_known && harness.layout.cell_of(process) != harness.layout.cell_of(memory))
      cue(Cue::kRescue);
  } else if (const auto* read = std::get_if<memory::Read>(&verb)) {
    if (read->from.space == pod::kNoticeSpace) return;
    if (read->from.region == memory::Region::kBuffer1) cue(Cue::kTakeoverRead);
  } else if (std::holds_alternative<memory::Reconnect>(verb)) {
    return;
  } else if (const auto& write = std::get<memory::Write>(verb); write.guard) {
    const GroupId group(write.to.space.value);
    if (write.to.space == pod::kNoticeSpace) return;
    if (group == pod::kMapGroup) {
      // The process that posts it is most often a relay.
      if (map_auditor.posted(write)) cue(Cue::kChange);
      return;
    }
    const Proposal* proposal = auditor.posted(write);
    if (!auditor.log_oracle(group).has_vote(memory)) cue(Cue::kRefill);
    if (!proposal) return;
    consensus::Ballot& last = last_ballots_[group.value];
    if (std::exchange(last, proposal->ballot) != last) cue(Cue::kRewrite);
    cue(proposal->record.before == proposal->record.after ? Cue::kRecord : Cue::kChange);
  }
}

void Simulation::on_event(ServerId process, Event event, GroupId group) {
  if (event == Event::kBallot) {
    auditor.ballot_begun(group, process);
    nemesis_.cue(Cue::kBallot, process, {});
  } else if (event == Event::kRecordDecided) {
    nemesis_.cue(Cue::kDecided, process, {});
  } else if (event == Event::kRefusing) {
    auditor.refused(group);
  }
}

const std::deque<Watcher>& Simulation::start_server_watchers() {
  for (const ServerId id : pod.servers()) server_watchers_.emplace_back(pod, clients, id);
  return server_watchers_;
}

Stopwatch& Simulation::start_stopwatch() {
  harness.scheduler.run_for(kTimeToReturn - harness.plan.shape.epoch / 2);
  for (GroupId group; group.value < harness.layout.groups(); ++group) {
    TENURE_CHECK(auditor.settled(group) > Epoch(0));
  }
  clients.start_load();
  return stopwatch_.emplace(pod, auditor, clients);
}

void Simulation::go_through_incidents() {
  Incidents incidents(pod, map_auditor, start_stopwatch());
  for (const Incident& incident : harness.plan.incidents) incidents.go_through(incident);
  if (harness.failure()) return;
  if (harness.plan.shape.shards <= kMostShardsExamined) {
    expect_move();
    expect_change();
    return examine();
  }

  ReadBack read_back(pod, auditor, clients);
  const GroupId group(harness.rng.below(harness.layout.groups()));
  read_back.check(group, auditor.settled(group));
  read_back.await_answers();
  harness.scheduler.halt();
}

// For the epoch after the newest, wherever the clocks stand.
void Simulation::expect_move() {
  const GroupId group(0);
  harness.run_until(harness.epoch() + 1, harness.plan.shape.epoch / 2);
  const Epoch newest = auditor.settled(group);
  // A seal passes over a proposal that names the dead.
  std::vector<ServerId> live = pod.servers();
  std::erase_if(
      live, [&](ServerId id) { return !pod.process(id).running() || !auditor.sets.allows(0, id); });
  if (live.empty()) return harness.count("excused: no live candidate to move to");
  // A log that is ahead keeps its own pace, so its next seal may be at hand.
  for (const Epoch epoch : {newest + 1, newest + 2}) {
    clients.propose(pod.any_process(), epoch, {0}, /*at_once=*/false, /*strays=*/0,
                    harness.rng.among(live));
  }
  harness.scheduler.run_for(bounds_ahead_of_time(harness.plan).failover);
  if (auditor.values_in(group, auditor.settled(group))[0] == auditor.values_in(group, newest)[0]) {
    harness.fail("stall", "group {} takes no move after epoch {}", group, newest);
  }
}

// The pod map must have outlived the incidents too, with no operator's help.
void Simulation::expect_change() {
  stopwatch_->look_away_until(kNever);
  const uint64_t version = map_auditor.newest_version();
  human.change(pod.any_process(), pod::Drain{{harness.rng.among(pod.servers())}});
  harness.scheduler.run_for(3 * harness.plan.tuning.patience);
  if (map_auditor.newest_version() == version || harness.map_was_restarted) {
    harness.fail("stall", "the pod can no longer be changed");
  }
}

const ServedDaemons* Simulation::daemons_of_primary(uint32_t shard) const {
  const auto values = auditor.values_in_force(harness.layout.group_of_shard(shard));
  const uint32_t index = harness.layout.index_of_shard(shard);
  if (index >= values.size()) return nullptr;
  const auto found =
      std::ranges::find(served_, ServerId(values[index].primary), &ServedDaemons::server);
  return found == served_.end() ? nullptr : &*found;
}

// Some takeovers are stuck for good, and no resignation is ever withdrawn. A server without a
// daemon takes over nothing that has been reset to it.
bool Simulation::is_unconfirmed(uint32_t shard) const {
  if (served_.empty()) return false;
  const ServedDaemons* daemons = daemons_of_primary(shard);
  if (!daemons) return !auditor.sets.is_primarys(shard) && auditor.sets.set_of(shard).version > 0;
  const ServedDaemons::Run* run = daemons->served_run();
  if (!run || !run->held.contains(shard)) return !run;
  return !run->held.at(shard).is_reported || run->held.at(shard).is_resigned;
}

void Simulation::run_storm() {
  human.is_unconfirmed = std::bind_front(&Simulation::is_unconfirmed, this);
  primaries.are_homes_followed = [this](uint32_t shard) {
    const ServedDaemons* daemons = daemons_of_primary(shard);
    return daemons && daemons->served_run() && daemons->served_run()->follows_homes;
  };
  clients.start_load();
  primaries.start();
  const bool plans_moves =
      harness.plan.tuning.failback_after > 0ns || harness.plan.storm.changes > 0;
  if (harness.plan.load.hand_overs && plans_moves) releasers.start();
  provisioner.start();
  if (harness.plan.load.server_watchers) start_server_watchers();
  if (harness.plan.load.runs) {
    run_watchers_.emplace(pod, auditor, harness.rng.among(pod.servers())).start_runs_at_random();
    primaries.name_runs(std::bind_front(&RunWatchers::pick, &*run_watchers_));
  }
  if (harness.plan.load.serves && !harness.plan.tuning.keepalive) {
    const size_t count = harness.plan.load.keepers > 0 ? pod.servers().size() : 2;
    for (const ServerId id : Rng(mix(harness.plan.seed) + 43).sample(pod.servers(), count))
      served_.emplace_back(pod, auditor, clients, id).act_at_random();
  }
  for (uint32_t i = 0; i < harness.plan.load.watchers; ++i) {
    watchers_.emplace_back(pod, clients, Watcher::Behaviour::kRandom);
  }
  if (harness.plan.load.watchers > 0) follower_.emplace(pod, auditor, clients, true);
  // Some storms begin before the pod has found its feet.
  harness.scheduler.run_for(harness.plan.tuning.timeout * harness.rng.between(1, 6) / 2);
  for (const auto& [id, time] : harness.plan.storm.slow_disks) pod.memory(id).slow_disk(time);
  nemesis_.begin_storm();
  disasters_.begin_storm();
  human.begin_changes();
  upgrades.begin_storm();
  harness.scheduler.run_for(harness.plan.storm.length);
  disasters_.end_storm();
  nemesis_.end_storm();
  for (const auto& [id, time] : harness.plan.storm.slow_disks) pod.memory(id).slow_disk(0ns);
  // Timing is not stable until the last straggler is in.
  harness.scheduler.run_for(
      std::max(harness.plan.tuning.timeout, pod.wire.clear_at() - harness.now()));
}

void Simulation::examine() {
  clients.stop_load();
  primaries.stop();
  provisioner.stop();
  releasers.be_prompt();
  LivenessChecker liveness_checker(pod, auditor, clients, server_watchers_);
  if (follower_) liveness_checker.expect_on_time(*follower_);
  std::ranges::for_each(served_, &ServedDaemons::calm_down);
  liveness_checker.expect([this] {
    for (const ServedDaemons& daemons : served_) {
      if (std::string complaint = daemons.complaint(); !complaint.empty()) return complaint;
    }
    if (std::string complaint = upgrades.complaint(); !complaint.empty()) return complaint;
    if (harness.plan.storm.changes > 0) return human.complaint(!is_leaver_promised());
    if (harness.plan.storm.switches > 0) return human.complaint();
    if (pod.is_map_in_doubt) human.nudge();
    return std::string();
  });
  liveness_checker.examine();
  // A removal must wait for such a value. It then has the usual time to finish.
  if (is_leaver_promised() && !harness.failure()) {
    harness.count("removals that waited for a value decided at once");
    const Epoch last = harness.epoch() + pod::kMaxTicksAhead + 1;
    while (is_leaver_promised() && harness.epoch() <= last && !harness.failure())
      harness.scheduler.run_for(harness.plan.shape.epoch);
    liveness_checker.expect([this] { return human.complaint(); });
    liveness_checker.examine();
  }
  if (harness.plan.storm.changes > 0 && !harness.failure()) examine_lone_survivor(liveness_checker);
  if (harness.plan.storm.changes > 0 && !harness.failure())
    examine_among_few_memories(liveness_checker);
  if (harness.plan.storm.lasting_cut && !harness.failure()) {
    nemesis_.cut_for_good();
    liveness_checker.examine_under_cut();
  }
  harness.scheduler.halt();
}

bool Simulation::is_leaver_promised() const {
  for (const ServerId id : harness.layout.map().leaving()) {
    for (uint32_t shard = 0; shard < harness.most_shards; ++shard) {
      if (auditor.is_promised(shard, id)) return true;
    }
  }
  return false;
}

// It starts from its configuration, which is as old as the server.
void Simulation::examine_lone_survivor(LivenessChecker& liveness_checker) {
  // An addition that was left half decided may have been found just as the pod came to rest. It
  // cannot finish once the newcomers are dead, so it must do so first.
  if (harness.layout.map().has(pod::Standing::kJoining)) liveness_checker.examine();
  if (harness.failure()) return;
  const ServerId survivor = harness.rng.among(pod.servers());
  for (Process& process : pod.processes) process.crash();
  pod.process(survivor).empty_disk();
  pod.process(survivor).start();
  // It may find a removal of itself that a dead proposer left half decided. To finish that would
  // stop the last process, so it must go on settling, and the removal must wait for one that stays.
  const auto is_leaving = [this, survivor] {
    return !harness.is_forgotten(survivor) &&
           harness.layout.map().standing_of(survivor) == pod::Standing::kLeaving;
  };
  liveness_checker.expect(
      [this, is_leaving] { return human.complaint(/*changes_must_finish=*/!is_leaving()); });
  liveness_checker.examine();
  if (harness.failure() || !is_leaving()) return;

  harness.count("removals that waited for a process that stays");
  std::vector<ServerId> staying = pod.servers();
  std::erase_if(staying, [&](ServerId id) { return !harness.layout.map().stays(id); });
  pod.process(harness.rng.among(staying)).start();
  liveness_checker.expect([this] { return human.complaint(); });
  liveness_checker.examine();
}

// Only the groups' own memories stay up, and one process starts with a map of any age on its disk.
// That must do if the map names one of those memories, as the newest does.
void Simulation::examine_among_few_memories(LivenessChecker& liveness_checker) {
  std::set<ServerId> members;
  for (GroupId group; group.value < harness.layout.groups(); ++group) {
    const std::vector<ServerId> ids =
        consensus::memories_of(auditor.log_oracle(group).last_decided().record);
    members.insert(ids.begin(), ids.end());
  }
  for (Process& process : pod.processes) process.crash();
  for (Memory& memory : pod.memories) {
    if (memory.running() && !members.contains(memory.id())) memory.die(Death::kKilled);
  }

  std::vector<const pod::Layout*> will_do{&harness.layout};
  for (const pod::Layout& layout : harness.earlier_layouts) {
    const auto is_named = [&](ServerId id) {
      return id.value < layout.servers() && pod.memory(id).running();
    };
    // One that a restart of the log has forgotten is deleted from a disk.
    if (!harness.map_was_restarted && std::ranges::any_of(members, is_named)) {
      will_do.push_back(&layout);
    }
  }
  Process& survivor = pod.process(harness.rng.among(pod.servers()));
  const pod::PodMap& kept = harness.rng.among(will_do)->map();
  harness.note("p{} starts alone, with pod map {} on its disk", survivor.id(), kept.version);
  survivor.put_on_disk(kept);
  survivor.start();
  liveness_checker.expect({});
  liveness_checker.examine();
}

Verdict run(Plan plan, Trace trace) {
  Simulation simulation(std::move(plan), std::move(trace));
  Harness& harness = simulation.harness;
  try {
    const ThrowOnFailedCheck throwing;
    if (!harness.plan.burdens.empty()) {
      Pileup(simulation.pod, simulation.auditor, simulation.clients, simulation.human).go_through();
    } else if (harness.plan.kind == Kind::kRollbacks) {
      Rollback(simulation).go_through();
    } else if (harness.plan.kind == Kind::kReplicas) {
      ReplicaRun(simulation).go_through();
    } else if (harness.plan.incidents.empty()) {
      simulation.run_storm();
      simulation.examine();
    } else {
      simulation.go_through_incidents();
    }
  } catch (const std::exception& error) {
    harness.fail("crash", "{}", error.what());
  }
  for (Memory& memory : simulation.pod.memories) memory.hand_in_counters();
  const Machines& machines = simulation.pod.machines;
  if (machines.charge()) harness.count("milliseconds of CPU", machines.used() / 1ms);
  const Figures figures = simulation.take_figures();
  return {harness.plan.seed, harness.failure(), harness.now().time_since_epoch(),
          harness.digest(),  harness.tally(),   figures};
}

}  // namespace tenure::sim
