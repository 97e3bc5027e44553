#pragma once

#include <deque>

#include "consensus/pre_vote.h"
#include "ownership/ledger.h"
#include "pod/core/context.h"
#include "pod/deciding/former_memories.h"
#include "pod/deciding/recovery.h"
#include "pod/deciding/services.h"

namespace tenure::pod {

// The calls to recover one group, while it refuses. It reads the disks as the recovery would, shows
// what that would keep, and lets a confirmation pass only for what its caller can have seen.
class Previews {
 public:
  struct Confirmation {
    Incoming incoming;
    consensus::Consent consent;
    Clocks clocks;
  };

  Previews(const Context& context, const LeaderServices& services,
           consensus::Environment& environment, FormerMemories& former)
      : context_(context), services_(services), environment_(environment), former_(former) {}

  void take(Incoming incoming, const consensus::PreVote& refusal);
  // Answers whom it can, but for a confirmation that is to be acted on.
  std::optional<Confirmation> advance(const consensus::PreVote& refusal);
  // The group has a leader again, so the next refusal is another loss.
  void forget();

 private:
  struct Waiting {
    Incoming incoming;
    Instant since;
  };
  struct Reading {
    Reading(Instant now, const Layout& layout, GroupId group)
        : began(now),
          ledger(
              layout.first_shards_in(group), [] { return Epoch(); }, {}, layout.draw_of(group)) {}

    Instant began;
    ownership::Ledger ledger;
    consensus::Index index;
    std::optional<consensus::Remains> remains;
    std::optional<Epoch> known_through;  // Empty if the remains make no sense.
    Instant good_until = kLongAgo;       // For calls to come. Those that wait get it in any case.
    bool has_settled = false;            // The kept log shows that most of its memories had begun.
    bool lacks_lists = false;            // Those of an earlier release, which the map has no more.
    Lifetime lifetime;
  };

  bool answers_for_clocks(const RecoverCall& call) const;
  std::set<ServerId> unaccounted() const;
  Clocks clocks() const;
  bool needs_answers(const RecoverCall& call, const consensus::PreVote& refusal) const;
  void ask_processes(Instant until);
  void read(const consensus::PreVote& refusal);
  void replay(consensus::Remains remains);
  bool is_current(const consensus::PreVote& refusal) const;
  Recovery weigh(const RecoverCall& call, const consensus::PreVote& refusal) const;
  std::string bar_to_confirming(const RecoverCall& call, const consensus::PreVote& refusal) const;
  std::string bar_by_what_was_shown(const RecoverCall& call) const;
  std::string lack_of_word(const RecoverCall& call) const;
  bool has_gone_on_since(WallTime time) const;

  const Context& context_;
  const LeaderServices& services_;
  consensus::Environment& environment_;
  FormerMemories& former_;
  std::deque<Waiting> waiting_;
  std::unique_ptr<Reading> reading_;
  Bytes last_shown_;                // To anyone.
  std::optional<Lifetime> asking_;  // While the other processes are asked for their watermarks.
};

}  // namespace tenure::pod
