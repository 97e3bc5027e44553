#include "pod/core/verdict_log.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// A large pod keeps one for each server, so that the worst fault fits.
constexpr size_t kLeastVerdictsKept = 256;

Death::Cause cause_of(Health health) {
  if (health == Health::kExited) return Death::Cause::kExited;
  return health == Health::kSilent ? Death::Cause::kSilent : Death::Cause::kUnreachable;
}

uint32_t daemon_run_of(const Sign& sign) { return sign.incarnation + sign.daemon.runs; }

// A server's stamps never go back, so they stay ahead long after any clock that was.
WallTime time_of(const Sign& sign, WallTime now) { return std::min(sign.stamp, now); }

}  // namespace

void VerdictLog::note(const Report& before, const Report& after, ownership::Standing standing,
                      WallTime now, size_t servers) {
  using enum ownership::Standing;
  if (standing == kJoining || standing == kRemoved) return;
  const size_t known = verdicts_.size();
  note_process(before, after, now);
  note_daemon(after.server, before.sign, after.sign, now);
  for (size_t added = known; added < verdicts_.size(); ++added)
    verdicts_[added].was_leaving = standing == kLeaving;
  while (verdicts_.size() > std::max(kLeastVerdictsKept, servers)) verdicts_.pop_front();
}

void VerdictLog::note_process(const Report& before, const Report& after, WallTime now) {
  const auto& [server, sign, health, judge] = after;
  const bool was_dead = is_death(before.health);
  const bool is_new_run =
      before.sign.incarnation != 0 && sign.incarnation != before.sign.incarnation;
  // It restarted more quickly than anyone could miss it.
  if (is_new_run && !was_dead) {
    verdicts_.push_back({server, self_, Death::Cause::kExited, before.sign.incarnation,
                         time_of(before.sign, now), date_of(before.sign.stamp, now)});
  }
  // Silence after a much later sign means that this process has missed a return.
  const bool is_silent_again =
      health != Health::kExited && sign.stamp > before.sign.stamp + timeout_;
  const bool has_returned = is_new_run || (was_dead && (!is_death(health) || is_silent_again));
  if (has_returned) close(server, false, sign.incarnation, time_of(sign, now));
  if (!is_death(health) || (was_dead && !has_returned)) return;

  // This process stamps an exit when it finds it, which may be at its start.
  const bool is_found_late = judge == self_ && before.sign.stamp < began_;
  const Sign& last = is_found_late ? before.sign : sign;
  const WallTime due = last.stamp + (health == Health::kExited ? 0ns : timeout_);
  open({server, judge, cause_of(health), sign.incarnation, time_of(last, now),
        sign.incarnation == 0 ? now : date_of(due, now)});
}

// A row does not say when a verdict was given. A death that is older than this process is dated by
// its victim's last sign, whoever found it.
WallTime VerdictLog::date_of(WallTime due, WallTime now) const { return due < began_ ? due : now; }

void VerdictLog::note_daemon(ServerId server, const Sign& before, const Sign& after, WallTime now) {
  using Cause = Death::Cause;
  const bool is_new_run = daemon_run_of(after) != daemon_run_of(before);
  const bool has_ended = is_new_run || !after.daemon.is_calling();
  // A process that restarts knows nothing of its daemon yet.
  if (before.daemon.is_calling() && has_ended && after.incarnation == before.incarnation) {
    const Cause cause = after.daemon.is_calling()                        ? Cause::kDaemonRestarted
                        : after.daemon.state == DaemonSign::State::kLeft ? Cause::kDaemonLeft
                                                                         : Cause::kDaemonLate;
    open({server, server, cause, daemon_run_of(before), time_of(after, now), now});
  }
  if (after.daemon.is_calling() && (is_new_run || !before.daemon.is_calling())) {
    close(server, true, daemon_run_of(after), time_of(after, now));
  }
}

void VerdictLog::open(const Death& death) {
  verdicts_.push_back(death);
  if (death.judge != self_) return;
  ++counts_.by_cause[static_cast<size_t>(death.cause)];
  if (death.is_daemons()) tell(death);
}

void VerdictLog::close(ServerId server, bool is_daemon, uint32_t run, WallTime when) {
  const auto last = std::find_if(verdicts_.rbegin(), verdicts_.rend(), [&](const Death& death) {
    return death.server == server && death.is_daemons() == is_daemon;
  });
  if (last == verdicts_.rend() || last->ended) return;
  last->ended = when;
  last->was_undone = run == last->run && last->cause != Death::Cause::kDaemonLeft;
  if (!last->was_undone) return;
  ++counts_.undone;
  if (last->judge == self_) tell(*last);
}

void VerdictLog::tell(const Death& death) {
  if (news_.size() < kLeastVerdictsKept) news_.push_back(death);
}

}  // namespace tenure::pod
