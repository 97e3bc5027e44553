#pragma once

#include "lab/sim/simulation.h"

namespace tenure::sim {

// Puts every memory back from an old copy, which no host can tell from a sound disk. Something
// outside the buffers is always left to show it: a process in each cell runs on, or the logs stay.
// The usual checks then fail the run if any group resumes without a recovery.
class Rollback {
 public:
  explicit Rollback(Simulation& simulation)
      : simulation_(simulation), pod_(simulation.pod), harness_(simulation.harness) {}

  void go_through();
  // The last part of that, for memories that have been copied. The pod is then examined.
  void put_copies_back(bool logs_stay);

 private:
  void let_every_group_settle();
  void restart_processes(bool spares_one_in_each_cell);

  Simulation& simulation_;
  Pod& pod_;
  Harness& harness_;
};

}  // namespace tenure::sim
