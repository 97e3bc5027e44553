#pragma once

#include <map>
#include <set>

#include "lab/sim/pod.h"

namespace tenure::sim {

// Whom a fault hits, if it hits one process or one memory.
struct Aim {
  ServerId process;
  ServerId memory;
};

// Does each kind of fault, and undoes it after a while. It keeps within what the promises cover.
class FaultInjector {
 public:
  explicit FaultInjector(Pod& pod) : pod_(pod), harness_(pod.harness), rng_(pod.harness.rng) {}

  // Some faults bring on others, but only while it storms.
  void begin_storm() { storming_ = true; }
  // Undoes every fault at once.
  void end_storm();
  bool is_storming() const { return storming_; }

  // The process that last took a ballot.
  ServerId last_contender() const { return last_contender_; }
  void note_contender(ServerId process) { last_contender_ = process; }

  void strike(Fault fault, Aim aim);
  // Around this server. It lasts until the caller heals it.
  Wire::CutId cut(ServerId id);

 private:
  using Undo = std::function<void()>;

  void undo_later(Undo undo);
  void undo_after(Duration length, Undo undo);
  std::vector<ServerId> with_company(ServerId server);

  void kill_process(ServerId id);
  void stop_daemons(ServerId near);
  void kill_cell(CellId cell);
  void pause_process(ServerId id);
  void hold_writes(ServerId id);
  void kill_memory(ServerId id, Death death);
  void revive_memory(ServerId id) { revive_memory(id, rng_.among(harness_.plan.storm.backs)); }
  void revive_memory(ServerId id, Back back);
  void remount_later(ServerId id);
  void tear_write(ServerId id);
  void fail_reads(ServerId near);
  void cut_power(const std::vector<ServerId>& servers);
  void intervene(GroupId group);
  void skew(ServerId id);
  void skew_wildly(Aim aim);
  bool may_wipe();

  Pod& pod_;
  Harness& harness_;
  Rng& rng_;
  bool storming_ = false;
  uint32_t wipes_ = 0;
  uint32_t interventions_ = 0;
  ServerId last_contender_;
  std::optional<ServerId> skewed_;
  std::set<ServerId> wild_hosts_;
  uint64_t undos_given_ = 0;
  std::map<uint64_t, Undo> undos_;
};

}  // namespace tenure::sim
