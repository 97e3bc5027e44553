#pragma once

#include <vector>

#include "pod/calls.h"
#include "pod/core/daemon_outage.h"
#include "pod/core/daemon_runs.h"
#include "pod/core/membership.h"

namespace tenure::pod {

// Storage daemons, in a pod with `keepalive`. A process judges its own server's daemon by its calls
// of KeepAlive, and says what it finds in its sign of life. That bears only on who may be a
// primary.
//
// A machine that keeps this process waiting for a core does the same to the daemon. So while either
// has lately been late, the daemon's silence may last up to three timeouts longer than its ttl.
//
// A new pod, or one that was shut down, has a cold start, in which no server may be a primary: else
// the first daemon to call would take every shard. It is over once every daemon has called, or no
// further one has for `Tuning::cold_start`, or a live process says so.
class DaemonMonitor {
 public:
  DaemonMonitor(const Layout& layout, const Tuning& tuning, const Clock& clock,
                const Membership& membership, ServerId self, DaemonRuns& runs)
      : layout_(layout),
        tuning_(tuning),
        clock_(clock),
        membership_(membership),
        self_(self),
        runs_(runs) {}

  tl::expected<void, Rejection> take(const KeepAliveCall& call);
  // The last call's time is over, and no other is waiting to be read. Silence is counted only up to
  // here, since it may be the thread that reads them that is late.
  void note_silence() { is_silent_ = true; }
  // This process has just run so much later than it should have.
  void note_lateness(Duration late);
  void set_stream(DaemonSign::Stream stream) { own_.stream = stream; }
  // The run whose Serve stream is open, if any.
  void set_run(ownership::RunName on_stream) { on_stream_ = on_stream; }
  // The daemon's run has given way to one that has not said whether it keeps its sets.
  void note_other_run() { own_.keeps_sets = false; }
  struct News {
    std::optional<DaemonSign> sign;  // If the process's sign of life says something else.
    bool has_wait_ended = false;     // That of a cold start, or of an outage.
  };
  News review();
  Instant due() const;

  // What a server's daemon leaves of its life as a primary.
  Life life_of(ServerId server) const;
  // Changes when its process or its daemon restarts. 0: unknown.
  uint32_t incarnation_of(ServerId server) const;
  ownership::RunName present_run() const;
  Instant last_call() const { return heard_; }
  bool is_cold() const { return tuning_.keepalive && warm_since_ == kNever; }
  bool is_in_outage() const { return outage_.is_on(); }

 private:
  using State = DaemonSign::State;

  Duration recent_lateness() const;
  Duration grace() const;
  Instant suspect_at() const { return overdue_at_ + grace() / 2; }
  Instant late_at() const;
  bool is_cold_start_over();
  bool has_outage_ended();

  const Layout& layout_;
  const Tuning& tuning_;
  const Clock& clock_;
  const Membership& membership_;
  const ServerId self_;
  DaemonRuns& runs_;

  DaemonSign own_;
  ownership::RunName on_stream_ = ownership::kNoRun;
  Instant heard_ = kLongAgo;
  Instant overdue_at_ = kNever;  // Of the next call, on a machine that is prompt.
  // The worst of this process and of the daemon, as of that time. It fades.
  Duration lateness_{};
  Instant late_last_at_ = kLongAgo;
  Duration ttl_{};
  bool is_silent_ = false;
  bool is_followed_up_ = false;  // So the process need not wake to suspect the daemon.

  std::vector<bool> have_called_;         // By server.
  std::optional<uint64_t> looked_under_;  // A version of the membership view.
  Instant look_at_ = kLongAgo;
  Instant cold_until_ = kNever;
  Instant warm_since_ = kNever;

  DaemonOutage outage_{tuning_.cold_start};
  DaemonOutage::Count count_;
  std::optional<uint64_t> counted_under_;  // A version of the membership view.
};

}  // namespace tenure::pod
