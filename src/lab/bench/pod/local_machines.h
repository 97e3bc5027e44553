#pragma once

#include <atomic>

#include "fabric/disk/site.h"
#include "fabric/faults.h"
#include "lab/bench/pod/disks.h"
#include "lab/bench/system.h"
#include "server/launch/local_pod.h"
#include "server/launch/programs.h"

namespace tenure::bench {

// Faults on the programs of a pod on this machine. While it lives, nothing else may start or end
// them through `pod`.
class LocalMachines : public Machines {
 public:
  static Result<std::unique_ptr<LocalMachines>> open(server::LocalPod& pod, uint64_t seed);

  void signal(Target target, int number) override;
  Result<> prepare_restart(Target target, bool lost_power, scenario::Back back,
                           Instant struck) override;
  Result<> start(Target target) override;
  State state(Target target) override;
  bool has_daemons() const override { return has_daemons_; }
  Result<> copy_disk(Target target) override;
  Result<> set_trap(Target target) override;
  bool trap_sprung(Target target) override;
  bool clear_trap(Target target) override;
  Result<> disturb(std::span<const Disturbance> all) override;

  // Undoes every fault in force, whoever did it. What had stopped resumes, and what had ended is
  // started again on its disk as it is.
  Result<> undo_everything();
  Result<> write_pod_json();
  // Returns once every program is gone.
  void kill_everything();
  // Of the pod's own programs.
  std::vector<pid_t> pids() const;
  // Those and the daemons.
  std::vector<std::pair<Target, pid_t>> programs() const;

 private:
  struct Slot {
    server::Running running;
    std::atomic<pid_t> pid = 0;
    uint64_t restarts = 0;
  };

  struct InForce {
    Disturbance disturbance;
    std::optional<fabric::CutId> cut;
  };

  LocalMachines(server::LocalPod& pod, fabric::Faults faults, uint64_t seed);
  Slot& slot(Target target) { return slots_[target.index()]; }
  const std::filesystem::path& dir_of(Target target) const;
  void adopt(Target target, pid_t pid);
  void shift_times(const Disturbance& disturbance, int sign);

  server::LocalPod& pod_;
  std::mutex starting_;
  fabric::Faults faults_;
  uint64_t seed_;
  const bool has_daemons_;
  std::vector<Target> targets_;
  std::vector<Slot> slots_;
  OldDisks old_disks_;
  std::map<size_t, InForce> disturbances_;
};

disk::Site site_of(const server::LocalPod& pod, ServerId memory);

}  // namespace tenure::bench
