#pragma once

#include "lab/sim/disasters.h"
#include "lab/sim/incidents.h"
#include "lab/sim/liveness_checker.h"
#include "lab/sim/nemesis.h"
#include "lab/sim/operator.h"
#include "lab/sim/provisioner.h"
#include "lab/sim/releasers.h"
#include "lab/sim/run_watchers.h"
#include "lab/sim/served_daemons.h"
#include "lab/sim/set_changer.h"
#include "lab/sim/upgrades.h"
#include "lab/sim/watcher.h"

namespace tenure::sim {

// A pod with its clients, its checks and its faults, wired together. Nothing happens until time is
// made to pass, so a test may script a run of its own.
class Simulation {
 public:
  explicit Simulation(Plan plan, Trace trace = {});

  Harness harness;
  Pod pod;
  Auditor auditor;
  MapAuditor map_auditor{pod};
  Clients clients;
  SetChanger primaries{pod, auditor, clients};
  Releasers releasers{pod, auditor};
  Provisioner provisioner{pod, auditor, clients};
  Operator human{pod, map_auditor, primaries};
  Upgrades upgrades{pod, human};

  // Every server follows its own shards from now on, and must be on time in the examination.
  const std::deque<Watcher>& start_server_watchers();
  // Lets the pod find its feet, under the plan's load. From then on every fault is timed, whoever
  // deals it, and the run fails if the pod is slower than bounds.h allows.
  Stopwatch& start_stopwatch();
  // The plan's incidents, under the stopwatch, and then a check of all that they may have harmed.
  void go_through_incidents();
  Figures take_figures() { return stopwatch_ ? stopwatch_->take_figures() : Figures(); }
  // Load and faults, as planned, until the faults have all been undone.
  void run_storm();
  // Stops the load and checks progress. Nothing may follow.
  void examine();

 private:
  void expect_move();
  void expect_change();
  bool is_leaver_promised() const;
  // Null unless the shard's primary has a daemon on Serve.
  const ServedDaemons* daemons_of_primary(uint32_t shard) const;
  bool is_unconfirmed(uint32_t shard) const;
  void examine_lone_survivor(LivenessChecker& liveness_checker);
  void examine_among_few_memories(LivenessChecker& liveness_checker);
  void on_posting(ServerId process, ServerId memory, const memory::Verb& verb);
  void on_event(ServerId process, Event event, GroupId group);

  Nemesis nemesis_;
  Disasters disasters_{pod};
  std::optional<Stopwatch> stopwatch_;
  std::deque<Watcher> watchers_;
  std::deque<Watcher> server_watchers_;
  std::optional<RecordFollower> follower_;
  std::optional<RunWatchers> run_watchers_;
  std::deque<ServedDaemons> served_;
  // By group: the last under which a record was posted.
  std::vector<consensus::Ballot> last_ballots_;
};

struct Verdict {
  uint64_t seed = 0;
  std::optional<Failure> failure;
  Duration simulated{};
  uint64_t digest = 0;
  Tally tally;
  Figures figures;  // Zero, unless the run was timed.
};

// One whole run. The same plan gives the same run.
Verdict run(Plan plan, Trace trace = {});

}  // namespace tenure::sim
