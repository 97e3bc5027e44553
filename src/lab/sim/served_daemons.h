#pragma once

#include <deque>

#include "lab/sim/clients.h"

namespace tenure::sim {

// One run after another of a server's storage daemon, each on a Serve stream. A run does only what
// tenure.proto says. An old one has merely hung, and calls again until it is told to stop. Until
// they are calmed, runs are slow to read, change their sets, resign shards whose disks fail, and
// lose messages as their streams break.
//
// The simulation fails if a token is given twice or was never decided, if an event has a set or
// homes that were not decided, or if an old run is served again.
class ServedDaemons {
 public:
  struct Tenure {
    Epoch token;
    pod::CandidatesAnswer set;
    bool is_taken_over = false;  // It has said so, or has asked for a change of the set.
    bool is_reported = false;    // It has said that it is taken over, or resigned.
    bool is_resigned = false;    // And has not been taken over since.
  };
  struct Run {
    std::map<uint32_t, Tenure> held;
    std::set<ServerId> dead;
    std::set<uint32_t> failed;  // It resigns these shards whenever it gains them.
    std::vector<pod::ServeEvent> events;
    bool has_stopped = false;
    // While either is off, the run's news waits or its requests are lost.
    bool reads = true;
    bool is_heard = true;
    bool releases = true;
    bool takes_over = true;
    bool expects_end = false;  // It is to be refused, though it is the newest run.

    bool keeps_sets = false;
    // It adds the homes that a set lacks, and then drops the set's other servers.
    bool follows_homes = false;

    uint64_t nonce = 0;
    Bytes resume;
    uint64_t last_id = 0;
    uint64_t stream = 0;        // It rises when one ends, and what was on its way is then lost.
    uint64_t process_life = 0;  // At which its stream is open.
    std::optional<pod::CallId> call;
    size_t place = 0;  // In the order in which they began, from 1.
  };

  ServedDaemons(Pod& pod, Auditor& auditor, Clients& clients, ServerId server)
      : pod_(pod), auditor_(auditor), clients_(clients), process_(pod.process(server)) {}

  Run& start_run();
  void act_at_random();
  // Every disk heals, but no resignation is withdrawn.
  void calm_down();
  // Returns its id.
  uint64_t send(Run& run, pod::ServeRequest request);
  void break_stream(Run& run);
  ServerId server() const { return process_.id(); }
  // The run whose stream is open, or null.
  const Run* served_run() const;
  // How the tenures of the run that is being served differ from those in force, if they do.
  std::string complaint() const;

 private:
  void act();
  void ask_at_random(Run& run);
  void fail_or_heal_disk(Run& run);
  // Empty if the set is as it should be, or as near to that as it can come now.
  ownership::ServerList step_towards_homes(const pod::CandidatesAnswer& set) const;
  void follow_homes(Run& run);
  void note_entitlements(Run& run, const pod::ServeRequest& request);
  void look_around(Run& run);
  void open(Run& run);
  void check_order(Run& run);
  void read(Run& run, uint64_t stream, pod::ServeNews news);
  void check(const pod::ServeEvent& event);
  void take(Run& run, const pod::ServeEvent& event);
  std::string complaint(const Run& run, GroupId group) const;
  std::string complaint_of_counts(const Run& run) const;
  bool has_taker(uint32_t shard) const;

  Pod& pod_;
  Harness& harness_ = pod_.harness;
  Auditor& auditor_;
  Clients& clients_;
  Process& process_;
  const Duration ttl_ = std::max(harness_.plan.tuning.timeout, pod::kLeastTtl);
  Rng rng_{mix(harness_.plan.seed + 43) + process_.id().value};
  Rng disks_rng_{mix(harness_.plan.seed + 44) + process_.id().value};
  bool is_wild_ = false;
  std::deque<Run> runs_;
  size_t runs_begun_ = 0;
  uint64_t requests_ = 0;
  std::map<uint32_t, Epoch> highest_tokens_;  // By shard, among all runs.
};

}  // namespace tenure::sim
