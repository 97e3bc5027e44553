#pragma once

#include "lab/sim/map_auditor.h"
#include "lab/sim/set_changer.h"

namespace tenure::sim {

// Changes the pod through any process, and does what a person would then do to the machines.
class Operator {
 public:
  using Done = std::function<void(const pod::Changed&)>;

  Operator(Pod& pod, const MapAuditor& auditor, SetChanger& sets)
      : pod_(pod), auditor_(auditor), sets_(sets), harness_(pod.harness), rng_(pod.harness.rng) {}

  // `done` never runs if the process dies first.
  void change(Process& via, pod::Change change, Done done = {});
  // The plan's changes, at random moments of the storm. Whoever runs one often dies.
  void begin_changes();

  // Why the pod has not come to rest under one map. Empty if it has.
  std::string complaint(bool changes_must_finish = true);
  // Does what it takes for the map's log to resume, if it cannot by itself.
  void nudge();
  // Whether the shard's storage daemons rightly confirm too few of its copies, for good.
  std::function<bool(uint32_t shard)> is_unconfirmed = [](uint32_t) { return false; };

 private:
  void bring_back_machines();
  void cut_wait_short();
  void ask_what_removal_waits_for();
  void follow_advice(const pod::GroupStatus& group);
  bool can_be_filled(uint32_t shard) const;
  pod::Change draw_change();
  pod::Change draw_homes();
  std::vector<ServerId> some_servers(uint32_t most);

  Pod& pod_;
  const MapAuditor& auditor_;
  SetChanger& sets_;
  Harness& harness_;
  Rng& rng_;
  std::shared_ptr<char> open_calls_ = std::make_shared<char>();  // Counted by its copies.
  uint32_t addresses_given_ = 0;
  Instant nudge_after_ = kLongAgo;
  Instant overrule_after_ = kLongAgo;
  Instant ask_after_ = kLongAgo;
};

}  // namespace tenure::sim
