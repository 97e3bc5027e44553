#include "pod/core/membership.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::pod {
namespace {

// For a cell of new processes to read its board, and for their news to spread.
constexpr int kTimeoutsToSuspect = 2;
// At most, between two restarts.
constexpr int kTimeoutsInCrashLoop = 2;

auto gist(const Report& report) {
  const Sign& sign = report.sign;
  return std::tuple(report.health, sign.incarnation, sign.fitness, sign.leads, sign.daemon);
}

bool has_left(const Report& report) { return report.sign.daemon.state == DaemonSign::State::kLeft; }

bool is_restart(const Report& report, const Report& before) {
  return report.sign.incarnation != before.sign.incarnation &&
         (before.sign.incarnation != 0 || is_death(before.health));
}

// No sign can follow an exit, whatever the stamps say.
bool supersedes(const Report& report, const Report& known) {
  const bool has_exited = known.health == Health::kExited;
  if (report.sign.incarnation == known.sign.incarnation &&
      (has_exited || report.health == Health::kExited)) {
    return !has_exited;
  }
  return std::pair(report.sign.stamp, report.health) > std::pair(known.sign.stamp, known.health);
}

}  // namespace

Membership::Membership(const Layout& layout, const Pace& pace, const Clock& clock, ServerId self,
                       uint32_t incarnation)
    : layout_(layout), pace_(pace), clock_(clock), self_(self) {
  TENURE_CHECK(incarnation != 0);
  rearrange();
  entries_[self.value].report.sign.incarnation = incarnation;
  issue();
}

void Membership::rearrange() {
  for (ServerId id(entries_.size()); id.value < layout_.servers(); ++id) {
    entries_.push_back({.report = {.server = id}});
  }
  lives_.resize(entries_.size());
  for (ServerId id; id.value < entries_.size(); ++id) review(id);
  ++version_;
}

// Stamps from a wrong clock must not keep everyone in doubt for ever.
void Membership::advance() {
  if (clock_.now() >= gathering_ends_) {
    version_ += is_gathering();
    gathering_ends_ = kNever;
  }
  if (clock_.now() < doubt_ends_) return;
  doubt_ends_ = kNever;
  doubt_those_before(WallTime::min());
}

void Membership::issue(Fitness fitness, bool leads, DaemonSign daemon) {
  const WallTime stamp = std::max(own().stamp + 1ns, clock_.time());
  record({self_, {stamp, own().incarnation, fitness, leads, daemon}});
  entries_[self_.value].heard = clock_.now();
  is_accused_ = false;
}

void Membership::take(Report report, Instant not_before) {
  if (std::max(report.server, report.judge).value >= entries_.size() ||
      report.health > Health::kExited || report.sign.fitness > Fitness::kUnfit ||
      report.sign.daemon.state > DaemonSign::State::kLeft) {
    return;
  }
  Entry& entry = entries_[report.server.value];
  Report& known = entry.report;
  if (report.server == self_) {
    // An earlier run may have had a clock that was ahead.
    is_accused_ |= supersedes(report, known);
    known.sign.stamp = std::max(known.sign.stamp, report.sign.stamp);
    return;
  }
  if (!supersedes(report, known)) return;
  const Instant heard = std::max(not_before, clock_.instant_of_past(report.sign.stamp));
  if (is_echo(entry, report, heard)) {
    entry.echo = std::max(entry.echo, report.sign.stamp);
    return;
  }
  if (known.sign.incarnation == 0) entry.known_since = clock_.now();
  entry.heard = std::max(entry.heard, heard);
  report.sign.stamp = std::max(report.sign.stamp, known.sign.stamp);
  record(report);
}

// One who was cut off with the victim may still hold its last sign. A live process shows a second.
bool Membership::is_echo(const Entry& entry, const Report& report, Instant heard) const {
  const Report& known = entry.report;
  const bool would_revive = is_death(known.health) && !is_death(report.health) &&
                            report.sign.incarnation == known.sign.incarnation;
  const bool is_second = known.sign.stamp < entry.echo && entry.echo < report.sign.stamp;
  return would_revive && !is_second && heard < clock_.now() - pace_.timeout;
}

bool Membership::contradicts(const Report& report) const {
  if (report.server.value >= entries_.size()) return false;
  const Report& known = report_of(report.server);
  return supersedes(known, report) && gist(known) != gist(report);
}

