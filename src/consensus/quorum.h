// When enough memories have been heard.
#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <string>

#include "consensus/inspect.h"
#include "consensus/trust.h"

namespace tenure::consensus {

template <typename Predicate>
bool majority(const Members& members, Predicate holds) {
  return static_cast<size_t>(std::count_if(members.begin(), members.end(), holds)) >=
         majority_of(members.size());
}

// Every memory that has a say in this record, once.
std::vector<ServerId> memories_of(const Record& record);
// Its members, before or after, once.
Members members_of(const Record& record);

using Findings = std::span<const Finding* const>;

// Of all the records found. It points into the findings, and may be null.
const Accepted* newest_in(Findings findings);
// The members after this record that have answered as themselves.
std::vector<ServerId> voters_of(const Record& record, Findings findings);

// How far each ballot is seen to have got. A leader goes beyond a record only once that is decided.
class BallotProgress {
 public:
  BallotProgress() = default;
  explicit BallotProgress(Findings findings);

  void note(Ballot ballot, Position position);
  bool went_beyond(const Accepted& accepted) const;

  // What a ballot's records pass on to later leaders, who may yet meet a member that is away.
  std::vector<Reach> to_pass_on(Ballot own) const;
  // Every member has taken a record of this ballot.
  void pass_on_none_before(Ballot ballot) { needed_from_ = ballot; }

 private:
  Ballot needed_from_;
  std::map<Ballot, Position> furthest_;
};

// Whether this record was decided: majorities of its members hold it under one ballot, or a ballot
// under which it is held went beyond it.
bool is_shown_decided(const Record& record, Findings findings);
// Whether every member holds it under that ballot, as a fork needs.
bool is_held_by_all(const Accepted& accepted, Findings findings);

// The members before or after the newest record that have not answered as themselves.
struct Missing {
  Position position;  // Of that record.
  Members heirs;      // As they are now.
  Members absent;     // Nor has an heir answered for these.

  // The incarnation that takes part for a member: its own, an heir's, or none.
  void note(const Member& member, std::optional<Incarnation> voter);
};
// It gives no command, since one vouch should cover all the logs that wait. Nor does it say that
// nothing is lost: only a takeover reads the log.
inline constexpr std::string_view kVouchResumes =
    ". If no disk that is back is an old copy, a vouch gives nothing up, and resumes it now unless "
    "its log is damaged";
Missing missing_from(Findings findings);

struct Verdict {
  enum class Kind {
    kQuorum,    // Quorums of the members before and after the newest record have answered.
    kTooFew,    // More answers could make it so.
    kHopeless,  // They could not.
  };
  Kind kind = Kind::kTooFew;
  const Accepted* newest = nullptr;  // Points into the findings.
  // The quorums have answered, but their newest record lies below the watermark.
  bool is_rolled_back = false;

  bool may_lead() const { return kind == Kind::kQuorum; }
};

// Whether these findings are sure to include the last decided record, or a later one.
Verdict judge(const Settings& settings, Findings findings, const Trust& trust = {});

// For an operator: what each memory said.
std::string explain(const Settings& settings, Findings findings);
// Whether so many memories can be new members, and meet every quorum of the old branch.
bool are_enough_to_fork(const Settings& settings, size_t answered);
// Why an operator may not restart the group from these findings. Empty if they may. A quorum is no
// bar if the log since the last checkpoint is lost.
std::string bar_to_recovery(const Settings& settings, Findings findings, const Trust& trust,
                            bool log_lost = false);

}  // namespace tenure::consensus
