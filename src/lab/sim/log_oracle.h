#pragma once

#include <deque>
#include <set>

#include "lab/sim/recoverability.h"

namespace tenure::sim {

// One group's log as an all-seeing bystander knows it, from the writes that go to the memories. It
// counts quorums by itself, and fails the run as soon as a write contradicts a decision.
class LogOracle {
 public:
  LogOracle(Pod& pod, GroupId group);

  // Returns the proposal that the write carries, if it carries one.
  const Proposal* posted(const memory::Write& write);
  // Returns the proposal that this decides, unless its position was decided before.
  const Proposal* acknowledged(ServerId memory, const memory::Write& write);

  // A record that has landed on a majority is decided, though the power went before it was
  // acknowledged. Returns it, if this is a recovery that logs such a one.
  const Proposal* kept_by_recovery(const memory::Write& write);
  // Likewise, if it is safe on those disks under one ballot, and one of them is full. Then no
  // leader writes it again, and one that only reads may report it.
  const Proposal* kept_on_full_disks();
  // A recovery was needed if it was when it began, whatever disk has turned up since.
  void ballot_begun(ServerId process);

  const Proposal& last_decided() const { return proposals_.last_decided(); }
  const std::map<consensus::Position, Proposal*>& decided() const { return proposals_.decided; }
  bool has_vote(ServerId memory) const;

  // How many of these members have logged the record, or acknowledged it and have it still or had
  // it until a fault.
  size_t holders(const Proposal& proposal, const consensus::Members& members) const;
  Recoverability recoverability() const { return {pod_, stored_log_, proposals_}; }

 private:
  Proposal& find_or_add(consensus::Accepted accepted);
  bool can_do_without_restart(std::optional<ServerId> led_by = {}) const;
  bool was_needed_by(ServerId process) const;
  bool is_on_later_branch(const consensus::Record& record, const consensus::Record& other) const;
  void decide(Proposal& proposal);
  void check_that_it_meets(const Proposal& fork, const consensus::Record& last);
  void follow_branch(const consensus::Record& restart);
  void check_against(const Proposal& decided, const Proposal& rival);
  void check_log_write(const memory::Write& write);

  Pod& pod_;
  Harness& harness_;
  GroupId group_;
  StoredLog stored_log_;
  std::deque<Proposal> store_;  // The others point into it.
  Proposals proposals_;
  std::vector<Proposal*> ever_decided_;
  std::map<consensus::Ballot, Instant> first_record_at_;
  // Each branch that has taken the place of one with a higher ballot, and that one.
  std::set<std::pair<consensus::Ballot, consensus::Ballot>> lower_successors_;
  std::set<ServerId> began_stuck_;  // Processes whose last ballot began when it could not resume.
  // Processes that could reach most members when their last ballot began, and when that was.
  std::map<ServerId, Instant> began_in_touch_;
};

}  // namespace tenure::sim
