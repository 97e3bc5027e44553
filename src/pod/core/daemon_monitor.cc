#include "pod/core/daemon_monitor.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/planted.h"

namespace tenure::pod {
namespace {

// Any machine is late by this fraction of a timeout at times.
constexpr int kUsualLatenessInTimeout = 12;
// The next stall may be longer than the last, and a busy daemon needs several turns on a core.
constexpr int kGraceForLateness = 6;
// As for a process in a cell that struggles.
constexpr int kMostTimeoutsOfGrace = 3;
// With it, a daemon among 1,000 on one machine may be silent for about two timeouts.
constexpr int kCrowdingsLateInFailover = 3;
// After so long beyond its ttl, a daemon's copies no longer count in a status.
constexpr int kPatiencesOfSilentRun = 4;

tl::unexpected<Rejection> refuse_keep_alive(std::string why) {
  return tl::unexpected(Rejection{Rejection::Kind::kInvalid, std::move(why)});
}

}  // namespace

tl::expected<void, Rejection> DaemonMonitor::take(const KeepAliveCall& call) {
  if (call.server != self_) {
    return refuse_keep_alive(
        fmt::format("this is the process of server {}, and not of {}; a daemon calls its own",
                    self_.value, call.server.value));
  }
  if (!call.leaving && (call.ttl < kLeastTtl || call.ttl > kMostTtl)) {
    return refuse_keep_alive(fmt::format("ttl_ms must be from {} to {}, not {}", kLeastTtl / 1ms,
                                         kMostTtl / 1ms, call.ttl / 1ms));
  }
  const DaemonRun run{DaemonRun::Call::kKeepAlive, call.life};
  if (call.first_stamp != 0) runs_.meet_again(run, call.first_stamp);
  // Its successor may have begun while it tried to get through, and it has nothing to give up.
  if (call.leaving && runs_.would_displace(run)) return {};
  const DaemonRuns::Age age = runs_.meet(run);
  // Otherwise a run that was only hung would take turns with its successor, a death each time.
  if (age == DaemonRuns::Age::kOld) return refuse_keep_alive(kOldRunMessage);
  own_.runs += age == DaemonRuns::Age::kNew && !planted(Bug::kIgnoreDaemonRestart);

  // Daemons that hang together must all be suspect before the first is late. One that calls seldom
  // is given longer, or it would be suspected between any two calls.
  const Instant arrival = std::max(heard_, clock_.instant_of_past(clock_.time() - call.age));
  const Duration gap = own_.is_calling() ? arrival - heard_ : 0ns;
  // An overdue call shows how late a live daemon can be. After one that is followed up, this
  // process hears only of the latest of several prompt calls, so the gap says nothing.
  if (own_.is_calling() && !is_followed_up_ && arrival > overdue_at_)
    note_lateness(arrival - overdue_at_);
  // Where many servers share a core, a failover keeps their daemons waiting. The process need not
  // be late itself, and then has no other warning.
  const Instant death = membership_.death_heard_at();
  if (arrival > death && arrival < death + tuning_.patience)
    note_lateness(Pace(tuning_).crowding * kCrowdingsLateInFailover);
  heard_ = arrival;
  ttl_ = call.ttl;
  overdue_at_ = heard_ + std::max(ttl_ / 2, gap * 5 / 4);
  is_silent_ = false;
  is_followed_up_ = call.is_followed_up;
  own_.keeps_sets = call.keeps_sets;
  own_.state = call.leaving ? State::kLeft : State::kOnTime;
  return {};
}

void DaemonMonitor::note_lateness(Duration late) {
  late = std::min(late, tuning_.timeout);
  if (late <= recent_lateness()) return;
  lateness_ = late;
  late_last_at_ = clock_.now();
}

// It is gone after a call's patience, so a host that withholds CPU is still known at its next
// stall.
Duration DaemonMonitor::recent_lateness() const {
  if (late_last_at_ <= clock_.now() - tuning_.patience) return 0ns;
  const double left = 1 - in_us(clock_.now() - late_last_at_) / in_us(tuning_.patience);
  return std::chrono::round<Duration>(lateness_ * left);
}

Duration DaemonMonitor::grace() const {
  const Duration beyond_usual = recent_lateness() - tuning_.timeout / kUsualLatenessInTimeout;
  return std::clamp(beyond_usual * kGraceForLateness, 0ns, tuning_.timeout * kMostTimeoutsOfGrace);
}

// A daemon whose calls cannot be read for long has no use of this process either.
Instant DaemonMonitor::late_at() const {
  if (planted(Bug::kDaemonNeverLate)) return kNever;
  return heard_ + ttl_ + grace() + (is_silent_ ? 0ns : tuning_.patience);
}

// A daemon that hangs, as on a failed disk, keeps its stream open.
ownership::RunName DaemonMonitor::present_run() const {
  if (on_stream_ == ownership::kNoRun) return runs_.last_without_stream();
  const bool hangs = clock_.now() >= heard_ + ttl_ + tuning_.patience * kPatiencesOfSilentRun;
  return hangs ? ownership::kAbsentRun : on_stream_;
}

DaemonMonitor::News DaemonMonitor::review() {
  own_.run = present_run();
  if (!tuning_.keepalive) {
    // Leaders would take a new run for a restart of the server, so they hear nothing else.
    DaemonSign sign = membership_.own().daemon;
    sign.stream = own_.stream;
    sign.keeps_sets = own_.keeps_sets;
    sign.run = own_.run;
    return sign == membership_.own().daemon ? News() : News{sign};
  }
  const Instant now = clock_.now();
  if (own_.is_calling() && now >= suspect_at()) own_.state = State::kSuspect;
  if (own_.is_calling() && now >= late_at()) own_.state = State::kLate;
  // By then the others have had the same news as this process, and will not act on half of it.
  own_.is_past_cold_start = warm_since_ <= now - tuning_.timeout;
  const bool ends_cold_start = is_cold() && is_cold_start_over();
  if (ends_cold_start) warm_since_ = now;
  const bool ends_outage = !is_cold() && has_outage_ended();
  News news{.has_wait_ended = ends_cold_start || ends_outage};
  own_.edition = membership_.own().daemon.edition;
  if (own_ != membership_.own().daemon) news.sign = own_;
  return news;
}

bool DaemonMonitor::is_cold_start_over() {
  const Instant now = clock_.now();
  if (now >= cold_until_ || planted(Bug::kNoColdStart)) return true;
  // A look at every server is too much for each step of a large pod.
  const bool has_news =
      std::exchange(looked_under_, membership_.version()) != membership_.version();
  if (!has_news && now < look_at_) return false;
  look_at_ = now + tuning_.heartbeat;
  have_called_.resize(layout_.servers());
  bool has_any_called = false;
  bool is_any_awaited = false;
  for (ServerId id; id.value < layout_.servers(); ++id) {
    const DaemonSign& daemon = membership_.report_of(id).sign.daemon;
    // A board keeps the last beats of processes that are long gone.
    if (daemon.is_past_cold_start && membership_.heard(id) > now - tuning_.timeout) return true;
    is_any_awaited |= daemon.state == State::kAwaited && layout_.is_serving(id);
    if (daemon.state == State::kAwaited || membership_.is_dead(id)) continue;
    has_any_called = true;
    // One that comes and goes is a further one only once.
    if (!have_called_[id.value]) cold_until_ = now + tuning_.cold_start;
    have_called_[id.value] = true;
  }
  if (!has_any_called) {
    have_called_.clear();
    cold_until_ = kNever;
  }
  return !is_any_awaited;
}

bool DaemonMonitor::has_outage_ended() {
  if (planted(Bug::kNoColdStart)) return false;
  if (std::exchange(counted_under_, membership_.version()) != membership_.version()) {
    count_ = {};
    for (ServerId id; id.value < layout_.servers(); ++id) {
      if (membership_.is_dead(id)) continue;
      const bool is_calling = membership_.report_of(id).sign.daemon.is_calling();
      count_.calling += is_calling;
      count_.absent += !is_calling && layout_.is_serving(id);
    }
  }
  const bool was_on = outage_.is_on();
  outage_.note(count_, clock_.now());
  return was_on && !outage_.is_on();
}

Instant DaemonMonitor::due() const {
  if (!tuning_.keepalive || !own_.is_calling()) return kNever;
  return std::min(late_at(),
                  own_.state == State::kOnTime && !is_followed_up_ ? suspect_at() : kNever);
}

Life DaemonMonitor::life_of(ServerId server) const {
  const Sign& sign = membership_.report_of(server).sign;
  if (!tuning_.keepalive) return Life::kAlive;
  // A process that has only just started must not take the shards of those it has yet to hear.
  if (sign.incarnation == 0) return Life::kDoubtful;
  if (!sign.daemon.is_calling() || (is_cold() && !sign.daemon.is_past_cold_start)) {
    return Life::kDead;
  }
  const bool is_suspect =
      sign.daemon.state == State::kSuspect && !planted(Bug::kTrustSuspectDaemon);
  return is_suspect ? Life::kDoubtful : Life::kAlive;
}

uint32_t DaemonMonitor::incarnation_of(ServerId server) const {
  const Sign& sign = membership_.report_of(server).sign;
  return sign.incarnation == 0 ? 0 : std::max(sign.incarnation + sign.daemon.runs, 1U);
}

}  // namespace tenure::pod
