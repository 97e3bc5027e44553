#include "pod/core/membership.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "pod/core/round_messages.h"

namespace tenure::pod {
namespace {

auto gist(const Report& report) {
  const Sign& sign = report.sign;
  return std::tuple(report.health, sign.incarnation, sign.fitness, sign.leads, sign.daemon,
                    sign.machine);
}

bool has_left(const Report& report) { return report.sign.daemon.state == DaemonSign::State::kLeft; }

bool has_just_died(const Report& report, const Report& before) {
  if (before.sign.incarnation == 0 || is_death(before.health)) return false;
  return is_death(report.health) ||
         (before.sign.daemon.is_calling() && !report.sign.daemon.is_calling());
}

auto order(const Report& report) {
  return std::pair(in_whole_jiffies(report.sign.stamp), report.health);
}

// No sign can follow an exit, whatever the stamps say.
bool supersedes(const Report& report, const Report& known) {
  const bool has_exited = known.health == Health::kExited;
  if (report.sign.incarnation == known.sign.incarnation &&
      (has_exited || report.health == Health::kExited)) {
    return !has_exited;
  }
  return order(report) >= order(known);
}

}  // namespace

Membership::Membership(const Layout& layout, const Pace& pace, const Clock& clock, ServerId self,
                       uint32_t incarnation, uint64_t machine)
    : layout_(layout), pace_(pace), clock_(clock), self_(self) {
  TENURE_CHECK(incarnation != 0);
  rearrange();
  entries_[self.value].report.sign = {.incarnation = incarnation, .machine = machine};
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

void Membership::advance() {
  if (clock_.is_future(std::exchange(last_step_, clock_.time()))) {
    for (ServerId id; id.value < entries_.size(); ++id) turn_back(id, clock_.time());
    suspected_at_ = surprised_at_ = WallTime();
  }
  if (clock_.now() >= gathering_ends_) {
    version_ += is_gathering();
    gathering_ends_ = kNever;
  }
  // Stamps from a wrong clock must not keep everyone in doubt for ever.
  if (clock_.now() < doubt_ends_) return;
  doubt_ends_ = kNever;
  doubt_those_before(WallTime());
}

void Membership::issue(Fitness fitness, bool leads, DaemonSign daemon) {
  const WallTime stamp = std::max(own().stamp + 1ns, clock_.time());
  daemon.edition = own().daemon.edition;
  daemon.edition += daemon != own().daemon;
  record({self_, {stamp, own().incarnation, fitness, leads, daemon, own().machine}});
  entries_[self_.value].heard = clock_.now();
}

bool Membership::is_valid(const Report& report) const {
  return std::max(report.server, report.judge).value < entries_.size() && report.server != self_ &&
         report.health <= Health::kExited && report.sign.fitness <= Fitness::kStuck &&
         report.sign.daemon.state <= DaemonSign::State::kLeft;
}

// Puts a stamp that a wrong clock has given into this process's time. Returns when it was heard.
Instant Membership::date(Sign& sign, const Sign& known, Instant not_before) const {
  const Instant now = clock_.now();
  const bool shows_age = sign.stamp >= WallTime() && !clock_.is_future(sign.stamp);
  if (shows_age && clock_.instant_of_past(sign.stamp) >= not_before)
    return clock_.instant_of_past(sign.stamp);
  if (not_before == kLongAgo) {
    if (!shows_age) sign.stamp = WallTime();
    return kLongAgo;
  }
  // The last beat of an earlier run must not pass for later than the first of its successor.
  const bool is_new =
      !shows_age && sign.incarnation == known.incarnation && not_before >= now - pace_.overdue;
  const Instant heard = is_new ? now : not_before;
  sign.stamp = clock_.time() - (now - heard);
  return heard;
}

void Membership::take(Report report, Instant not_before) {
  if (!is_valid(report)) return;
  Entry& entry = entries_[report.server.value];
  const Report& known = entry.report;
  if (not_before != kLongAgo && clock_.is_future(report.sign.stamp)) {
    if (report.sign.incarnation == known.sign.incarnation && report.sign.stamp <= entry.undated)
      return;
    entry.undated = report.sign.stamp;
  }
  const Instant heard = date(report.sign, known.sign, not_before);
  WallTime& stamp = report.sign.stamp;
  // The judge has never seen the server.
  if (report.sign.incarnation == 0) {
    report.sign.incarnation = known.sign.incarnation;
    report.sign.machine = known.sign.machine;
  }
  if (!supersedes(report, known)) return;
  if (is_echo(entry, report)) {
    entry.echo = std::max(entry.echo, in_whole_jiffies(stamp));
    return;
  }
  if (known.sign.incarnation == 0) entry.known_since = clock_.now();
  entry.heard = std::max(entry.heard, heard);
  stamp = std::max(stamp, known.sign.stamp);
  if (report.sign.incarnation == known.sign.incarnation &&
      report.sign.daemon.edition < known.sign.daemon.edition) {
    report.sign.daemon = known.sign.daemon;
  }
  record(report);
}

void Membership::take_refutation(const Report& report) {
  take(report);
  if (is_valid(report)) entries_[report.server.value].refuted_at = clock_.now();
}

// One who was cut off with the victim may still hold its last sign. A live process shows a second.
bool Membership::is_echo(const Entry& entry, const Report& report) const {
  const Report& known = entry.report;
  const WallTime stamp = in_whole_jiffies(report.sign.stamp);
  const bool would_revive = is_death(known.health) && !is_death(report.health) &&
                            report.sign.incarnation == known.sign.incarnation;
  const bool is_second = known.sign.stamp < entry.echo && entry.echo < stamp;
  return would_revive && !is_second && stamp < clock_.time() - pace_.timeout;
}

void Membership::take_finding(const Report& report) {
  take(report);
  if (!is_valid(report)) return;
  Report found = report_of(report.server);
  // It has lived after the verdict, so this process must not repeat that in a row of its own.
  if (report.health == Health::kAlive && is_death(found.health) && supersedes(report, found) &&
      report.sign.stamp > found.sign.stamp + pace_.timeout) {
    return record({report.server, report.sign, Health::kSuspect, report.judge});
  }
  const Duration recent = was_cut_off(report.judge) ? pace_.oldest_row() : pace_.suspicion;
  if (heard(report.server) >= clock_.now() - recent) return;
  // The exit of an earlier run shows only that the judge has not seen this one.
  const Health health = report.health == Health::kExited ? Health::kSilent : report.health;
  if (health <= found.health) return;
  found.health = health;
  found.judge = report.judge;
  // The other cells vouch for their survivors by the judge's sign. They never had this later one.
  record(found,
         std::clamp(report.sign.stamp, found.sign.stamp - pace_.suspicion, found.sign.stamp));
}

// Whoever was silent to the others may have found them silent, and its rows say so until their
// signs have reached it.
bool Membership::was_cut_off(ServerId judge) const {
  if (planted(Bug::kVerdictOutlastsCut)) return false;
  const bool is_silent = is_death(health_of(judge)) && health_of(judge) != Health::kExited;
  return is_silent || clock_.now() < returned_at(judge) + pace_.hearsay(true);
}

void Membership::turn_back(ServerId server, WallTime time) {
  if (server.value >= entries_.size() || server == self_) return;
  Entry& entry = entries_[server.value];
  entry.report.sign.stamp = std::min(entry.report.sign.stamp, time - pace_.timeout);
  entry.echo = WallTime();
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

void Membership::record(const Report& report, WallTime judged_by) {
  // Whatever others say, a process never takes itself for dead.
  TENURE_CHECK(report.server != self_ || report.health == Health::kAlive);
  const Report before = std::exchange(entries_[report.server.value].report, report);
  review(report.server);
  // Nearly every report is only a later sign of one that lives.
  if (report.health == Health::kAlive && gist(report) == gist(before)) return;

  version_ += gist(report) != gist(before);
  if (order(report) != order(before)) {
    entries_[report.server.value].suspect_since =
        report.health == Health::kSuspect ? clock_.now() : kNever;
  }
  has_wrong_verdict_ |= proves_wrong(report, before);
  const uint32_t run = before.sign.incarnation;
  if (run != 0 && run != report.sign.incarnation) restarted_.push_back(report.server);
  if (outlives_verdict(report, before)) entries_[report.server.value].returned_at = clock_.now();
  if (has_just_died(report, before)) entries_[report.server.value].died_at = clock_.now();
  verdicts_.note(before, report, layout_.map().standing_of(report.server), clock_.time(),
                 entries_.size());
  cast_doubt(report, before, judged_by);
}

void Membership::note_surprise(WallTime time) {
  if (clock_.is_future(time)) return;
  surprised_at_ = std::max(surprised_at_, time);
  suspected_at_ = std::max(suspected_at_, time);
}

void Membership::cast_doubt(const Report& report, const Report& before, WallTime judged_by) {
  // A dead server's last sign still shows its daemon, which the restarted process has yet to hear.
  if (before.sign.daemon.is_calling() && !report.sign.daemon.is_calling() &&
      !is_death(before.health)) {
    death_heard_at_ = clock_.now();
  }
  // A daemon that is late needs no such care: those that hung with it are suspect by now.
  const bool has_just_left = has_left(report) && !has_left(before);
  if (!has_just_left && (report.health <= before.health || is_death(before.health))) return;
  const bool is_sudden = has_just_left || report.health == Health::kExited;
  const WallTime suspected = in_whole_jiffies(judged_by + (is_sudden ? 0ns : pace_.suspicion));
  suspected_at_ = std::max(suspected_at_, suspected);
  if (is_sudden) note_surprise(suspected);
  if (!is_sudden && !is_death(report.health)) return;

  death_heard_at_ = clock_.now();
  if (suspected <= doubt_before_) return;
  doubt_ends_ = clock_.now() + pace_.timeout;
  gathering_ends_ = clock_.now() + pace_.gathering;
  doubt_those_before(suspected);
}

bool Membership::outlives_verdict(const Report& report, const Report& before) const {
  return is_death(before.health) && !is_death(report.health) &&
         report.sign.incarnation == before.sign.incarnation &&
         report.sign.stamp - before.sign.stamp >= pace_.timeout;
}

// Stalls grow as a machine fills, so a cell-mate that was wrongly suspected is the warning that
// comes before any shard has moved. A large pod always has such a suspect somewhere.
bool Membership::proves_wrong(const Report& report, const Report& before) const {
  if (report.health != Health::kAlive || report.sign.incarnation != before.sign.incarnation)
    return false;
  if (outlives_verdict(report, before)) return true;
  const Duration silence = report.sign.stamp - before.sign.stamp;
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
         clock_.now() < entry.known_since + pace_.first_suspicions;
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
                           report.sign.stamp < doubt_before_ ||
                           report.sign.fitness == Fitness::kStuck;
  Life life = is_doubtful && server != self_ ? Life::kDoubtful : Life::kAlive;
  if (is_death(report.health) || layout_.is_removed(server)) life = Life::kDead;
  const Life before = std::exchange(lives_[server.value], life);
  version_ += before != life;
  if (before == Life::kDoubtful && life != before) go_on_gathering();
}

// While signs and verdicts keep coming, the rest are likely to follow. In a large pod they take
// several rounds, and each failover between two of those would cost every group a record.
void Membership::go_on_gathering() {
  const Instant now = clock_.now();
  if (doubt_ends_ == kNever || now >= doubt_ends_ - pace_.timeout + pace_.overdue) return;
  gathering_ends_ =
      std::max(gathering_ends_ == kNever ? now : gathering_ends_, now + pace_.gathering);
}

}  // namespace tenure::pod
