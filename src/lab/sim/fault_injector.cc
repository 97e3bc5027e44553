#include "lab/sim/fault_injector.h"

#include "lab/sim/trace_text.h"

namespace tenure::sim {

void FaultInjector::end_storm() {
  storming_ = false;
  for (const auto& [number, undo] : std::exchange(undos_, {})) undo();
}

void FaultInjector::strike(Fault fault, Aim aim) {
  if (harness_.is_forgotten(aim.process) || harness_.is_forgotten(aim.memory)) return;
  harness_.count(fmt::format("fault: {}", name(fault)));
  harness_.note("FAULT {} (p{}, m{})", name(fault), aim.process, aim.memory);
  if (harness_.plan.tuning.keepalive && rng_.chance(0.6)) stop_daemons(aim.process);
  if (const double chance = harness_.plan.storm.failed_reads; chance > 0 && rng_.chance(chance)) {
    fail_reads(aim.memory);
  }
  Memory& memory = pod_.memory(aim.memory);
  switch (fault) {
    case Fault::kKillProcess:
      if (rng_.chance(0.6)) return kill_process(aim.process);
      for (const ServerId id : with_company(aim.process)) kill_process(id);
      return;
    case Fault::kPauseProcess:
      return pause_process(aim.process);
    case Fault::kHoldWrites:
      return hold_writes(aim.process);
    case Fault::kKillMemory:
      return kill_memory(aim.memory, Death::kKilled);
    case Fault::kStopMemory:
      return kill_memory(aim.memory, Death::kShutDown);
    case Fault::kPauseMemory:
      memory.pause();
      return undo_later([&memory] { memory.resume(); });
    case Fault::kTearWrite:
      return tear_write(aim.memory);
    case Fault::kPowerCut:
      return cut_power(with_company(rng_.among({aim.process, aim.memory})));
    case Fault::kBlackout:
      return cut_power(pod_.servers());
    case Fault::kKillCell:
      return kill_cell(harness_.layout.cell_of(aim.memory));
    case Fault::kMassacre:
      for (const ServerId id : rng_.sample(pod_.servers(), pod_.processes.size() - 1)) {
        kill_process(id);
      }
      return;
    case Fault::kFullDisk:
      memory.set_disk(memory::Access::kFailed);
      return undo_later([&memory] { memory.set_disk(memory::Access::kDone); });
    case Fault::kStallDisk:
      memory.stall_next_write();
      if (rng_.chance(0.7)) pause_process(aim.process);
      return undo_later([&memory] { memory.set_disk(memory::Access::kDone); });
    case Fault::kRot:
      if (may_wipe()) memory.rot();
      return;
    case Fault::kCut:
      return undo_later([this, handle = cut(rng_.among({aim.process, aim.process, aim.memory}))] {
        harness_.note("a cut heals");
        pod_.wire.heal(handle);
      });
    case Fault::kSlow: {
      const ServerId id = rng_.among({aim.process, aim.memory});
      pod_.wire.slow(id, rng_.across(200us, 2 * harness_.plan.tuning.timeout));
      return undo_later([this, id] { pod_.wire.slow(id, 0ns); });
    }
    case Fault::kSkew:
      return harness_.plan.storm.wild_clocks ? skew_wildly(aim) : skew(aim.process);
    case Fault::kHangHost:
      memory.set_hung(true);
      return undo_later([&memory] { memory.set_hung(false); });
    case Fault::kRecovery:
      return intervene(GroupId(rng_.below(harness_.layout.groups())));
  }
}

// The choice draws no random number, so that it leaves the rest of the seed's storm as it is.
void FaultInjector::intervene(GroupId group) {
  const uint64_t choice = mix(harness_.plan.seed + ++interventions_) % 4;
  choice == 0 ? pod_.vouch()
              : pod_.recover(group, /*without_vouch=*/choice > 1, pod_.first_words());
}

void FaultInjector::undo_later(Undo undo) {
  const Duration timeout = harness_.plan.tuning.timeout;
  const Duration length =
      rng_.chance(0.25) ? rng_.across(100us, timeout) : rng_.between(timeout, 5 * timeout);
  undo_after(length, std::move(undo));
}

void FaultInjector::undo_after(Duration length, Undo undo) {
  undos_.emplace(++undos_given_, std::move(undo));
  harness_.scheduler.after(length, [this, number = undos_given_] {
    if (const auto due = undos_.extract(number)) due.mapped()();
  });
}

// The server alone, with its rack, with its cell, with its zone, or with others at random.
std::vector<ServerId> FaultInjector::with_company(ServerId server) {
  const pod::Layout& layout = harness_.layout;
  const uint32_t kind = rng_.below(6);
  const bool has_zones = !layout.shape().labels.listed.empty();
  std::vector<ServerId> company = pod_.servers();
  std::erase_if(company, [&](ServerId other) {
    return other != server && !(kind == 0 && layout.rack_of(other) == layout.rack_of(server)) &&
           !(kind == 1 && layout.cell_of(other) == layout.cell_of(server)) &&
           !(kind == 4 && has_zones && layout.zone_of(other) == layout.zone_of(server)) &&
           !((kind == 2 || kind == 3) && rng_.chance(0.35));
  });
  return company;
}

void FaultInjector::kill_process(ServerId id) {
  Process& process = pod_.process(id);
  if (!process.running()) return;
  rng_.chance(0.5) ? process.exit() : process.crash();
  undo_later([&process] { process.start(); });
}

// Some never come back.
void FaultInjector::stop_daemons(ServerId near) {
  const Trouble how =
      rng_.among({Trouble::kDaemonsHang, Trouble::kDaemonsExit, Trouble::kDaemonsLeave});
  harness_.count(fmt::format("fault: {}", name(how)));
  for (const ServerId id : with_company(rng_.among({near, rng_.among(pod_.servers())}))) {
    pod_.daemon(id).stop(how);
    if (rng_.chance(0.9)) undo_later([=, this] { pod_.daemon(id).undo(how); });
  }
}

// A rescuer that falls silent keeps the one free place, so the next has to evict.
void FaultInjector::kill_cell(CellId cell) {
  const Duration timeout = harness_.plan.tuning.timeout;
  for (const ServerId id : harness_.layout.servers_in(cell)) {
    Process& process = pod_.process(id);
    process.crash();
    undo_after(rng_.between(3 * timeout, 9 * timeout), [&process] { process.start(); });
  }
  harness_.scheduler.after(rng_.between(timeout, 4 * timeout), [this] {
    if (!storming_) return;
    const Fault fault = rng_.among({Fault::kKillProcess, Fault::kPauseProcess, Fault::kCut});
    strike(fault, {last_contender_, last_contender_});
  });
}

void FaultInjector::pause_process(ServerId id) {
  Process& process = pod_.process(id);
  const bool is_only_loop = rng_.chance(0.25);
  if (is_only_loop) harness_.note("only the loop of p{} stands still", id);
  is_only_loop ? process.hang() : process.pause();
  undo_later([this, &process, is_only_loop] {
    harness_.note("p{} resumes", process.id());
    is_only_loop ? process.unhang() : process.resume();
  });
}

// The writes may land before the process resumes, long after, or in another life of it.
void FaultInjector::hold_writes(ServerId id) {
  Process& process = pod_.process(id);
  process.hold_writes();
  rng_.chance(0.3) ? kill_process(id) : pause_process(id);
  undo_later([this, &process] {
    if (!process.release_writes()) return;
    harness_.note("the held writes of p{} go on", process.id());
    harness_.count("held writes landed late");
  });
}

void FaultInjector::kill_memory(ServerId id, Death death) {
  pod_.memory(id).die(death);
  undo_later([this, id] { revive_memory(id); });
}

void FaultInjector::revive_memory(ServerId id, Back back) {
  Memory& memory = pod_.memory(id);
  if (memory.running()) return;
  if (back != Back::kIntact && !may_wipe()) back = Back::kIntact;
  if (back == Back::kOld && !memory.has_witness()) {
    // Nothing can detect this, so the promises hold only while it is done to few enough.
    if (!pod_.suspicion.roll_back(id)) back = Back::kIntact;
    if (pod_.suspicion.old_copies() > 1) harness_.count("memory back: one of several old copies");
  }
  harness_.count(fmt::format("memory back: {}", name(back)));
  memory.start(back);
  if (back == Back::kUnmounted && storming_) remount_later(id);
}

// A hasty operator may begin a recovery before the disk is found.
void FaultInjector::remount_later(ServerId id) {
  const Duration timeout = harness_.plan.tuning.timeout;
  harness_.scheduler.after(rng_.between(timeout, 4 * timeout), [this, id] {
    if (storming_) strike(Fault::kRecovery, {id, id});
  });
  undo_after(rng_.between(2 * timeout, 6 * timeout), [this, id] {
    pod_.memory(id).die(Death::kShutDown);
    revive_memory(id, Back::kOld);
  });
}

// Whether or not it has caught a write by then, the host is restarted.
void FaultInjector::tear_write(ServerId id) {
  pod_.memory(id).tear_next_write();
  undo_later([this, id] {
    pod_.memory(id).die(Death::kKilled);
    revive_memory(id);
  });
}

// A host takes a sector that has stayed bad for damage, so even then the failure has an end.
void FaultInjector::fail_reads(ServerId near) {
  for (const ServerId id : with_company(near)) {
    Memory& memory = pod_.memory(id);
    if (rng_.chance(0.4) && may_wipe()) {
      harness_.count("fault: bad sector");
      memory.spoil_sector();
    } else {
      harness_.count("fault: failed reads");
      harness_.note("m{} cannot read its logs", id);
      memory.set_unreadable(true);
    }
    undo_later([&memory] { memory.end_failed_reads(); });
  }
}

void FaultInjector::cut_power(const std::vector<ServerId>& servers) {
  for (const ServerId id : servers) {
    kill_process(id);
    kill_memory(id, Death::kPowerCut);
  }
}

Wire::CutId FaultInjector::cut(ServerId id) {
  const uint32_t links = rng_.below(3);
  Cut cut{std::vector<bool>(pod_.processes.size()), links != 0, links != 1, rng_.chance(0.35)};
  const std::vector<ServerId> picked = with_company(id);
  for (const ServerId server : picked) cut.picked[server.value] = true;
  if (rng_.chance(0.3)) cut.picked.flip();
  harness_.note("cut around {}: messages {}, memory {}, one way {}, picked {}",
                fmt::join(picked, ","), cut.messages, cut.memory, cut.one_way,
                bool{cut.picked[id.value]});
  return pod_.wire.cut(std::move(cut));
}

// The clock of one machine, and always the same.
void FaultInjector::skew(ServerId id) {
  if (!skewed_) skewed_ = id;
  Process& process = pod_.process(*skewed_);
  const Duration size = rng_.across(1ms, 8 * harness_.plan.tuning.timeout);
  const Duration by = rng_.chance(0.6) ? size : -size;
  harness_.note("the clock of p{} is off by {:.1f} ms", process.id(), in_ms(by));
  pod_.skew(process.id(), by);
  // A running process can see that its clock has jumped. One that starts cannot.
  if (process.running() && rng_.chance(0.7)) {
    process.crash();
    harness_.scheduler.after(0ns, [&process] { process.start(); });
  }
  undo_later([this] { pod_.skew(*skewed_, 0ns); });
}

// The clocks of any processes, and of as many memory hosts as cannot be a group's majority.
void FaultInjector::skew_wildly(Aim aim) {
  const Duration by = rng_.clock_error() * harness_.plan.storm.clock_errors_times;
  const std::vector<ServerId> servers =
      rng_.chance(0.3) ? pod_.servers() : with_company(aim.process);
  harness_.note("the clocks of processes {} are off by {:.3f} s", fmt::join(servers, ","),
                in_seconds(by));
  for (const ServerId id : servers) {
    pod_.process(id).skew(by);
    if (rng_.chance(0.3)) kill_process(id);
    undo_later([this, id] { pod_.process(id).skew(0ns); });
  }
  if (wild_hosts_.size() < harness_.plan.shape.replicas / 2) wild_hosts_.insert(aim.memory);
  for (const ServerId id : wild_hosts_) {
    if (rng_.chance(0.3)) continue;
    harness_.note("and so is that of m{}", id);
    pod_.memory(id).skew(by);
    undo_later([this, id] { pod_.memory(id).skew(0ns); });
  }
}

bool FaultInjector::may_wipe() { return wipes_++ < harness_.plan.storm.most_wipes; }

}  // namespace tenure::sim