bool Membership::may_bury_newer_run(const Report& report) const {
  const Report& known = report_of(report.server);
  return is_death(known.health) && !is_death(report.health) &&
         known.sign.incarnation != report.sign.incarnation && clock_.is_future(known.sign.stamp);
}

bool Membership::has_news_beyond(ServerId server, const Report& older) const {
  const Report& known = report_of(server);
  if (gist(known) != gist(older)) return true;
  if (known.health != Health::kAlive) return known.sign.stamp != older.sign.stamp;
  return older.sign.stamp < doubt_before_ && doubt_before_ <= known.sign.stamp;
}

void Membership::declare(ServerId server, Health health) {
  Report report = report_of(server);
  TENURE_CHECK(server != self_ && health > report.health);
  report.health = health;
  report.judge = self_;
  // Nobody suspected it before now.
  if (health == Health::kExited) report.sign.stamp = std::max(report.sign.stamp, clock_.time());
  record(report);
}

void Membership::record(const Report& report) {
  // Whatever others say, a process never takes itself for dead.
  TENURE_CHECK(report.server != self_ || report.health == Health::kAlive);
  const Report before = std::exchange(entries_[report.server.value].report, report);
  version_ += has_news_beyond(report.server, before);
  has_wrong_verdict_ |= proves_wrong(report, before);
  if (is_restart(report, before)) {
    const Instant last = std::exchange(entries_[report.server.value].restarted, clock_.now());
    restarts_ += last < clock_.now() - pace_.timeout * kTimeoutsInCrashLoop;
  }
  if (report.health == Health::kExited) newest_exit_ = report.server;
  verdicts_.note(before, report, clock_.time(), entries_.size());
  review(report.server);
  // A daemon that is late needs no such care: those that hung with it are suspect by now.
  const bool has_just_left = has_left(report) && !has_left(before);
  if (!has_just_left && (!is_death(report.health) || is_death(before.health))) return;
  const bool is_sudden = has_just_left || report.health == Health::kExited;
  const Duration unsuspected = is_sudden ? 0ns : pace_.suspicion;
  // Nobody could outdo a stamp from the future. All who hear of this death agree on the last beat.
  const WallTime suspected = clock_.is_future(report.sign.stamp) ? pace_.last_beat(clock_.time())
                                                                 : report.sign.stamp + unsuspected;
  if (suspected <= doubt_before_) return;
  doubt_ends_ = clock_.now() + pace_.timeout;
  gathering_ends_ = clock_.now() + pace_.gathering;
  doubt_those_before(suspected);
}

// Stalls grow as a machine fills, so a cell-mate that was wrongly suspected is the warning that
// comes before any shard has moved. A large pod always has such a suspect somewhere.
bool Membership::proves_wrong(const Report& report, const Report& before) const {
  if (report.health != Health::kAlive || report.sign.incarnation != before.sign.incarnation)
    return false;
  const Duration silence = report.sign.stamp - before.sign.stamp;
  if (is_death(before.health)) return silence >= pace_.timeout;
  return before.health == Health::kSuspect && silence >= pace_.suspicion &&
         layout_.cell_of(report.server) == layout_.cell_of(self_);
}

bool Membership::has_unknown_servers() const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.report.sign.incarnation == 0 && !is_dead(entry.report.server);
  });
}

bool Membership::may_be_long_gone(ServerId server) const {
  const Entry& entry = entries_[server.value];
  return entry.heard <= entry.known_since &&
         clock_.now() < entry.known_since + pace_.timeout * kTimeoutsToSuspect;
}

bool Membership::is_gathering() const {
  const auto is_awaited = [&](const Entry& entry) {
    if (lives_[entry.report.server.value] != Life::kDoubtful) return false;
    return entry.report.health == Health::kAlive || entry.heard + pace_.timeout < gathering_ends_;
  };
  return gathering_ends_ != kNever && std::ranges::any_of(entries_, is_awaited);
}

void Membership::doubt_those_before(WallTime stamp) {
  doubt_before_ = stamp;
  for (ServerId id; id.value < entries_.size(); ++id) review(id);
}

void Membership::review(ServerId server) {
  const Report& report = report_of(server);
  const bool is_doubtful = report.health == Health::kSuspect || report.sign.incarnation == 0 ||
                           report.sign.stamp < doubt_before_;
  Life life = is_doubtful && server != self_ ? Life::kDoubtful : Life::kAlive;
  if (is_death(report.health) || layout_.is_removed(server)) life = Life::kDead;
  version_ += std::exchange(lives_[server.value], life) != life;
}

}  // namespace tenure::pod
