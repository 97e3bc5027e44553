#include "lab/sim/replica_faults.h"

#include <fmt/ranges.h>

namespace tenure::sim {
namespace {

constexpr size_t kMostSnapshots = 6;

constexpr const char* kDataFaultNames[kKindsOfDataFault] = {
    "restart",           "restart a set", "pause",        "pause a server",
    "kill a process",    "hang a disk",   "cut",          "deafen",
    "break a stream",    "move",          "change homes", "shrink",
    "unmount all disks", "drain"};

}  // namespace

void ReplicaFaults::begin_storm() {
  is_storming_ = true;
  world_.on_critical_moment = [this](ServerId server, uint32_t shard) {
    if (harness_.now() < next_aim_ || !rng_.chance(world_.plan.aimed)) return;
    next_aim_ = harness_.now() + world_.plan.between_faults / 4;
    harness_.scheduler.after(rng_.across(10us, 5ms), [=, this] {
      const replica::Servers members = world_.members_of(shard);  // A deleted shard has none.
      strike(rng_.chance(0.5) || members.empty() ? server : rng_.among(members), shard);
    });
  };
  strike_at_random();
  for (const ServerId server : pod_.servers()) take_snapshots(server);
  add_and_remove(world_.plan.removals);
  if (world_.plan.loses_log)
    harness_.scheduler.after(rng_.between(100ms, harness_.plan.storm.length / 4),
                             [this] { lose_log(); });
}

void ReplicaFaults::end_storm() {
  is_storming_ = false;
  for (const auto& [number, undo] : std::exchange(undos_, {})) undo();
  for (const auto& daemon : world_.daemons) daemon->start();
}

void ReplicaFaults::strike_at_random() {
  harness_.scheduler.after(rng_.between(0ns, 2 * world_.plan.between_faults), [this] {
    if (!is_storming_) return;
    const ServerId server = rng_.among(pod_.servers());
    strike(server, rng_.below(harness_.plan.shape.shards));
    strike_at_random();
  });
}

void ReplicaFaults::strike(ServerId server, uint32_t shard) {
  if (!is_storming_ || harness_.layout.is_removed(server)) return;
  const DataFault fault = rng_.among(world_.plan.faults);
  const char* name = kDataFaultNames[static_cast<size_t>(fault)];
  harness_.count(fmt::format("data fault: {}", name));
  harness_.note("DATA FAULT {} (server {}, shard {})", name, server, shard);
  ReplicaDaemon& struck = daemon(server);
  Process& process = pod_.process(server);
  switch (fault) {
    case DataFault::kRestart:
      return restart(server);
    case DataFault::kRestartSet:
      for (const ServerId member : world_.members_of(shard)) restart(member);
      return;
    case DataFault::kPause:
      return for_a_while([&struck](int by) { struck.pause(by); });
    case DataFault::kPauseServer:
      process.pause();
      undo_later([&process] { process.resume(); });
      return for_a_while([&struck](int by) { struck.pause(by); });
    case DataFault::kKillProcess:
      if (!process.running()) return;
      process.crash();
      return undo_later([this, &process] {
        if (!harness_.layout.is_removed(process.id())) process.start();
      });
    case DataFault::kHangDisk:
      return for_a_while([&struck](int by) { struck.hang_disk(by); });
    case DataFault::kCut:
      return cut(server);
    case DataFault::kDeafen:
      return for_a_while([&struck](int by) { struck.deafen(by); });
    case DataFault::kBreakStream:
      return struck.break_stream();
    case DataFault::kMove:
      for (uint32_t moved = 0; moved < harness_.plan.shape.shards; ++moved) {
        if (moved != shard && !rng_.chance(0.4)) continue;
        world_.clients.propose(world_.informed_process(), harness_.epoch() + 1, {moved},
                               /*at_once=*/rng_.chance(0.5), /*strays=*/0);
      }
      return;
    case DataFault::kChangeHomes:
      return change_homes();
    case DataFault::kShrink:
      return shrink();
    case DataFault::kUnmountAll:
      return unmount_all();
    case DataFault::kDrain:
      return drain(server);
  }
}

void ReplicaFaults::undo_later(std::function<void()> undo) {
  undos_.emplace(++undos_given_, std::move(undo));
  harness_.scheduler.after(rng_.across(1ms, 8 * harness_.plan.tuning.timeout),
                           [this, number = undos_given_] {
                             if (const auto due = undos_.extract(number)) due.mapped()();
                           });
}

void ReplicaFaults::for_a_while(const std::function<void(int)>& change) {
  change(1);
  undo_later([change] { change(-1); });
}

void ReplicaFaults::restart(ServerId server) {
  if (are_disks_away_) return;
  daemon(server).crash();
  if (rng_.chance(world_.plan.bad_disks)) spoil_disk(server);
  if (rng_.chance(0.4)) return daemon(server).start();
  undo_later([this, server] { daemon(server).start(); });
}

void ReplicaFaults::spoil_disk(ServerId server) {
  const std::deque<ReplicaOracle::Disk>& snapshots = snapshots_[server];
  const bool is_blank = snapshots.empty() || rng_.chance(0.3);
  const ReplicaOracle::Disk older =
      is_blank ? ReplicaOracle::Disk(harness_.plan.shape.shards) : rng_.among(snapshots);
  for (uint32_t shard = 0; shard < older.size(); ++shard) {
    if (!world_.oracle.survives(shard, server, older[shard], world_.members_of(shard))) continue;
    const replica::Stamp& stamp = older[shard].stamp;
    harness_.note("shard {} of d{} goes back to token {}, version {}, write {}", shard, server,
                  stamp.token, stamp.version, stamp.last_write.count);
    harness_.count(stamp.is_blank() ? "replicas: blank copies" : "replicas: old copies");
    world_.oracle.note_bad_disk(shard, server, older[shard], world_.members_of(shard));
    world_.disks[server.value][shard] = older[shard];
  }
}

void ReplicaFaults::take_snapshots(ServerId server) {
  harness_.scheduler.after(rng_.across(4ms, 256ms), [this, server] {
    if (!is_storming_ || world_.plan.bad_disks == 0) return;
    std::deque<ReplicaOracle::Disk>& snapshots = snapshots_[server];
    if (snapshots.size() == kMostSnapshots)
      snapshots.erase(snapshots.begin() + rng_.below(kMostSnapshots));
    snapshots.push_back(world_.disks[server.value]);
    take_snapshots(server);
  });
}

// Every daemon restarts, and all or some run for a while without any copy of the shards that have
// been used. Nothing may be lost for that. A copy that has been filled meanwhile stays.
void ReplicaFaults::unmount_all() {
  if (std::exchange(are_disks_away_, true)) return;
  for (const auto& daemon : world_.daemons) daemon->crash();
  std::map<std::pair<size_t, uint32_t>, StoredCopy> away;
  const double share = rng_.among({0.3, 0.6, 1.0, 1.0});
  for (size_t disk = 0; disk < world_.disks.size(); ++disk) {
    if (!rng_.chance(share)) continue;
    harness_.note("the disk of d{} is not mounted", disk);
    for (uint32_t shard = 0; shard < harness_.plan.shape.shards; ++shard) {
      if (world_.oracle.has_answers(shard))
        away[{disk, shard}] = std::exchange(world_.disks[disk][shard], {});
    }
  }
  for (const auto& daemon : world_.daemons) daemon->start();
  undo_later([this, away] {
    are_disks_away_ = false;
    for (const auto& daemon : world_.daemons) daemon->crash();
    for (const auto& [place, copy] : away) {
      StoredCopy& present = world_.disks[place.first][place.second];
      if (present.stamp == replica::Stamp()) present = copy;
    }
    for (const auto& daemon : world_.daemons) daemon->start();
  });
}

void ReplicaFaults::cut(ServerId server) {
  const bool is_one_way = rng_.chance(0.3);
  for (const ServerId other : rng_.sample(pod_.servers(), rng_.between(1, 6))) {
    for (const auto& link : {std::pair(server, other), std::pair(other, server)}) {
      if (is_one_way && rng_.chance(0.5)) continue;
      const auto place = world_.cuts.insert(link);
      undo_later([this, place] { world_.cuts.erase(place); });
    }
  }
}

void ReplicaFaults::change_homes() {
  pod::Reshard reshard;
  for (uint32_t shard = 0; shard < harness_.plan.shape.shards; ++shard) {
    if (!rng_.chance(0.3)) continue;
    const auto homes = rng_.sample(pod_.servers(), rng_.among({1, 2, 2, 3, 3, 3}));
    harness_.note("shard {} is to have the homes {}", shard, fmt::join(homes, ","));
    reshard.candidates.add(shard, homes);
  }
  if (!reshard.candidates.empty()) simulation_.human.change(pod_.any_process(), std::move(reshard));
}

void ReplicaFaults::shrink() {
  for (uint32_t shard = 0; shard < harness_.plan.shape.shards; ++shard) {
    replica::Servers members = world_.members_of(shard);
    if (members.size() < 2 || !rng_.chance(0.3)) continue;
    members.erase(members.begin() + rng_.below(members.size()));
    simulation_.primaries.set(world_.informed_process(), std::nullopt,
                              {shard, Epoch(), world_.auditor.sets.set_of(shard).version, members});
  }
}

// An undrain would also call the removal off, and few would then be left.
void ReplicaFaults::drain(ServerId server) {
  using Check = pod::Drain::Check;
  if (server == leaver_) return;
  simulation_.human.change(pod_.any_process(),
                           pod::Drain{{server}, true, rng_.among({Check::kNone, Check::kFirst})});
  undo_later([this, server] {
    if (server != leaver_)
      simulation_.human.change(pod_.any_process(), pod::Drain{{server}, false});
  });
}

// The new server takes the old one's place under an id of its own, with a blank disk.
void ReplicaFaults::add_and_remove(uint32_t times) {
  if (times == 0) return;
  harness_.scheduler.after(rng_.between(0ns, harness_.plan.storm.length / 3), [=, this] {
    if (!is_storming_) return;
    if (leaver_ && !harness_.layout.is_removed(*leaver_)) return add_and_remove(times);
    if (pod_.servers().size() <= 3 || rng_.chance(0.5)) {
      const pod::Add add{{{RackId(rng_.below(3)), fmt::format("new-{}", times)}}};
      simulation_.human.change(pod_.any_process(), add);
    }
    remove_one(times);
  });
}

// The operator looks at no disk first, and takes whatever the pod lets go.
void ReplicaFaults::give_up(ServerId server) {
  const bool force = operators_rng_.chance(0.3);
  if (force) world_.forced.insert(server);
  const auto forget_refused = [this, server, force](const pod::Changed& changed) {
    if (force && changed.verdict == pod::Changed::Verdict::kRefused)
      world_.forced.erase(world_.forced.find(server));
  };
  world_.oracle.forget_bad_disks();
  if (operators_rng_.chance(0.6)) {
    leaver_ = server;
    return simulation_.human.change(pod_.any_process(), pod::Remove{{server}, force},
                                    forget_refused);
  }
  simulation_.human.change(pod_.any_process(), pod::Replace{.server = server, .force = force},
                           [this, forget_refused](const pod::Changed& changed) {
                             forget_refused(changed);
                             harness_.scheduler.after(0ns, [this] { swap_machines(); });
                           });
  look_for_swaps();
}

// A replacement may be decided though its caller is not told.
void ReplicaFaults::look_for_swaps() {
  swap_machines();
  harness_.scheduler.after(harness_.plan.tuning.timeout, [this] { look_for_swaps(); });
}

void ReplicaFaults::swap_machines() {
  for (const ServerId server : pod_.servers()) {
    const uint64_t machine = harness_.layout.map().machine_of(server);
    if (are_disks_away_ || machine <= machines_[server]) continue;
    machines_[server] = machine;
    harness_.count("replicas: machines replaced");
    daemon(server).crash();
    world_.take_disk(server);
    snapshots_.erase(server);
    if (pod_.process(server).machine() < machine) pod_.replace(server);
    daemon(server).start();
  }
}

void ReplicaFaults::remove_one(uint32_t times) {
  harness_.scheduler.after(rng_.across(4ms, 128ms), [=, this] {
    if (!is_storming_) return;
    const std::vector<ServerId> servers = pod_.servers();
    daemon(servers.back());
    const ServerId server = rng_.among(servers);
    if (servers.size() <= 3 || harness_.layout.map().is_in_flux()) return remove_one(times);
    give_up(server);
    add_and_remove(times - 1);
  });
}

bool ReplicaFaults::undrain_all() {
  const pod::PodMap& map = harness_.layout.map();
  std::vector<ServerId> drained;
  for (const ServerId server : pod_.servers()) {
    daemon(server);
    // That also calls off a replacement which has only begun.
    if (map.standing_of(server) == pod::Standing::kDrained ||
        (map.awaits_swap(server) && !map.awaits_new_machine(server)))
      drained.push_back(server);
  }
  if (!drained.empty() && harness_.now() >= next_change_) {
    next_change_ = harness_.now() + harness_.plan.tuning.patience;
    simulation_.human.change(pod_.any_process(), pod::Drain{drained, false});
  }
  return !drained.empty();
}

// One memory is off for a while, and then the others lose their disks. So the recovery gives up the
// changes of sets that were made meanwhile.
void ReplicaFaults::lose_log() {
  const GroupId group(0);
  const auto members = harness_.layout.first_memories(group);
  const ServerId survivor = rng_.among(members);
  harness_.note("m{} is off, and will be all that is left of the log", survivor);
  pod_.memory(survivor).die(Death::kKilled);
  harness_.scheduler.after(rng_.across(10ms, 320ms), [=, this] {
    for (const ServerId id : harness_.layout.first_memories(group)) {
      pod_.memory(id).die(Death::kKilled);
      pod_.memory(id).start(id == survivor ? Back::kIntact : Back::kEmpty);
    }
    recover_log();
  });
}

void ReplicaFaults::recover_log() {
  const GroupId group(0);
  if (world_.auditor.lost_through(group) != Epoch(0)) return;
  // The pod map's log may have gone back too, and the refusal then asks for a restart of the map.
  if (pod_.is_map_in_doubt) simulation_.human.nudge();
  pod_.recover(group, /*without_vouch=*/true);
  harness_.scheduler.after(2 * harness_.plan.tuning.timeout, [this] { recover_log(); });
}

}  // namespace tenure::sim
