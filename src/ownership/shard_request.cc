#include "ownership/shard_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <tl/expected.hpp>

#include "base/planted.h"
#include "base/random.h"
#include "ownership/last_copies.h"
#include "ownership/set_request.h"

namespace tenure::ownership {
namespace {

using Said = ShardVerdict::Kind;

// Every row up to a chosen one takes memory for good, so a slip of the finger must not make many.
constexpr uint32_t kMostRowsSkipped = 1 << 17;
// Draws go by the plan, so there may be none that has a server of another zone.
constexpr uint32_t kMostDrawsForZone = 64;

// A creation waits so long for its group to reach its `not_before`, which another group has given.
constexpr uint64_t kMostEpochsToCatchUp = 8;

bool may_be_forgotten(const Table& table, const ShardRequest& request) {
  return request.may_be_forgotten ||
         table.registry().may_have_forgotten(request.id, request.not_before);
}

// The next id may belong to another group, which may remember less. So the epoch rises each time.
ShardVerdict refusal_of_forgotten(const Table& table, const ShardRequest& request) {
  const Epoch fresh =
      std::max({table.settled() + 1, table.registry().first_remembered(), request.not_before + 1});
  return {.kind = Said::kRefused,
          .index = request.index,
          .reason = fmt::format("this request id may have been used long ago. For a new shard, use "
                                "another id, with not_before {}",
                                fresh),
          .not_before = fresh};
}

// A row that has a list awaits a change that adds shards. One that is barred is left alone too, so
// that every proposal for the new shard counts.
uint32_t first_free_from(const Table& table, uint32_t index) {
  for (;; ++index) {
    index = table.registry().first_vacant_from(index).value_or(std::max(index, table.size()));
    if (table.chosen().source_of(index) != CandidateStore::Source::kList &&
        table.registry().barred_through(index) == Epoch()) {
      return index;
    }
  }
}

// Empty if there is none. The lost records may have given any free number to somebody.
std::string doubt_about(const Table& table, const ShardRequest& request) {
  if (!table.withholds_all() || !table.last_loss()) return {};
  const Epoch loss = table.last_loss()->lost_through;
  if (request.index && request.known_loss == loss) return {};
  return fmt::format(
      "a recovery or a restore may have lost shards of its group. Create those again by their "
      "numbers, with lost_through {}. Then run `tenure resume`",
      loss);
}

bool can_hold_copy(const Roster& roster, ServerId server) {
  return roster.stays(server) && !roster.of(server).awaits_swap;
}

// A row that the pod map has added since the loss, and that nobody has held or answered for, may
// stand where the lost records had created a shard. No tenure of it has ever begun, nor has one
// been promised: a value that was decided at once would come into force for the other shard.
bool yields_to_lost_shard(const Table& table, const ShardRequest& request) {
  return request.index && *request.index >= table.first_shards() && table.withholds_all() &&
         table.is_withheld(*request.index) && table.tenure_began(*request.index) == Epoch() &&
         request.known_loss == table.last_loss()->lost_through &&
         table.values_ahead(*request.index).empty();
}

bool lies_in_one_zone(const ServerList& set, const Labels& zones) {
  return set.size() > 1 && std::ranges::all_of(set, [&](ServerId id) {
           return zones.of(id).zone == zones.of(set.front()).zone;
         });
}

// A draw knows nothing of zones that were given later. Its last server then yields to one that was
// drawn for a following row, which keeps the servers' shares.
void spread_over_zones(ServerList& drawn, const Table& table, uint32_t index, const Labels& zones) {
  for (uint32_t step = 1; step <= kMostDrawsForZone && lies_in_one_zone(drawn, zones); ++step) {
    const ServerId other = table.draw().of(index + step).front();
    if (table.roster().serves(other) && !table.roster().of(other).awaits_swap &&
        zones.of(other).zone != zones.of(drawn.front()).zone) {
      drawn.back() = other;
    }
  }
}

// The server that takes the place of a drawn one which can hold no copy. It is in a rack and a zone
// that the set has least of. Shards look from different servers on, so that they share the load.
std::optional<ServerId> substitute_in(const ServerList& set, const Table& table, uint32_t index,
                                      const Labels* zones) {
  const Roster& roster = table.roster();
  const std::span<const RackId> racks = table.draw().candidates.racks();
  const auto unfitness = [&](ServerId id) {
    const auto shares_zone = [&](ServerId other) {
      return zones && zones->of(other).zone == zones->of(id).zone;
    };
    // The draw knows no rack of a server that was added later.
    const auto may_share_rack = [&](ServerId other) {
      return std::max(id, other).value >= racks.size() || racks[other.value] == racks[id.value];
    };
    return std::tuple(!roster.serves(id), std::ranges::count_if(set, shares_zone),
                      std::ranges::any_of(set, may_share_rack));
  };
  std::optional<ServerId> best;
  const uint64_t first = mix(table.draw().shard_of(index)) % kMaxServers;
  for (uint32_t step = 0; step < roster.servers; ++step) {
    const ServerId id((first + step) % roster.servers);
    if (!can_hold_copy(roster, id) || std::ranges::count(set, id) > 0) continue;
    if (!best || unfitness(id) < unfitness(*best)) best = id;
  }
  return best;
}

// The set that a shard would be born with in that row, or why it cannot be.
tl::expected<ServerList, ShardVerdict> first_set(const Table& table, const ShardRequest& request,
                                                 uint32_t index, const Labels* zones,
                                                 std::span<const Life> lives) {
  const auto refuse = [&](std::string reason, Said kind = Said::kRefused) {
    return tl::unexpected(ShardVerdict{kind, request.index, std::move(reason)});
  };
  if (may_be_forgotten(table, request)) return tl::unexpected(refusal_of_forgotten(table, request));
  if (table.has_shard(index) && !yields_to_lost_shard(table, request) &&
      !planted(Bug::kBothRivalsCreate))
    return refuse("another shard has that number", Said::kConflict);
  if (std::string doubt = doubt_about(table, request); !doubt.empty()) return refuse(doubt);
  if (index >= kMaxShardsPerGroup || table.registry().created() >= Registry::kMostCreated)
    return refuse("its group is full. Delete shards first");
  if (request.index && index > table.size() + kMostRowsSkipped) {
    return refuse(fmt::format("that number is too far beyond those in use. Choose one up to {}",
                              table.draw().shard_of(table.size() + kMostRowsSkipped)));
  }
  const Candidates::List drawn = table.draw().of(index);
  const bool is_drawn = request.servers.empty();
  ServerList set;
  for (const ServerId id : is_drawn ? std::span(drawn) : std::span(request.servers)) {
    if (!is_drawn || can_hold_copy(table.roster(), id)) set.push_back(id);
  }
  while (is_drawn && set.size() < drawn.size()) {
    const std::optional<ServerId> substitute = substitute_in(set, table, index, zones);
    if (!substitute) {
      return refuse(
          fmt::format("the pod draws {} candidates, and only {} servers are not leaving, removed "
                      "or being replaced. Name the candidates, or add a server",
                      drawn.size(), set.size()));
    }
    set.push_back(*substitute);
  }
  if (zones && !request.allows_one_zone) {
    if (is_drawn) spread_over_zones(set, table, index, *zones);
    if (lies_in_one_zone(set, *zones)) {
      return refuse(
          fmt::format("every candidate is in zone {}, whose loss would stop the shard. "
                      "Name one in another zone, or add --one-zone",
                      zones->of(set.front()).zone));
    }
  }
  if (auto fit = check_new_copies(table.roster(), set, lives); !fit)
    return refuse(std::move(fit.error()));
  if (set.size() <= most_homes(index)) return set;
  return refuse(
      fmt::format("name at most {} homes, since its group is so large", most_homes(index)));
}

// Even a refusal is said only once the log holds it, since another try may be on its way.
std::optional<ShardVerdict> verdict_on_creation(const Table& table, const ShardRequest& request,
                                                const Labels* zones, std::span<const Life> lives) {
  const auto outcome = table.registry().outcome_of(request.id);
  const bool was_refused = outcome && outcome->born == Epoch() && !outcome->elsewhere;
  if ((!outcome || was_refused) && request.elsewhere && may_be_forgotten(table, request))
    return ShardVerdict{.elsewhere = request.elsewhere, .may_be_forgotten = true};
  if (!outcome) {
    if (request.not_before <= table.settled() + kMostEpochsToCatchUp) return std::nullopt;
    return ShardVerdict{.reason = "its group has yet to reach the epoch `not_before`. Repeat this"};
  }
  if (was_refused) {
    const auto set = first_set(
        table, request, request.index ? *request.index : first_free_from(table, 0), zones, lives);
    if (!set && !request.elsewhere) return set.error();
    return ShardVerdict{Said::kRefused, request.index,
                        "an earlier try with this request id was refused. Use another id"};
  }
  const uint32_t first = outcome->elsewhere.value_or(table.draw().shard_of(outcome->index));
  const auto wanted = request.index ? table.draw().shard_of(*request.index) : request.elsewhere;
  if (wanted.value_or(first) != first) {
    return ShardVerdict{Said::kRefused, request.index,
                        fmt::format("this request id is that of shard {}. Repeat it with that "
                                    "number, or use another id for another shard",
                                    first)};
  }
  if (outcome->elsewhere) return ShardVerdict{.elsewhere = first};
  if (table.born(outcome->index) == outcome->born)
    return ShardVerdict{Said::kDecided, outcome->index};
  return ShardVerdict{Said::kDeleted, outcome->index,
                      "the shard that this request id made has been deleted since"};
}

std::optional<ShardVerdict> verdict_on_deletion(const Table& table, uint32_t index, Epoch born) {
  if (!table.has_shard(index)) return ShardVerdict{Said::kDecided, index};
  if (table.born(index) != born && !planted(Bug::kDeleteAnyBirth)) {
    if (table.registry().remembers_death(index, born)) return ShardVerdict{Said::kDecided, index};
    return ShardVerdict{
        Said::kConflict, index,
        fmt::format("the shard with that number has `born` {}, not {}", table.born(index), born)};
  }
  if (table.values_ahead(index).empty() || planted(Bug::kDeleteDespitePromise)) return std::nullopt;
  return ShardVerdict{Said::kUnavailable, index,
                      "a value that was decided at once gives it a primary in a coming epoch. "
                      "Repeat this once that epoch has settled"};
}

View view_for_births(const Table& table, const Servers& servers) {
  return Loads(table, servers.lives.size()).view(table, servers, servers.lives);
}

}  // namespace

bool ShardRequest::is_sound() const {
  const auto is_server = [](ServerId server) { return server.value < kMaxServers; };
  return kind <= Kind::kDelete && index < kMaxShardsPerGroup &&
         (kind == Kind::kCreate ? id != RequestId() : index.has_value()) &&
         std::ranges::all_of(servers, is_server);
}

std::optional<ShardVerdict> verdict_on(const Table& table, const ShardRequest& request,
                                       const Labels* zones, std::span<const Life> lives) {
  using enum ShardRequest::Kind;
  if (!table.is_decision())
    return ShardVerdict{.reason = "its group has yet to settle an epoch. Repeat this"};
  if (request.kind == kCreate) return verdict_on_creation(table, request, zones, lives);
  if (request.kind == kDelete) return verdict_on_deletion(table, *request.index, request.born);
  return ShardVerdict{Said::kDecided, request.index};
}

Turnover::Turnover(const Table& table, const Servers& servers, const Labels* zones,
                   Epoch barred_through)
    : table_(table),
      view_(view_for_births(table, servers)),
      zones_(zones),
      lives_(servers.lives),
      barred_through_(barred_through) {}

bool Turnover::take(const ShardRequest& request) {
  if (request.kind == ShardRequest::Kind::kCreate) return take_creation(request);
  if (!table_.may_hop(*request.index)) return false;
  dying_.insert(*request.index);
  return true;
}

// A rival, or a second try, is left out, and is judged by the record that the first goes into.
bool Turnover::take_creation(const ShardRequest& request) {
  if (request.not_before > table_.settled() + 1) return false;
  if (request.elsewhere) {
    refused_.emplace(request.id, request.elsewhere);
    return true;
  }
  if (!request.index) {
    while (births_.contains(free_from_ = first_free_from(table_, free_from_))) ++free_from_;
  }
  const uint32_t index = request.index.value_or(free_from_);
  const auto set = first_set(table_, request, index, zones_, lives_);
  if (!set) {
    refused_.emplace(request.id, std::nullopt);
    return true;
  }
  if (!table_.may_hop(index)) return false;
  if (births_.contains(index) || !granted_.insert(request.id).second) return true;
  const bool has_taker = view_.fills_vacancies && is_sure(rule_.best_life(*set));
  births_[index] = {index, request.id, *set, has_taker ? rule_.taker(*set) : kNoPrimary,
                    table_.next_birth_in(index)};
  return true;
}

std::optional<Change> Turnover::births() const {
  Births births;
  for (const auto& [index, birth] : births_) births.push_back(birth);
  return births.empty() ? std::nullopt : std::optional<Change>(std::move(births));
}

std::optional<Change> Turnover::deaths() const {
  if (dying_.empty() && refused_.empty()) return std::nullopt;
  Deaths deaths{{dying_.begin(), dying_.end()}, barred_through_};
  for (const auto& [request, elsewhere] : refused_) deaths.refused.push_back({request, elsewhere});
  return deaths;
}

}  // namespace tenure::ownership
