#include "ownership/set_request.h"

#include <algorithm>

#include "base/planted.h"
#include "ownership/placer.h"

namespace tenure::ownership {
namespace {

// So that a checkpoint fits in one write, however far the group grows afterwards.
size_t longest_list(uint32_t index) { return index < kMaxShardsPerGroup / 4 ? kMaxCandidates : 3; }

bool is_in_tenure(const Table& table, ServerId primary, const SetRequest& request) {
  if (planted(Bug::kSetWithoutTenure)) return true;
  const auto [epoch, value] = table.in_force(request.index);
  return ServerId(value.primary) == primary && request.epoch <= epoch &&
         (request.epoch >= table.tenure_began(request.index) || planted(Bug::kSetInOldTenure));
}

}  // namespace

std::optional<SetVerdict> verdict_on(const Table& table, std::optional<ServerId> primary,
                                     const SetRequest& request, Epoch known_loss) {
  // The record that adds the shard may be on its way.
  if (!table.is_decision() || request.index >= table.values().size()) {
    return SetVerdict::kUnavailable;
  }
  if (primary && !is_in_tenure(table, *primary, request)) return SetVerdict::kDeposed;

  const CandidateSet& set = table.set_of(request.index);
  if (request.unchanged) {
    if (set.version != request.version) return SetVerdict::kConflict;
    if (!table.is_in_doubt(request.index)) return SetVerdict::kDecided;
    // A word about an earlier loss says nothing of this one.
    return known_loss == table.last_loss()->lost_through ? std::nullopt
                                                         : std::optional(SetVerdict::kRefused);
  }
  if (set.version > request.version && set.version - 1 == request.version &&
      set.servers == request.servers) {
    return SetVerdict::kDecided;
  }
  if (set.version != request.version && !planted(Bug::kSetAnyVersion)) return SetVerdict::kConflict;

  // This primary's own copy may have been dropped, and it would now drop the only good one.
  if (primary && table.is_in_doubt(request.index) &&
      known_loss != table.last_loss()->lost_through) {
    return SetVerdict::kRefused;
  }
  // Release 0.2.0 may have left a longer one, whose primary must be able to drop a copy.
  if (request.servers.size() > std::max(longest_list(request.index), set.servers.size())) {
    return SetVerdict::kRefused;
  }
  // A value that was decided at once is final, so its server will be named whatever the set says.
  for (const Value promised : table.values_ahead(request.index)) {
    if (!is_among(request.servers, promised.primary) && !planted(Bug::kSetDespitePromise)) {
      return SetVerdict::kRefused;
    }
  }
  return std::nullopt;
}

Candidates::List candidates_of(const Table& table, uint32_t index, const Candidates& drawn,
                               uint32_t shard) {
  const CandidateStore& chosen = table.chosen();
  if (chosen.source_of(index) == CandidateStore::Source::kDrawn) return drawn.drawn_for(shard);
  return Candidates::List::chosen(chosen.servers_of(index));
}

bool is_left_out(const Table& table, uint32_t index, int32_t primary) {
  return !is_among(table.set_of(index).servers, primary);
}

}  // namespace tenure::ownership
