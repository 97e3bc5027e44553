#include "lab/bench/pod/local_machines.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/random.h"
#include "fabric/disk/offline.h"

namespace tenure::bench {
namespace {

using scenario::Back;
using scenario::Harm;

constexpr Duration kDeathPatience = 60s;

fabric::Links links_of(scenario::Links links) {
  if (links == scenario::Links::kBoth) return fabric::Links::kBoth;
  return links == scenario::Links::kMemory ? fabric::Links::kMemory : fabric::Links::kMessages;
}

// For a program that someone else has started. It speaks of its first thread only.
Machines::State state_by_proc(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  const size_t name_end = line.rfind(") ");
  const char letter = name_end == std::string::npos ? 'Z' : line[name_end + 2];
  if (letter == 'Z') return Machines::State::kEnded;
  return letter == 'T' ? Machines::State::kStopped : Machines::State::kRunning;
}

}  // namespace

disk::Site site_of(const server::LocalPod& pod, ServerId memory) {
  const server::LocalServer& server = pod.servers()[memory.value];
  return {pod.layout().shape().pod, memory, server.memory.dir, server.witness};
}

Result<std::unique_ptr<LocalMachines>> LocalMachines::open(server::LocalPod& pod, uint64_t seed) {
  auto faults = fabric::Faults::open(pod.fault_control());
  if (!faults) return tl::unexpected(faults.error());
  return std::unique_ptr<LocalMachines>(new LocalMachines(pod, std::move(*faults), seed));
}

LocalMachines::LocalMachines(server::LocalPod& pod, fabric::Faults faults, uint64_t seed)
    : pod_(pod),
      faults_(std::move(faults)),
      seed_(seed),
      has_daemons_(pod.has_stand_ins()),
      slots_(pod.servers().size() * Target::kOfEachServer),
      old_disks_(pod.dir() / fmt::format("old-disks-{}", ::getpid())) {
  for (const Half half : {Half::kProcess, Half::kMemory}) {
    for (const server::LocalServer& server : pod.servers()) {
      const Target target = targets_.emplace_back(server.id, half);
      if (const auto pid = pod.pid(server.id, target.half)) adopt(target, *pid);
    }
  }
  for (const auto& [server, pid] : pod.find_stand_ins()) adopt(Target::daemon_of(server), pid);
}

void LocalMachines::adopt(Target target, pid_t pid) {
  slot(target).running = server::Running(pid);
  slot(target).pid = pid;
}

const std::filesystem::path& LocalMachines::dir_of(Target target) const {
  return pod_.servers()[target.server.value].half(target.half).dir;
}

void LocalMachines::signal(Target target, int number) { slot(target).running.signal(number); }

Result<> LocalMachines::prepare_restart(Target target, bool lost_power, Back back, Instant struck) {
  Slot& dying = slot(target);
  dying.running.signal(SIGKILL);
  if (!dying.running.await_end(kDeathPatience)) {
    return fail("program {} of server {} will not die", dying.pid.load(), target.server);
  }
  dying.pid = 0;
  Random random(
      seed_ ^ mix(uint64_t{target.server.value * 2 + target.is_memory()} << 32 | ++dying.restarts));
  if (lost_power && target.is_memory()) {
    if (auto cut = disk::cut_power(site_of(pod_, target.server), random.next()); !cut) return cut;
  }
  switch (back) {
    case Back::kEmpty:
      return empty_disk(dir_of(target));
    case Back::kOld:
      return old_disks_.restore(dir_of(target), struck);
    case Back::kCorrupt:
      return corrupt_disk(dir_of(target), random.next());
    case Back::kIntact:
      break;
  }
  return {};
}

Result<> LocalMachines::start(Target target) {
  const std::lock_guard lock(starting_);
  const Result<pid_t> started = target.is_daemon ? pod_.start_stand_in(target.server)
                                                 : pod_.start(target.server, target.half);
  return started.map([&](pid_t pid) { adopt(target, pid); });
}

Machines::State LocalMachines::state(Target target) {
  const pid_t pid = slot(target).pid;
  if (pid == 0) return State::kEnded;
  // A parent hears of a stop only once every thread has stopped.
  siginfo_t news{};
  if (::waitid(P_PID, pid, &news, WEXITED | WSTOPPED | WNOHANG | WNOWAIT) != 0) {
    return state_by_proc(pid);
  }
  if (news.si_pid == 0) return State::kRunning;
  return news.si_code == CLD_STOPPED ? State::kStopped : State::kEnded;
}

Result<> LocalMachines::copy_disk(Target target) { return old_disks_.copy(dir_of(target)); }

Result<> LocalMachines::set_trap(Target target) {
  target.is_memory() ? faults_.arm_tear(target.server) : faults_.arm_hold(target.server);
  return {};
}

bool LocalMachines::trap_sprung(Target target) {
  return target.is_memory() ? faults_.tear_caught(target.server) : faults_.is_frozen(target.server);
}

bool LocalMachines::clear_trap(Target target) {
  return target.is_memory() ? faults_.disarm_tear(target.server)
                            : faults_.release_hold(target.server);
}

void LocalMachines::shift_times(const Disturbance& disturbance, int sign) {
  const scenario::Fault& fault = disturbance.fault;
  for (const ServerId server : disturbance.servers) {
    if (fault.harm == Harm::kSkew) {
      faults_.add_skew(server, fault.hits_process() ? Half::kProcess : Half::kMemory,
                       fault.by * sign);
    }
    if (fault.harm == Harm::kSlowDisk) faults_.add_sync_delay(server, fault.by * sign);
    if (fault.harm == Harm::kHang) faults_.add_hangs(server, sign);
    if (fault.harm != Harm::kSlow) continue;
    if (fault.hits_process()) faults_.add_lateness(server, Half::kProcess, fault.by * sign);
    if (fault.hits_memory()) faults_.add_lateness(server, Half::kMemory, fault.by * sign);
  }
}

// Touches only what has changed, so that a fault which stays in force has no gap.
Result<> LocalMachines::disturb(std::span<const Disturbance> all) {
  std::erase_if(disturbances_, [&](const auto& entry) {
    const auto& [id, done] = entry;
    if (std::ranges::count(all, id, &Disturbance::id) > 0) return false;
    if (done.cut) faults_.heal(*done.cut);
    shift_times(done.disturbance, -1);
    return true;
  });
  for (const Disturbance& next : all) {
    const auto [entry, is_new] = disturbances_.try_emplace(next.id, next);
    if (!is_new) continue;
    shift_times(next, 1);
    if (next.fault.harm != Harm::kCut) continue;
    const auto cut = faults_.cut(next.servers, links_of(next.fault.links), next.fault.one_way);
    if (!cut) return tl::unexpected(cut.error());
    entry->second.cut = *cut;
  }
  return {};
}

Result<> LocalMachines::undo_everything() {
  for (uint32_t cut = 0; cut < fabric::Faults::kMaxCuts; ++cut) faults_.heal(fabric::CutId(cut));
  for (const Target target : targets_) {
    faults_.add_lateness(target.server, target.half, -faults_.lateness(target.server, target.half));
    faults_.add_skew(target.server, target.half, -faults_.skew(target.server, target.half));
    faults_.add_hangs(target.server, -faults_.hangs(target.server));
    faults_.add_sync_delay(target.server, -faults_.sync_delay(target.server));
    if (target.is_memory() && (faults_.tear_armed(target.server) || trap_sprung(target))) {
      // A host that has seen the trap dies at its next write, even if the trap is cleared by then.
      if (auto ended = prepare_restart(target, false, Back::kIntact, {}); !ended) return ended;
    }
    clear_trap(target);
    signal(target, SIGCONT);
    if (state(target) != State::kEnded) continue;
    if (auto started = start(target); !started) return started;
  }
  for (const auto& [server, pid] : pod_.find_stand_ins())
    signal(Target::daemon_of(server), SIGCONT);
  return pod_.start_stand_ins();
}

Result<> LocalMachines::write_pod_json() {
  const std::lock_guard lock(starting_);
  pod_.find_programs();
  return pod_.write_pod_json();
}

void LocalMachines::kill_everything() {
  for (const Target target : targets_) signal(target, SIGKILL);  // Processes first.
  for (const Slot& dying : slots_) dying.running.signal(SIGKILL);
  for (Slot& dying : slots_) {
    dying.running.await_end(kDeathPatience);
    dying.pid = 0;
  }
}

std::vector<pid_t> LocalMachines::pids() const {
  std::vector<pid_t> all;
  for (const Target target : targets_) {
    if (const pid_t pid = slots_[target.index()].pid) all.push_back(pid);
  }
  return all;
}

std::vector<std::pair<Target, pid_t>> LocalMachines::programs() const {
  std::vector<std::pair<Target, pid_t>> all;
  const auto add = [&](Target target) {
    if (const pid_t pid = slots_[target.index()].pid) all.emplace_back(target, pid);
  };
  for (const Target target : targets_) {
    add(target);
    if (!target.is_memory()) add(Target::daemon_of(target.server));
  }
  return all;
}

}  // namespace tenure::bench
