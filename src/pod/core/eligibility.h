#pragma once

#include "pod/core/daemon_monitor.h"

namespace tenure::pod {

// Which servers are fit to be primaries, by their processes and their storage daemons. A group's
// roster then says which of them are drained. It is worked out once for all the groups that a
// process leads, and only when asked.
class Eligibility {
 public:
  struct View {
    std::vector<Life> lives;  // By server.
    // Likewise, for gaining shards: a server that is stuck, or was never heard of, counts as dead.
    std::vector<Life> lives_to_gain;
    // Likewise. Only a failover acts on a restart, so a pod that has none records none.
    std::vector<uint32_t> incarnations;
    bool fills_vacancies = true;  // Not while storage daemons are awaited after an outage.
    // These count what can call for a failover. Suspicion cannot, nor can a change of leader.
    uint64_t changes =
        0;  // A death, a restart that nobody had missed, or the end of a doubt or an outage.
    uint64_t returns = 0;  // From the dead.
    // By server: the count of returns when it last came back with a new run on a Serve stream.
    std::vector<uint64_t> began_stream_at;
  };

  Eligibility(const Layout& layout, const Tuning& tuning, const Membership& membership,
              const DaemonMonitor& daemons)
      : layout_(layout), tuning_(tuning), membership_(membership), daemons_(daemons) {}

  const View& view();
  // For a step that cannot be undone: a server that may be long gone is doubtful too.
  std::vector<Life> wary_lives();
  // Every process keeps count, so that a new leader need not begin the wait for going home again.
  void beat(Instant now);
  // Since when the server has served without a break, as far as this process knows.
  Instant serving_since(ServerId server) const { return runs_[server.value].since; }

 private:
  struct Run {
    Instant since = kNever;
    uint32_t incarnation = 0;
    bool has_lived = false;  // The server has been other than dead under that incarnation.
  };

  Life life_of(ServerId server) const;
  void review(ServerId server);

  const Layout& layout_;
  const Tuning& tuning_;
  const Membership& membership_;
  const DaemonMonitor& daemons_;
  View view_;
  std::vector<Run> runs_;  // By server.
  bool has_new_runs_ = false;
  uint64_t membership_seen_ = 0;  // A new map makes that version rise too.
};

}  // namespace tenure::pod
