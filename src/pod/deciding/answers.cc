#include "pod/deciding/answers.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>

#include "base/overloaded.h"
#include "ownership/set_request.h"

namespace tenure::pod {
namespace {

template <typename Visit>
void for_each_index(const Request& request, Visit visit) {
  if (const auto* propose = std::get_if<ProposeRequest>(&request)) {
    for (const ownership::Assignment& proposal : propose->proposals) visit(proposal.index);
  } else if (const auto* read = std::get_if<ReadRequest>(&request)) {
    for (const uint32_t index : read->indexes) visit(index);
  } else if (const auto* get = std::get_if<GetSetsRequest>(&request)) {
    for (const uint32_t index : get->indexes) visit(index);
  } else if (const auto* change = std::get_if<ChangeSetsRequest>(&request)) {
    for (const ownership::SetRequest& request : change->requests) visit(request.index);
  } else if (const auto* released = std::get_if<HandOverRequest>(&request)) {
    for (const HandOverRequest::Tenure& tenure : released->tenures) visit(tenure.index);
  }
}

bool is_within(const Request& request, uint32_t shards) {
  bool within = true;
  for_each_index(request, [&](uint32_t index) { within &= index < shards; });
  return within;
}

// Whether a map after that version may have replaced the server. A caller who had the server's
// address by that version may then be its old machine.
bool may_have_new_machine(const PodMap& map, const ownership::Table& table, ServerId server,
                          uint64_t version) {
  if (std::max(map.version, version) < table.roster().map_version) return true;
  return version < map.version && map.machine_of(server) > version + 1;
}

}  // namespace

Epoch epoch_of(const Request& request) {
  if (const auto* watch = std::get_if<WatchRequest>(&request)) return watch->topic.epoch;
  return std::visit(
      [](const auto& any) {
        if constexpr (requires { any.epoch; }) return any.epoch;
        return Epoch();
      },
      request);
}

size_t entries_of(const Request& request) {
  return std::visit(
      Overloaded{[](const ProposeRequest& propose) { return propose.proposals.size(); },
                 [](const ReadRequest& read) { return read.indexes.size(); },
                 [](const GetSetsRequest& get) { return get.indexes.size(); },
                 [](const ChangeSetsRequest& change) { return change.requests.size(); },
                 [](const HandOverRequest& released) { return released.tenures.size(); },
                 [](const ListsRequest& lists) { return lists.lists.size(); },
                 [](const ListShardsRequest& list) { return size_t{list.count}; },
                 [](const auto&) { return size_t{0}; }},
      request);
}

size_t weight_of(const Request& request) {
  const bool has_lists = std::holds_alternative<GetSetsRequest>(request) ||
                         std::holds_alternative<ListShardsRequest>(request) ||
                         std::holds_alternative<ListsRequest>(request) ||
                         std::holds_alternative<ChangeSetsRequest>(request);
  return kWeightOfQuery + entries_of(request) * (has_lists ? kWeightOfList : 1);
}

uint64_t effort_to_judge(const ownership::Table& table, const ChangeSetsRequest& change) {
  return change.requests.size() * (kWeightOfList + table.early_epochs().size());
}

bool is_valid(const Request& request, uint32_t shards) {
  // The shards of an operator's lists may be added afterwards.
  if (const auto* lists = std::get_if<ListsRequest>(&request))
    return lists->ticket > 0 && lists->lists.is_sound(ownership::kMaxShardsPerGroup, kMaxServers);
  if (const auto* drop = std::get_if<OutOfSyncRequest>(&request)) return drop->entry.is_sound();
  if (const auto* one = std::get_if<OneShardRequest>(&request)) return one->shard.is_sound();
  if (const auto* list = std::get_if<ListShardsRequest>(&request))
    return list->count <= kMostRowsInPage;
  // Epoch 0 stands for the newest, which only a read or a watch can ask for.
  if (const auto* watch = std::get_if<WatchRequest>(&request)) {
    return watch->topic.stage < Topic::Stage::kLost &&
           watch->topic.is_number() == (watch->topic.epoch == Epoch(0)) &&
           (watch->topic.stage == Topic::Stage::kNewRuns
                ? watch->channel.names_servers()
                : watch->channel.primaries.size() <= kCellSize);
  }
  const auto* propose = std::get_if<ProposeRequest>(&request);
  return is_within(request, shards) && !(propose && propose->epoch == Epoch(0));
}

bool awaits_growth(const ownership::Table& table, const Request& request) {
  const bool is_behind = std::visit(
      [&](const auto& any) {
        if constexpr (requires { any.announced; }) return any.announced > table.announced();
        return false;
      },
      request);
  return is_behind && (std::holds_alternative<OneShardRequest>(request) ||
                       !is_within(request, table.announced()));
}

Values settled_values(const ownership::Table& table, Epoch epoch, const Request& request) {
  Values answer{epoch};
  answer.values.resize(entries_of(request));
  ownership::Value* next = answer.values.data();
  // The usual case, in a loop so bare that its cache misses overlap.
  if (const auto& values = table.values();
      epoch == table.settled() && is_within(request, values.size())) {
    for_each_index(request, [&](uint32_t index) { *next++ = values[index]; });
    return answer;
  }
  // However often a shard is named, a long past is undone once.
  absl::flat_hash_map<uint32_t, ownership::Value> undone;
  for_each_index(request, [&](uint32_t index) {
    const auto known = undone.find(index);
    const uint64_t before = table.moves_undone();
    *next = known == undone.end() ? table.value_in(epoch, index) : known->second;
    if (table.moves_undone() > before + kMovesUndonePerEffort) undone.emplace(index, *next);
    ++next;
  });
  return answer;
}

Values early_values(const ownership::Table& table, const Request& request) {
  Values answer{epoch_of(request)};
  for_each_index(request, [&](uint32_t index) {
    const auto value = table.early_value(answer.epoch, index);
    if (!value) answer.undecided.push_back(answer.values.size());
    answer.values.push_back(value.value_or(ownership::Value{}));
  });
  return answer;
}

Values values_in_force(const ownership::Table& table, const ReadRequest& read) {
  Values answer{table.settled()};
  answer.values.reserve(read.indexes.size());
  for (const uint32_t index : read.indexes) {
    // The record that adds a shard may be on its way.
    const auto [epoch, value] =
        index < table.values().size() ? table.in_force(index) : ownership::Table::InForce{};
    const auto entry = static_cast<uint32_t>(answer.values.size());
    if (epoch > answer.epoch) answer.later.push_back({entry, epoch});
    answer.values.push_back(value);
  }
  return answer;
}

CandidatesAnswer set_of(const Layout& layout, const ownership::Table& table, uint32_t index) {
  const Epoch lost_through = table.last_loss() ? table.last_loss()->lost_through : Epoch(0);
  return {table.set_of(index),
          lost_through,
          is_told_of_doubt(layout, table, index),
          table.born(index),
          table.is_new(index),
          table.is_vacant(index),
          table.homes_of(index),
          may_be_from_reset(table, index)};
}

CandidateSets sets_of(const Layout& layout, const ownership::Table& table,
                      const GetSetsRequest& get) {
  CandidateSets sets;
  sets.reserve(get.indexes.size());
  for (const uint32_t index : get.indexes) sets.emplace_back(set_of(layout, table, index));
  return sets;
}

GroupListing listing_of(const Layout& layout, const ownership::CopyCount& copies,
                        const ListShardsRequest& list, uint32_t min_copies) {
  const ownership::Table& table = copies.table();
  const auto& [primary, home, only_short] = list.filter;
  std::vector<ListedShard> found;
  for (uint32_t index = list.first; index < table.size() && index - list.first < list.count;
       ++index) {
    const ownership::Value value = table.in_force(index).value;
    if (table.is_vacant(index) || (primary && value.primary != *primary) ||
        (home && std::ranges::count(table.homes_of(index), *home) == 0)) {
      continue;
    }
    const bool is_short = ownership::is_short(copies, index, min_copies);
    if (only_short && !is_short) continue;
    const Epoch token =
        value.primary == ownership::kNoPrimary ? Epoch() : table.tenure_began(index);
    found.push_back(
        {table.draw().shard_of(index), value, token, set_of(layout, table, index), is_short});
  }
  return {table.size(), encode(found)};
}

std::optional<ServerId> blank_machine_in(const PodMap& map, const ownership::Table& table,
                                         uint32_t index, std::span<const ServerId> servers,
                                         uint64_t formed_on) {
  const auto is_removed = [&](ServerId id) { return table.roster().is_removed(id); };
  for (const ServerId server : map.blank_since(formed_on)) {
    if (ownership::vouches_for(server, table.candidates_of(index), servers, is_removed))
      return server;
  }
  return std::nullopt;
}

std::optional<ownership::SetVerdict> verdict_on(const PodMap& map, const ownership::Table& table,
                                                const ChangeSetsRequest& change, size_t place,
                                                std::span<const Life> lives) {
  // Every caller goes through the requests in order, and their rows are not in the cache.
  constexpr size_t kFetchedAhead = 4;
  if (place + kFetchedAhead < change.requests.size())
    table.prefetch_for_change(change.requests[place + kFetchedAhead].index);
  const ownership::SetRequest& request = change.requests[place];
  const auto verdict = verdict_on(table, change.primary, request, change.known_loss(place));
  if (verdict) return verdict;
  const ownership::Candidates::List before = table.candidates_of(request.index);
  const auto is_removed = [&](ServerId id) { return table.roster().is_removed(id); };
  const auto is_vouched_for = [&](ServerId id) {
    return ownership::vouches_for(id, before, request.servers, is_removed);
  };
  // A map that this leader has yet to get may tell of a blank machine.
  if (std::max(map.version, table.chosen().map_version_of(request.index)) <
          table.roster().map_version &&
      std::ranges::any_of(request.servers, is_vouched_for)) {
    return ownership::SetVerdict::kUnavailable;
  }
  if (change.checked_on &&
      blank_machine_in(map, table, request.index, request.servers, *change.checked_on)) {
    return ownership::SetVerdict::kUnavailable;
  }
  if (request.interim_life && change.primary && change.checked_on &&
      may_have_new_machine(map, table, *change.primary, *change.checked_on)) {
    return ownership::SetVerdict::kUnavailable;
  }
  // Another operator has been told that those may be stopped. A primary only reports what is so.
  if (!change.primary && drained_last_copy(table.roster(), request.servers, lives) &&
      !drained_last_copy(table.roster(), before, lives)) {
    return ownership::SetVerdict::kRefused;
  }
  if (change.out_of_sync.empty()) return std::nullopt;
  // Several lists may have had version 0, and a drop that was meant for one must not undo the next.
  ownership::ServerList rest;
  for (const ServerId id : table.candidates_of(request.index)) {
    const bool stays =
        std::ranges::count(request.servers, id) > 0 || !std::ranges::count(change.out_of_sync, id);
    if (stays && !std::ranges::count(rest, id)) rest.push_back(id);
  }
  if (rest != request.servers) return ownership::SetVerdict::kRefused;
  return std::nullopt;
}

std::optional<SetAnswers> verdicts_on(const PodMap& map, const ownership::Table& table,
                                      const ChangeSetsRequest& change,
                                      std::span<const Life> lives) {
  SetAnswers answers;
  answers.reserve(change.requests.size());
  for (const ownership::SetRequest& request : change.requests) {
    const auto verdict = verdict_on(map, table, change, answers.size(), lives);
    if (!verdict) return std::nullopt;
    // A later change may have overtaken an operator's, and that version has other servers.
    const bool is_made = verdict == ownership::SetVerdict::kDecided && !request.unchanged;
    answers.push_back(
        {*verdict, is_made ? request.version + 1 : table.chosen().version_of(request.index)});
  }
  return answers;
}

void add_sets_to_conflicts(const Layout& layout, const ownership::Table& table,
                           const ChangeSetsRequest& change, SetAnswers& answers) {
  for (size_t place = 0; change.primary && place < answers.size(); ++place) {
    if (answers[place].verdict == ownership::SetVerdict::kConflict)
      answers[place].set = set_of(layout, table, change.requests[place].index);
  }
}

void count_primaries(const Layout& layout, const ownership::Table& table, GroupStatus& status) {
  status.counts.last_birth = table.registry().last_birth();
  if (!table.is_decision()) return;
  status.shards_without_primary =
      table.held_in_force(ownership::kNoPrimary) - table.registry().vacancies();
  uint64_t counted = status.shards_without_primary;
  for (ServerId server; server.value < kMaxServers && counted < table.shard_count(); ++server) {
    const uint32_t held = table.held_in_force(server.value);
    if (held > 0) status.holdings.push_back({server, held});
    counted += held;
  }
  // A loss of format 2 left shards in doubt that have primaries all the same.
  const bool counts_any_doubt = layout.shape().keeps_sets && !table.withholds_all();
  if (!table.last_loss() || (status.shards_without_primary == 0 && !counts_any_doubt)) return;
  for (uint32_t index = 0; index < table.size() && !status.withheld; ++index) {
    if (counts_any_doubt ? table.is_in_doubt(index) : table.is_withheld(index))
      status.withheld = layout.shard_at(status.id, index);
  }
}

std::vector<ServerId> drained_named_ahead(const Layout& layout, const ownership::Table& table) {
  if (!layout.map().has(Standing::kDrained)) return {};
  std::set<ServerId> named;
  table.for_each_early(Epoch(UINT64_MAX), [&](Epoch, uint32_t, ownership::Value value) {
    if (value.primary < 0 || std::cmp_greater_equal(value.primary, layout.servers())) return;
    const ServerId server(value.primary);
    if (layout.map().standing_of(server) == Standing::kDrained) named.insert(server);
  });
  return {named.begin(), named.end()};
}

}  // namespace tenure::pod
