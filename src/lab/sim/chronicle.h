#pragma once

#include <deque>
#include <map>
#include <set>

#include "lab/sim/holdings.h"

namespace tenure::sim {

// One record under one ballot, and the memories that have acknowledged it.
struct Proposal {
  struct Acknowledgement {
    consensus::Member by;
    uint64_t losses;  // Of that memory, at the time.
  };

  consensus::Ballot ballot;
  consensus::Record record;
  std::vector<Acknowledgement> acknowledgements;
  // An operator has since restarted the log, which frees the memories to forget this.
  bool superseded = false;
};

// One group's log as an all-seeing bystander knows it, from the writes that go to the memories. It
// counts quorums by itself, and fails the run as soon as a write contradicts a decision.
class Chronicle {
 public:
  Chronicle(Pod& pod, GroupId group);

  // Returns the proposal that the write carries, if it carries one.
  const Proposal* posted(const memory::Write& write);
  // Returns the proposal that this decides, unless its position was decided before.
  const Proposal* acknowledged(ServerId memory, const memory::Write& write);

  // A recovery was needed if it was when it began, whatever disk has turned up since.
  void ballot_begun(ServerId process);

  const Proposal& last_decided() const { return *decided_.rbegin()->second; }
  const std::map<consensus::Position, Proposal*>& decided() const { return decided_; }
  bool has_vote(ServerId memory) const;

  // How many of these members have logged the record, or acknowledged it and have it still or had
  // it until a fault.
  size_t keepers(const Proposal& proposal, const consensus::Members& members) const;
  // Whether the memories that are running have all that a takeover needs; or, given a
  // process, those of them that it is not cut off from.
  bool can_resume(std::optional<ServerId> led_by = {}) const;
  // Whether the log since the last checkpoint is sound on so many that any majority has all of it.
  bool can_any_majority_load() const;
  // Whether every entry before the last is still in the log of some memory that is running.
  bool is_intact() const;
  // Whether a member is dead, and no running memory has some entry between this epoch and the
  // checkpoint before it.
  bool awaits_the_dead(Epoch epoch) const;
  // Whether the memory's log has every decided entry but the last.
  bool is_whole(const Memory& memory) const;

 private:
  using Newest = std::map<ServerId, std::optional<consensus::Accepted>>;  // By memory.

  Proposal& find_or_add(consensus::Accepted accepted);
  void decide(Proposal& proposal);
  void follow_branch(const consensus::Record& restart);
  void check_against(const Proposal& decided, const Proposal& rival);
  void check_log_write(const memory::Write& write);
  // `counts(member, or_heir)` says whether the member takes part, as itself or else by an heir.
  template <typename Counts>
  bool has_quorum(const consensus::Record& record, Counts counts) const;
  bool can_load(const consensus::Record& record, const Newest& newest_of) const;

  Pod& pod_;
  Stage& stage_;
  GroupId group_;
  Holdings holdings_;
  std::deque<Proposal> proposals_;
  std::multimap<consensus::Position, Proposal*> by_position_;
  std::map<consensus::Position, Proposal*> decided_;  // On the present branch.
  std::vector<Proposal*> ever_decided_;
  std::set<ServerId> began_stuck_;  // Processes whose last ballot began when it could not resume.
};

}  // namespace tenure::sim
