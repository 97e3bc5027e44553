#pragma once

#include <deque>

#include "lab/sim/auditor.h"
#include "lab/sim/set_changer.h"

namespace tenure::sim {

// One run after another of the program that acts as a server, each with a watch that names its
// life. An old run has only hung: it goes on reading, and finds its process again after a restart,
// until it is told to stop. The run fails if two are told of one epoch, which either could use as a
// token; if one begins while the tenures of the last go on; or if an old one is taken for new.
class RunWatchers {
 public:
  RunWatchers(Pod& pod, const Auditor& auditor, ServerId server)
      : harness_(pod.harness), auditor_(auditor), process_(pod.process(server)) {}

  void start_run();
  // From now on, about one in each timeout.
  void start_runs_at_random();
  // The last epoch of the group that the newest run has been sent, or 0.
  Epoch reached(GroupId group) const { return runs_.back().reached[group.value]; }
  // In which to change that server's sets: the newest run, any other, or none.
  std::optional<SetChanger::Run> pick(ServerId server);

 private:
  struct Run {
    uint64_t life = 0;
    std::vector<Epoch> reached;  // By group.
    uint64_t process_life = 0;   // At which its watch is open.
    size_t place = 0;            // In the order in which they reached a process, from 1.
    bool has_stopped = false;
  };

  void look_around(Run& run);
  void open(Run& run);
  void check_order(Run& run);
  void check_tenures(const pod::Settled& first);
  void begin_again(Run& run);
  void told(const Run& run, GroupId group, Epoch epoch);

  Harness& harness_;
  const Auditor& auditor_;
  Process& process_;
  Rng rng_{mix(harness_.plan.seed) + process_.id().value};
  std::deque<Run> runs_;
  size_t runs_begun_ = 0;
  const Run* last_served_ = nullptr;
  std::map<std::pair<GroupId, Epoch>, uint64_t> told_to_;
};

}  // namespace tenure::sim
