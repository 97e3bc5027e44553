#include "ownership/set_request.h"

#include <algorithm>

#include "base/planted.h"

namespace tenure::ownership {
namespace {

bool is_in_tenure(const Table& table, ServerId primary, const SetRequest& request) {
  if (planted(Bug::kSetWithoutTenure)) return true;
  const auto [epoch, value] = table.in_force(request.index);
  return ServerId(value.primary) == primary && request.epoch <= epoch &&
         (request.epoch >= table.tenure_began(request.index) || planted(Bug::kSetInOldTenure));
}

bool has_any_had_daemon(const Table& table, uint32_t index) {
  // A loss may have taken the records of these servers' runs.
  if (table.last_loss()) return table.has_had_daemon();
  return std::ranges::any_of(table.candidates_of(index), [&](ServerId id) {
    return table.daemon_runs_of(static_cast<int32_t>(id.value)) > 0;
  });
}

// Whether the shard has lost its primary and found no other. Storage daemons may be serving it all
// the same, and nothing that the pod decides is sure to reach them.
bool is_orphan(const Table& table, uint32_t index) {
  return table.in_force(index).value.primary == kNoPrimary && !table.is_in_doubt(index) &&
         table.tenure_began(index) > table.born(index) && has_any_had_daemon(table, index);
}

// A drained server gains no shard. But if no member is in service, only a drained one can fill a
// home that is, so it may be the interim primary until it has done that.
bool may_be_interim(const Roster& roster, const ServerList& members, ServerId server) {
  if (std::ranges::count(members, server) == 0) return false;
  if (roster.is_in_service(server)) return true;
  return roster.of(server).standing == Standing::kDrained && !roster.of(server).awaits_swap &&
         std::ranges::none_of(members, std::bind_front(&Roster::is_in_service, &roster));
}

// Whether the run has the interim tenure that it names, or may have the one that it claims.
bool is_in_interim_tenure(const Table& table, ServerId server, const SetRequest& request) {
  const Claim claim = request.claim_of(server);
  const ServerList members = table.set_of(claim.index).servers;
  const bool is_since_loss = !table.last_loss() || claim.token > table.last_loss()->lost_through;
  return is_orphan(table, claim.index) && is_since_loss &&
         claim.token >= table.tenure_began(claim.index) && claim.token <= table.settled() &&
         may_be_interim(table.roster(), members, server) &&
         (table.interims().holds(claim) ||
          (request.unchanged && table.interims().is_newest(claim)));
}

// A set never gains a server that is removed or awaits its swap, and never loses the last one that
// stays. But a primary may keep only servers that are leaving, and so hold their removal up.
std::optional<SetVerdict> verdict_by_roster(const Roster& roster, bool is_by_primary,
                                            const ServerList& before, const ServerList& after) {
  const auto is_new = [&](ServerId id) { return !std::ranges::count(before, id); };
  for (const ServerId id : after) {
    if (!is_new(id)) continue;
    // The roster that adds it may be on its way.
    if (id.value >= roster.servers) return SetVerdict::kUnavailable;
    if (roster.is_removed(id) || (roster.of(id).awaits_swap && !planted(Bug::kSetGainsReplaced)))
      return SetVerdict::kRefused;
  }
  const auto has_one_in_service = [&](const ServerList& set) {
    return set.empty() ||
           std::ranges::any_of(set, std::bind_front(&Roster::is_in_service, &roster));
  };
  // Another operator has been told that those may be stopped. A primary only reports what is so.
  if (!is_by_primary && has_one_in_service(before) && !has_one_in_service(after))
    return SetVerdict::kRefused;
  const auto has_one_that_stays = [&](const ServerList& set) {
    return set.empty() || std::ranges::any_of(set, std::bind_front(&Roster::stays, &roster));
  };
  const auto are_all_removed = [&](const ServerList& set) {
    return std::ranges::all_of(set, std::bind_front(&Roster::is_removed, &roster));
  };
  if (has_one_that_stays(after)) return std::nullopt;
  if (are_all_removed(after) && !are_all_removed(before)) return SetVerdict::kRefused;
  // A set that holds the removal up already may shrink, whoever asks.
  const bool shrinks = !has_one_that_stays(before) && std::ranges::none_of(after, is_new);
  if (!is_by_primary && !shrinks) return SetVerdict::kRefused;
  // Only the next roster shows whether a server that has been retired is gone.
  const auto is_retired = [&](ServerId id) { return roster.of(id).is_retired; };
  if (std::ranges::any_of(after, is_retired) && !planted(Bug::kSetDespiteRetirement))
    return SetVerdict::kUnavailable;
  return std::nullopt;
}

// Whether an earlier try of the request has made the shard's present set. A primary's request has
// been found to be of the present tenure.
bool is_repeat(const Table& table, bool is_by_primary, const SetRequest& request,
               const CandidateSet& set) {
  if (set.version == 0 || set.version - 1 != request.version || set.servers != request.servers)
    return false;
  if (planted(Bug::kEqualSetIsRepeat)) return true;
  const Author author = table.chosen().author_of(request.index);
  if (is_by_primary) return author == table.present_tenure(request.index);
  return author == (request.resets ? Author::a_reset() : Author::an_operator());
}

// An empty set stands for every server.
bool is_shrink(const ServerList& before, const ServerList& after) {
  const auto is_member = [&](ServerId id) { return std::ranges::count(before, id) > 0; };
  return before.empty() || (!after.empty() && std::ranges::all_of(after, is_member));
}

}  // namespace

std::optional<SetVerdict> verdict_on(const Table& table, std::optional<ServerId> primary,
                                     const SetRequest& request, Epoch known_loss) {
  // The record that adds the shard may be on its way.
  if (!table.is_decision() || request.index >= table.values().size()) {
    return SetVerdict::kUnavailable;
  }
  const auto has_tenure = request.interim_life ? is_in_interim_tenure : is_in_tenure;
  if (primary && !has_tenure(table, *primary, request)) return SetVerdict::kDeposed;

  const CandidateSet set = table.set_of(request.index);
  // What the table remembers of this number may be of the other shard, so it is no repeat either.
  if (request.born && request.born != table.born(request.index)) return SetVerdict::kConflict;
  if (primary && request.interim_life && request.unchanged) {
    if (table.interims().holds(request.claim_of(*primary))) return SetVerdict::kDecided;
    if (set.version != request.version) return SetVerdict::kConflict;
    if (!table.interims().has_room_for(request.index)) return SetVerdict::kUnavailable;
    return std::nullopt;
  }
  if (request.unchanged) {
    if (set.version != request.version) return SetVerdict::kConflict;
    // Once no shard is in doubt, the first row stands for the numbers that seem to be free.
    const bool frees_numbers =
        request.index == 0 && table.withholds_all() && !table.has_shard_in_doubt();
    if (!table.is_in_doubt(request.index) && !frees_numbers) return SetVerdict::kDecided;
    // A word about an earlier loss says nothing of this one.
    return known_loss == table.last_loss()->lost_through ? std::nullopt
                                                         : std::optional(SetVerdict::kRefused);
  }
  if (!primary && !planted(Bug::kOvertakenResetConflicts) &&
      table.operator_changes().has(
          {request.index, request.version, request.servers, request.resets})) {
    return SetVerdict::kDecided;
  }
  if (table.is_vacant(request.index))
    return set.version == request.version ? SetVerdict::kRefused : SetVerdict::kConflict;
  if (is_repeat(table, primary.has_value(), request, set)) return SetVerdict::kDecided;
  if (set.version != request.version && !planted(Bug::kSetAnyVersion)) return SetVerdict::kConflict;

  // This primary's own copy may have been dropped, and it would now drop the only good one.
  if (primary && table.is_in_doubt(request.index) &&
      known_loss != table.last_loss()->lost_through) {
    return SetVerdict::kRefused;
  }
  // Only a primary knows that a copy has every write, and sends it the next ones.
  if (!primary && !is_reset(table, request) && !is_shrink(set.servers, request.servers) &&
      !planted(Bug::kOperatorAddsCopy)) {
    return SetVerdict::kRefused;
  }
  // A draw or release 0.2.0 may have left a longer one, whose primary must be able to drop a copy.
  if (request.servers.size() > std::max(most_members(request.index), set.servers.size())) {
    return SetVerdict::kRefused;
  }
  // A value that was decided at once is final, so its server will be named whatever the set says.
  for (const Value promised : table.values_ahead(request.index)) {
    if (!is_among(request.servers, promised.primary) && !planted(Bug::kSetDespitePromise)) {
      return SetVerdict::kRefused;
    }
  }
  return verdict_by_roster(table.roster(), primary.has_value(), set.servers, request.servers);
}

bool is_reset(const Table& table, const SetRequest& request) {
  if (request.unchanged || request.servers.size() != 1) return false;
  return request.resets || (planted(Bug::kShrinkBecomesReset) &&
                            !is_shrink(table.set_of(request.index).servers, request.servers));
}

// A recovery forgets the authors, and the pod may raise a version by itself. So only an operator's
// shrink of a larger set shows that a new set of one server is from no reset.
bool may_be_from_reset(const Table& table, uint32_t index) {
  const CandidateStore& chosen = table.chosen();
  return chosen.source_of(index) == CandidateStore::Source::kNew &&
         chosen.servers_of(index).size() == 1 && chosen.author_of(index) != Author::an_operator();
}

}  // namespace tenure::ownership
