// What an operator is told by `tenure recover`, and when they may go ahead.
#pragma once

#include "consensus/pre_vote.h"
#include "ownership/table.h"
#include "pod/calls.h"
#include "pod/core/context.h"

namespace tenure::pod {

// Empty unless the record is a seal.
std::optional<Epoch> epoch_sealed_by(const consensus::Record& record);

// For a log that is restarted: the memories that knew the highest ballots may be the ones that were
// lost. No log goes through a round in every millisecond, so this is above them all the same.
// An earlier restart went by clocks that may have been ahead, but then its epochs were too.
consensus::Ballot ballot_above_all(const Context& context, Epoch ticked = {});

// Those that a recovery of release 0.2.0 may have had, if it left a table that begins like this.
consensus::Ballots ballots_that_wrote_off(const Layout& layout, ByteView table);

// The newest epoch that the memories or the caller, or a table, show to have settled. Epochs that a
// recovery wrote off show nothing, since their ticks need not have come.
Epoch newest_settled(const Context& context, consensus::Findings findings, Epoch after_epoch = {});
Epoch newest_settled(const ownership::Table& table);

// Only clocks show how far the lost records went, unless every process can tell at first hand.
enum class Clocks { kOfEveryMemory, kOfThePod };

// The newest epoch that has ticked by any of those clocks, or has settled by any
// record that the pre-vote found, or by the caller's word. A recovery hears several machines, so
// one clock that is behind does no harm.
Epoch latest_sign(const Context& context, const consensus::PreVote& pre_vote, Epoch after_epoch,
                  Clocks clocks);
// The last epoch that lost records may have decided, if this table is all that is left.
Epoch last_epoch_at_risk(const Context& context, const ownership::Table& table, Epoch ticked);
// Whether the loss was counted from an epoch that had settled before its tick, and not from a
// clock.
bool was_ahead_of_time(const Layout& layout, const ownership::Loss& loss, WallTime now);

inline consensus::Vouch vouch_in(const RecoverCall& call) {
  return call.without_vouch ? consensus::Vouch::kDeclined : consensus::Vouch::kOffer;
}
// Whether a group that refuses may be recovered, and at what cost.
Recovery weigh_recovery(const Context& context, const consensus::PreVote& refusal,
                        const RecoverCall& call, Clocks clocks);
// For a group that has a leader. A confirmation may come again, and to a later leader than the one
// that acted on it. No log says what was lost earlier, so that is as the preview showed it.
Recovery recall_recovery(const Context& context, const ownership::Table& table,
                         const RecoverCall& call, std::optional<consensus::Preview> acted_on);

}  // namespace tenure::pod
