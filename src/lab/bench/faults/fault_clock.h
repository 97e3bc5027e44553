#pragma once

#include "lab/bench/faults/injector.h"
#include "lab/bench/measure/repairs.h"

namespace tenure::bench {

// Runs a scenario's faults on time, on a thread that does nothing slow.
class FaultClock {
 public:
  // How long before its start a scenario's clock must be made, to copy disks in time.
  static Duration lead_time(const scenario::Scenario& scenario);

  // The system must have machines and a placement. The references must outlive the clock.
  FaultClock(const scenario::Scenario& scenario, System& system, Instant start, Publish publish);
  ~FaultClock();

  // Any thread may call these.
  FaultLog log();
  // Whether every fault has struck, and all that are to be undone have been.
  bool finished();
  // Whether a fault that waits for repairs is yet to strike or to be undone.
  bool owes_a_fault();
  void note(Mended mended);
  // Starts no further fault, and undoes now those that were to be undone later.
  void hurry();
  // Leaves everything as it is, once restarts that have begun are over.
  void stop();

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace tenure::bench
