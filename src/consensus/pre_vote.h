#pragma once

#include "consensus/salvage.h"

namespace tenure::consensus {

// A takeover's wait for entries that a lagging memory needs before it can take the adopted record.
struct Starvation {
  Position record;
  Instant since;
};

// What a takeover starts from.
struct TakeoverPlan {
  Ballot ballot;
  std::vector<ServerId> memories;
  // Left out of the takeover's quorum, because what they hold cannot be finished.
  std::vector<ServerId> excluded;
  bool recovery = false;
  // Excluding has not helped, so old entries that no memory in reach has may be passed over.
  bool last_resort = false;
  // What the pre-vote found, by which history can be read if full disks refuse the takeover.
  std::optional<Record> newest;
  std::vector<Member> heard;
  Trust trust;
  Consent consent;  // To a recovery.
  // It has the record that the newest one names. No log may have that, and it may be no member.
  std::optional<Finding> lagging;
  std::optional<Starvation> starvation;  // Of an earlier ballot.
  // From one who has watched a log that has no standing leader, and so knows more than its records.
  std::optional<Waited> waited;
};

// A restart of the log gives decisions up, so it is refused where a vouch could keep them, unless
// the operator declines to give one.
enum class Vouch { kOffer, kDeclined };

// What earlier takeovers have taught.
struct PastFailures {
  std::vector<ServerId> excluded;
  // This ballot could not load the log. Only a record under a higher one shows that anyone can.
  Ballot failed_to_load;
  // Rivals depose a takeover sooner than this wait ends, so the next ballot goes on with it.
  std::optional<Starvation> starvation;
};

// Looks at a group's memories without taking any permission, so that a process which could not lead
// disturbs nobody. Where the log is in doubt it reads that too.
class PreVote {
 public:
  explicit PreVote(Environment& environment, PastFailures past_failures = {});

  // What to take on trust from now on. It may depend on the findings so far. The watermark stays
  // as it was at the start, since a leader may decide more while the memories are read.
  void go_by(Trust trust);

  Environment& environment() const { return environment_; }
  bool finished() const { return awaited_ == 0; }
  std::vector<const Finding*> findings() const;
  // Of all the records found. May be null.
  const Record* newest() const;
  Ballot newest_ballot() const;

  // As soon as the findings allow a takeover. Its ballot is above `floor` and all that were seen.
  std::optional<TakeoverPlan> plan(Ballot floor) const;
  // Whether memories with working disks make a quorum, and have answered quickly enough for a whole
  // takeover to fit in that time.
  bool promises_takeover_within(Duration limit) const;
  // To restart a hopeless group on the memories that answer.
  TakeoverPlan plan_to_recover(Ballot floor, Vouch vouch) const;

  // The rest are for a pre-vote that has finished without a takeover plan.
  bool failed_to_load() const { return tail_ > Tail::kLoaded; }
  bool needs_recovery() const;
  // The heirs that it would resume on, if an operator vouched for them. Empty if it would not.
  std::vector<ServerId> awaiting_vouch() const;
  std::string trouble() const;
  std::string bar_to_recovery(Vouch vouch) const;

 private:
  // What became of reading the log before the newest record.
  enum class Tail { kNotTried, kLoaded, kTimedOut, kMissing, kLost };

  std::vector<const Finding*> heeded() const;
  // What is trusted once the wait for absent members is over; and if every heir is vouched for.
  Trust trust_in_the_end() const { return trust_.allowing(settings_.rollbacks); }
  Trust trust_in_all() const { return trust_.allowing(0); }
  Trust trust_before_recovery(Vouch vouch) const {
    return vouch == Vouch::kDeclined ? trust_in_the_end() : trust_in_all();
  }
  Verdict::Kind verdict_under(const Trust& trust) const;
  std::string lack_of_quorum() const;
  const Record* record_in_doubt() const;
  void try_loading();
  Tail diagnose(const Record& record, const Fetched& fetched) const;
  Ballot next_ballot(Ballot floor) const;

  Environment& environment_;
  const Settings& settings_;
  PastFailures past_failures_;
  Trust trust_;
  std::vector<Finding> findings_;
  std::vector<Duration> round_trips_;  // Of each finding.
  size_t awaited_ = 0;
  Tail tail_ = Tail::kNotTried;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
