#pragma once

#include "lab/sim/map_auditor.h"
#include "lab/sim/stopwatch.h"

namespace tenure::sim {

// Deals the faults that a pod in service meets, one after another and each at any moment of an
// epoch, while the stopwatch runs. Unlike a storm's, they leave the pod able to keep time.
class Incidents {
 public:
  Incidents(Pod& pod, const MapAuditor& map_auditor, Stopwatch& stopwatch)
      : pod_(pod), harness_(pod.harness), map_auditor_(map_auditor), stopwatch_(stopwatch) {}

  // Runs the pod through the incident, and until it has had time to get over it.
  void go_through(const Incident& incident);

 private:
  using Servers = std::vector<ServerId>;
  using Undo = std::function<void()>;

  Undo begin(const Incident& incident);
  Servers pick(Victims victims);
  ServerId some_leader();
  Undo kill(const Servers& servers, bool processes, bool memories);
  Undo pause(const Servers& servers, bool memories);
  Undo stop_daemons(const Servers& servers, Trouble how);
  Undo cut(const Servers& servers, Trouble links);
  Undo degrade(const Servers& servers, Link link);
  Undo lose_packets(const Servers& servers);
  Undo slow_disks(const Servers& servers);
  Undo overload();
  Undo set_clocks_wrong(const Servers& processes, const Servers& memories);
  Undo set_all_clocks_ahead();
  Undo black_out(const Servers& lost);

  Pod& pod_;
  Harness& harness_;
  const MapAuditor& map_auditor_;
  Stopwatch& stopwatch_;
};

}  // namespace tenure::sim
