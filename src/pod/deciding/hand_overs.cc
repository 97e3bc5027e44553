#include "pod/deciding/hand_overs.h"

#include <algorithm>

#include "base/planted.h"
#include "base/random.h"
#include "ownership/homing.h"

namespace tenure::pod {

using ownership::Assignment;
using ownership::life_of;
using ownership::Value;

std::vector<Assignment> HandOvers::begin_seal(std::span<const Life> lives) {
  waited_ = std::exchange(waiting_, {});
  holds_up_drain_ = false;
  std::vector<Assignment> moves_home;
  for (const auto& [index, move] : waited_) {
    if (move.goes_home && is_still_due(index, move, lives))
      moves_home.push_back({index, {move.next}});
  }
  return moves_home;
}

bool HandOvers::send_home(uint32_t index, std::span<const Life> lives, bool confirmed) {
  const std::optional<ServerId> home = table_.is_decision() && table_.has_shard(index)
                                           ? table_.preferred_primary(index)
                                           : std::nullopt;
  if (!home || *home == ServerId(table_.in_force(index).value.primary)) return false;
  const Waiting move{table_.tenure_began(index), static_cast<int32_t>(home->value), kNever,
                     /*goes_home=*/true, /*is_operators=*/true};
  if (!is_still_due(index, move, lives)) return false;
  if (confirmed) waiting_.try_emplace(index, move);
  return true;
}

DaemonSign::Stream HandOvers::stream_of_primary(uint32_t index) const {
  const ServerId primary(table_.in_force(index).value.primary);
  return primary.value < context_.layout.servers()
             ? membership_.report_of(primary).sign.daemon.stream
             : DaemonSign::Stream::kNone;
}

bool HandOvers::wants_to_be_asked(uint32_t index) const {
  return context_.tuning.fails_over_early && table_.is_decision() &&
         stream_of_primary(index) != DaemonSign::Stream::kNone;
}

bool HandOvers::defers(Assignment move, std::span<const Life> lives) {
  const Life life = life_of(lives, table_.in_force(move.index).value.primary);
  if (life == Life::kDead || !wants_to_be_asked(move.index)) return false;
  Waiting waiting{table_.tenure_began(move.index), move.value.primary,
                  context_.now() + context_.pace.release, life < Life::kDrained};
  if (const auto last = waited_.find(move.index);
      last != waited_.end() && last->second.began == waiting.began) {
    if (!planted(Bug::kHandOverWaitsForEver))
      waiting.deadline = std::min(waiting.deadline, last->second.deadline);
    waiting.is_operators = last->second.is_operators;
    // The primary may be preparing the server that it was told of.
    if (is_still_due(move.index, last->second, lives)) waiting.next = last->second.next;
  }
  if (context_.now() >= waiting.deadline) {
    ++releases_overdue_;
    return false;
  }
  holds_up_drain_ |= !waiting.goes_home;
  waiting_.try_emplace(move.index, waiting);
  return true;
}

bool HandOvers::is_still_due(uint32_t index, const Waiting& move,
                             std::span<const Life> lives) const {
  if (table_.tenure_began(index) != move.began || life_of(lives, move.next) != Life::kAlive ||
      !table_.allows({index, {move.next}})) {
    return false;
  }
  const Life life = life_of(lives, table_.in_force(index).value.primary);
  if (life == Life::kDead) return false;
  if (!move.goes_home) return life >= Life::kDrained;
  return (table_.candidates_of(index).empty() ||
          table_.preferred_primary(index) == ServerId(move.next)) &&
         (move.is_operators || !table_.is_clients(index)) && table_.values_ahead(index).empty();
}

std::multimap<ServerId, ReleaseAsk> HandOvers::asks() const {
  constexpr size_t kMostMovesInAsk = 1 << 13;
  std::multimap<ServerId, ReleaseAsk> asks;
  std::map<ServerId, ReleaseAsk*> newest;
  for (const auto& [index, move] : waiting_) {
    const Duration left = std::max<Duration>(move.deadline - context_.now(), 0ns);
    if (move.began != table_.tenure_began(index) || left == 0ns) continue;
    const ServerId primary(table_.in_force(index).value.primary);
    ReleaseAsk*& ask = newest[primary];
    if (!ask || ask->moves.size() == kMostMovesInAsk)
      ask = &asks.emplace(primary, ReleaseAsk{context_.pace.release})->second;
    ask->within = std::min(ask->within, left);
    ask->moves.push_back({context_.layout.shard_at(group_, index), table_.in_force(index).epoch,
                          ServerId(move.next)});
  }
  return asks;
}

// A leader that has been deposed may not have heard of the tenure yet.
bool HandOvers::is_known(HandOverRequest::Tenure tenure) const {
  return table_.is_decision() && tenure.index < table_.size() &&
         tenure.token <= table_.in_force(tenure.index).epoch;
}

bool HandOvers::is_over(ServerId primary, HandOverRequest::Tenure tenure) const {
  return ServerId(table_.in_force(tenure.index).value.primary) != primary ||
         (tenure.token < table_.tenure_began(tenure.index) && !planted(Bug::kReleaseOfOldTenure));
}

std::vector<uint32_t> HandOvers::lasting_in(const HandOverRequest& released) const {
  std::vector<uint32_t> indexes;
  for (const HandOverRequest::Tenure tenure : released.tenures) {
    if (is_known(tenure) && !is_over(released.primary, tenure)) indexes.push_back(tenure.index);
  }
  return indexes;
}

bool HandOvers::are_over(const HandOverRequest& released) const {
  return std::ranges::all_of(released.tenures, [&](HandOverRequest::Tenure tenure) {
    return is_known(tenure) && is_over(released.primary, tenure);
  });
}

bool HandOvers::are_over_or_kept(const HandOverRequest& resigned,
                                 std::span<const Life> lives) const {
  return std::ranges::all_of(resigned.tenures, [&](HandOverRequest::Tenure tenure) {
    return is_known(tenure) &&
           (is_over(resigned.primary, tenure) || !taker_of_resigned(tenure.index, lives));
  });
}

// A hand-over is only ever a shard's first hop, so that a failover never has to wait because of it.
bool HandOvers::has_open_instance(uint32_t index) const {
  const ownership::Row row = table_.row_at(index);
  return row.hops == 0 && !row.is_ended && !table_.early_value(table_.settled() + 1, index);
}

ownership::HandOver HandOvers::record_for(std::span<const HandOverRequest* const> released,
                                          const ownership::Servers& servers,
                                          std::span<const Assignment> winners) {
  struct Reasons {
    bool is_released = false;
    bool is_resigned = false;
  };
  absl::btree_map<uint32_t, Reasons> open;  // By index.
  for (const HandOverRequest* request : released) {
    // A failover deals with a primary that has died or restarted.
    if (life_of(servers.lives, static_cast<int32_t>(request->primary.value)) == Life::kDead ||
        table_.is_new_incarnation(request->primary, servers.incarnations)) {
      continue;
    }
    for (const uint32_t index : lasting_in(*request)) {
      if (has_open_instance(index))
        (request->resigns ? open[index].is_resigned : open[index].is_released) = true;
    }
  }

  const ownership::View view =
      ownership::Loads(table_, servers.lives.size()).view(table_, servers, servers.lives);
  ownership::Rule rule(view);
  ownership::HandOver record{{table_.settled() + 1}};
  for (const auto& [index, reasons] : open) {
    std::optional<Value> next =
        reasons.is_resigned ? taker_of_resigned(index, servers.lives) : std::nullopt;
    const bool resigns = next.has_value();
    if (!resigns && !reasons.is_released) continue;
    const auto winner = std::ranges::lower_bound(winners, index, {}, &Assignment::index);
    if (winner != winners.end() && winner->index == index) next = winner->value;
    if (!next) next = successor(index, servers.lives, rule);
    if (!next) continue;
    record.moves.values.push_back({index, *next});
    if (resigns) record.resigned.push_back(index);
  }
  shards_handed_over_ += record.moves.values.size();
  return record;
}

void HandOvers::move_in_seal(const HandOverRequest& resigned, std::span<const Life> lives,
                             ownership::Seal& seal) const {
  const std::ptrdiff_t planned = std::ssize(seal.changes);
  // Later promises hold nothing up, or a shard could go unserved for as long as a client looks
  // ahead.
  const std::vector<Epoch> promised = table_.early_epochs();
  for (const uint32_t index : lasting_in(resigned)) {
    const std::optional<Value> taker = taker_of_resigned(index, lives);
    const auto settles_promise = [&](Epoch epoch) {
      return epoch <= seal.epoch && table_.early_value(epoch, index);
    };
    if (!taker || !has_open_instance(index) || std::ranges::any_of(promised, settles_promise) ||
        std::ranges::binary_search(std::span(seal.changes).first(planned), index, {},
                                   &Assignment::index)) {
      continue;
    }
    seal.changes.push_back({index, *taker});
    seal.resigned.push_back(index);
  }
  std::ranges::sort(seal.changes, {}, &Assignment::index);
  std::ranges::sort(seal.resigned);
}

// The first live member that has not resigned the shard. If there is none, the resignations lapse,
// but only once the tenure has lasted a while: every disk may have failed.
std::optional<Value> HandOvers::taker_of_resigned(uint32_t index,
                                                  std::span<const Life> lives) const {
  const ownership::Candidates::List members = members_by_preference(table_, index);
  const ownership::ServerList resigners = table_.resigners_of(index);
  const int32_t primary = table_.in_force(index).value.primary;
  // Shards that any server may hold begin their searches at different servers.
  const uint64_t first = mix(context_.layout.shard_at(group_, index)) % lives.size();
  std::optional<Value> after_lapse;
  for (size_t place = 0; place < (members.empty() ? lives.size() : members.size()); ++place) {
    const ServerId id = members.empty() ? ServerId((first + place) % lives.size()) : members[place];
    const Value value{static_cast<int32_t>(id.value)};
    if (value.primary == primary || life_of(lives, value.primary) != Life::kAlive) continue;
    if (!ownership::would_lapse(resigners, id) || planted(Bug::kResignerIsTaker)) return value;
    if (!after_lapse && !planted(Bug::kResignationsNeverLapse)) after_lapse = value;
  }
  const Duration lasted = context_.layout.tick_of(table_.settled()) -
                          context_.layout.tick_of(table_.tenure_began(index));
  return lasted >= context_.pace.between_resignations ? after_lapse : std::nullopt;
}

// Empty if the primary has left its own set, which the next seal deals with.
std::optional<Value> HandOvers::successor(uint32_t index, std::span<const Life> lives,
                                          ownership::Rule& rule) const {
  const auto planned = waiting_.find(index);
  if (planned != waiting_.end() && is_still_due(index, planned->second, lives))
    return Value{planned->second.next};
  const Value present = table_.in_force(index).value;
  const ownership::Candidates::List candidates = members_by_preference(table_, index);
  const bool must_leave = life_of(lives, present.primary) >= Life::kDrained;
  if (must_leave && rule.best_life(candidates) == Life::kAlive)
    return Value{rule.taker(candidates)};
  // The move has been called off, or another leader planned it. Only a new tenure lets the primary
  // act again.
  if (planted(Bug::kReleasedShardStays) || !table_.allows({index, present})) return std::nullopt;
  return present;
}

}  // namespace tenure::pod
