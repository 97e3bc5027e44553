#pragma once

#include "lab/sim/auditor.h"

namespace tenure::sim {

// Stands in for the storage daemons that want to be asked before a planned move. Each releases most
// of what it is asked for, and some of that late, twice, or after the tenure has ended.
class Releasers {
 public:
  Releasers(Pod& pod, Auditor& auditor) : pod_(pod), harness_(pod.harness), auditor_(auditor) {}

  // From now on, at most runs of every process.
  void start();
  // To hold a move up is a fault, and the examination comes after all faults.
  void be_prompt() { is_prompt_ = true; }
  void release(Process& via, uint32_t shard, Epoch token);

 private:
  void answer(Process& via, const pod::ReleaseAsk& ask);

  Pod& pod_;
  Harness& harness_;
  Auditor& auditor_;
  Rng rng_{mix(harness_.plan.seed) + 41};
  std::map<ServerId, uint64_t> lives_seen_;
  bool is_prompt_ = false;
};

}  // namespace tenure::sim
