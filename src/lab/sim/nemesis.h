#pragma once

#include <map>
#include <set>

#include "lab/sim/pod.h"

namespace tenure::sim {

// Deals the plan's faults, at random and on cue, and undoes each after a while.
class Nemesis {
 public:
  // Whom a fault hits, if it hits one process or one memory.
  struct Aim {
    ServerId process;
    ServerId memory;
  };

  explicit Nemesis(Pod& pod) : pod_(pod), stage_(pod.stage), dice_(pod.stage.dice) {}

  void begin_storm();
  // Undoes every fault, and then kills what the plan leaves dead.
  void end_storm();

  void cut_for_good();

  // The process has come to that moment, in dealing with that memory if with any.
  void cue(Cue cue, ServerId process, std::optional<ServerId> memory);

 private:
  using Undo = std::function<void()>;

  void strike_at_random();
  void strike(Fault fault, Aim aim);
  void undo_later(Undo undo);
  void undo_after(Duration length, Undo undo);
  Aim random_aim();
  std::vector<ServerId> with_company(ServerId server);

  void kill_process(ServerId id);
  void kill_cell(CellId cell);
  void pause_process(ServerId id);
  void hold_writes(ServerId id);
  void kill_memory(ServerId id, Death death);
  void revive_memory(ServerId id) { revive_memory(id, dice_.among(stage_.plan.storm.backs)); }
  void revive_memory(ServerId id, Back back);
  void remount_later(ServerId id);
  void tear_write(ServerId id);
  void cut_power(const std::vector<ServerId>& servers);
  Wire::CutId cut(ServerId id);
  void skew(ServerId id);
  bool may_wipe();

  Pod& pod_;
  Stage& stage_;
  Dice& dice_;
  bool storming_ = false;
  uint32_t aimed_ = 0;
  uint32_t wipes_ = 0;
  ServerId last_contender_;
  std::set<ServerId> rolled_back_unseen_;
  std::optional<ServerId> skewed_;
  uint64_t undos_given_ = 0;
  std::map<uint64_t, Undo> undos_;
};

}  // namespace tenure::sim
