#pragma once

#include "consensus/fetch.h"
#include "consensus/quorum.h"

namespace tenure::consensus {

// What a takeover starts from.
struct Mandate {
  Ballot ballot;
  std::vector<ServerId> memories;
  // Left out of the takeover's quorum, because what they hold cannot be finished.
  std::vector<ServerId> shunned;
  bool recovery = false;
  // Shunning has not helped, so old entries that no memory in reach has may be passed over.
  bool last_resort = false;
};

// What earlier takeovers have taught.
struct Caution {
  std::vector<ServerId> shunned;
  // This ballot could not load the log. Only a record under a higher one shows that anyone can.
  Ballot failed_to_load;
};

// Looks at a group's memories without taking any permission, so that a process which could not lead
// disturbs nobody. Where the log is in doubt it reads that too.
class Survey {
 public:
  explicit Survey(Environment& environment, Caution caution = {});

  bool finished() const { return awaited_ == 0; }
  std::vector<const Finding*> findings() const;
  // Of all the records found. May be null.
  const Record* newest() const;

  // As soon as the findings allow a takeover. Its ballot is above `floor` and all that were seen.
  std::optional<Mandate> mandate(Ballot floor) const;
  // To restart a hopeless group on the memories that answer.
  Mandate mandate_to_recover(Ballot floor) const;

  // The rest are for a survey that has finished without a mandate.
  bool failed_to_load() const { return tail_ > Tail::kLoaded; }
  bool needs_recovery() const;
  std::string trouble() const;
  std::string bar_to_recovery() const;

 private:
  // What became of reading the log before the newest record.
  enum class Tail { kNotTried, kLoaded, kTimedOut, kMissing, kLost };

  std::vector<const Finding*> heeded() const;
  const Record* record_in_doubt() const;
  void try_loading();
  Tail diagnose(const Record& record, const Fetched& fetched) const;
  Ballot next_ballot(Ballot floor) const;

  Environment& environment_;
  const Settings& settings_;
  Caution caution_;
  std::vector<Finding> findings_;
  size_t awaited_ = 0;
  Tail tail_ = Tail::kNotTried;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
