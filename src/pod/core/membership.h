#pragma once

#include <optional>
#include <span>
#include <vector>

#include "ownership/seal.h"
#include "pod/core/clock.h"
#include "pod/core/verdict_log.h"
#include "pod/layout.h"

namespace tenure::pod {

using ownership::Life;

// The membership view: for each server, its last sign of life and what has been found of it since.
//
// As in SWIM, a later sign beats anything said about an earlier one, and of two reports on the same
// sign the graver wins. So reports may come in any order and any number of times, and a wrong
// verdict is undone by its victim's next sign. Time alone changes no report.
//
// A judge may have missed the victim's very last sign, so its present finding also stands against
// a later sign that is no longer recent, which takes longer if the judge has just been cut off. No
// stamp is kept that lies in the future.
class Membership {
 public:
  Membership(const Layout& layout, const Pace& pace, const Clock& clock, ServerId self,
             uint32_t incarnation, uint64_t machine = 0);
  // Follows the layout.
  void rearrange();
  // Once a step.
  void advance();

  // These issue a new sign of this process's life.
  void issue(Fitness fitness, bool leads, DaemonSign daemon);
  void issue(Fitness fitness, bool leads) { issue(fitness, leads, own().daemon); }
  void issue(DaemonSign daemon) { issue(own().fitness, own().leads, daemon); }
  void issue() { issue(own().fitness, own().leads); }
  const Sign& own() const { return report_of(self_).sign; }

  // Any bytes may have been decoded into it. The sign is known to be no older than `not_before`.
  void take(Report report, Instant not_before = kLongAgo);
  // Likewise, from the newest row of a judge that is watching the server.
  void take_finding(const Report& report);
  // A suspect has answered another process, which probed it for this one.
  void take_refutation(const Report& report);
  // The clock that dates the server's signs has been set back to that time.
  void turn_back(ServerId server, WallTime time);
  // This process's own finding on the newest sign. It must be graver than what is on record.
  void declare(ServerId server, Health health);

  const Report& report_of(ServerId server) const { return entries_[server.value].report; }
  Health health_of(ServerId server) const { return report_of(server).health; }
  uint32_t incarnation_of(ServerId server) const { return report_of(server).sign.incarnation; }
  Instant heard(ServerId server) const { return entries_[server.value].heard; }
  // When this process last learnt that it had outlived a verdict.
  Instant returned_at(ServerId server) const { return entries_[server.value].returned_at; }
  Instant refuted_at(ServerId server) const { return entries_[server.value].refuted_at; }
  // When this process heard that its process or its storage daemon had died. Long ago, if it has
  // not known that one alive.
  Instant died_at(ServerId server) const { return entries_[server.value].died_at; }
  // Since when it has been a suspect, with no newer sign. Never, if it is none.
  Instant suspect_since(ServerId server) const { return entries_[server.value].suspect_since; }
  bool is_dead(ServerId server) const { return lives_[server.value] == Life::kDead; }
  // Whether there is any of which it has had neither a sign nor a verdict.
  bool has_unknown_servers() const;
  // Its first sign may be a last beat that has lain on a board for days. This holds until it has
  // shown a newer one, or its cell has had time to suspect it.
  bool may_be_long_gone(ServerId server) const;

  // By server. One that is unknown, stuck or suspected is doubtful. So, for a while after a death,
  // is one that has shown no life since the victim was suspected: it may have died with it.
  const std::vector<Life>& lives() const { return lives_; }
  // When the newest victim or suspect was suspected. Rows vouch for their survivors as of then, so
  // that no doubt is left when the verdict comes.
  WallTime suspected_at() const { return suspected_at_; }
  bool has_recent_suspects() const { return clock_.time() < suspected_at_ + pace_.refresh; }
  // When the newest death was found that nobody had suspected, such as an exit.
  WallTime surprised_at() const { return surprised_at_; }
  void note_surprise(WallTime time);
  // When this process last heard of the death of a process or a daemon.
  Instant death_heard_at() const { return death_heard_at_; }
  // Just after a death, while news of others is on its way: a sign of life, or the verdict on a
  // suspect whose time is up too. A failover that did not wait would give everything to the few who
  // were heard first, and would be done over for each cell's verdicts.
  bool is_gathering() const;
  Instant gathering_ends() const { return gathering_ends_; }
  // Rises whenever anything changes but a stamp.
  uint64_t version() const { return version_; }
  // Whether a process has outlived a verdict, or a cell-mate a suspicion, since this was last
  // asked.
  bool take_wrong_verdict() { return std::exchange(has_wrong_verdict_, false); }
  // The servers of which a new run has followed a known one, since this was last asked.
  std::vector<ServerId> take_restarted() { return std::exchange(restarted_, {}); }
  const VerdictLog& verdicts() const { return verdicts_; }
  // The deaths that have come into the log since this was last asked.
  std::vector<Death> take_death_news() { return verdicts_.take_news(); }
  // Makes it rise, since the same reports have come to mean something else.
  void touch() { ++version_; }

 private:
  struct Entry {
    Report report;
    Instant heard = kLongAgo;
    Instant known_since = kLongAgo;  // When its first sign came.
    Instant returned_at = kLongAgo;
    Instant refuted_at = kLongAgo;
    Instant died_at = kLongAgo;
    Instant suspect_since = kNever;
    WallTime undated;  // The highest stamp from the future that this run has shown.
    WallTime echo;     // The newest sign that was too old to undo a verdict.
  };

  bool is_valid(const Report& report) const;
  Instant date(Sign& sign, const Sign& known, Instant not_before) const;
  bool is_echo(const Entry& entry, const Report& report) const;
  bool was_cut_off(ServerId judge) const;
  bool outlives_verdict(const Report& report, const Report& before) const;
  bool proves_wrong(const Report& report, const Report& before) const;
  // `judged_by`: the stamp of the last sign that the report's judge had.
  void record(const Report& report, WallTime judged_by);
  void record(const Report& report) { record(report, report.sign.stamp); }
  void cast_doubt(const Report& report, const Report& before, WallTime judged_by);
  void doubt_those_before(WallTime stamp);
  void review(ServerId server);
  void go_on_gathering();

  const Layout& layout_;
  const Pace pace_;
  const Clock& clock_;
  const ServerId self_;
  std::vector<Entry> entries_;
  std::vector<Life> lives_;
  VerdictLog verdicts_{self_, pace_.timeout, clock_.time()};
  uint64_t version_ = 0;
  WallTime last_step_ = clock_.time();
  WallTime suspected_at_;
  WallTime surprised_at_;
  WallTime doubt_before_;
  Instant death_heard_at_ = kLongAgo;
  Instant doubt_ends_ = kNever;
  Instant gathering_ends_ = kNever;
  std::vector<ServerId> restarted_;
  bool has_wrong_verdict_ = false;
};

}  // namespace tenure::pod
