#include "pod/deciding/answers.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>

#include "base/overloaded.h"
#include "base/planted.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostEpochsInAnswer = 64;
// A shorter run of epochs without news is soon gone through one by one.
constexpr uint64_t kLeastEpochsToSkip = 1024;
constexpr size_t kEnoughEntriesInAnswer = 1 << 15;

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
  }
}

// Those of the epoch, and one that changes nothing for each renewal that has none.
std::vector<ownership::Move> news_in(const ownership::Table& table, Epoch epoch) {
  std::vector<ownership::Move> moves = table.moves_in(epoch);
  for (const uint32_t index : table.renewals_in(epoch)) {
    const ownership::Value value = table.value_in(epoch, index);
    if (!table.has_moved_in(epoch, index)) moves.push_back({index, value, value});
  }
  return moves;
}

std::vector<uint32_t> renewed_shards(const Layout& layout, GroupId group,
                                     const ownership::Table& table, Epoch epoch,
                                     std::optional<int32_t> primary = {}) {
  std::vector<uint32_t> shards;
  for (const uint32_t index : table.renewals_in(epoch)) {
    if (!primary || primary == table.value_in(epoch, index).primary)
      shards.push_back(layout.shard_at(group, index));
  }
  return shards;
}

std::vector<Settled> settled_epochs(const Layout& layout, GroupId group,
                                    const ownership::Table& table, const WatchRequest& watch,
                                    uint64_t& effort) {
  std::vector<Settled> epochs;
  size_t entries = 0;  // Whether or not they pass the filter.
  const auto add = [&](const ownership::Move& move) {
    ++entries;
    if (watch.primary && watch.primary != move.from.primary && watch.primary != move.to.primary)
      return;
    epochs.back().shards.push_back(layout.shard_at(group, move.index));
    epochs.back().primaries.push_back(move.to.primary);
    epochs.back().tags.push_back(move.to.tag);
  };
  const auto make_room = [&](size_t moves) {
    if (watch.primary) return;
    epochs.back().shards.reserve(moves);
    epochs.back().primaries.reserve(moves);
    epochs.back().tags.reserve(moves);
  };
  const auto effort_so_far = [&, before = table.moves_undone()] {
    return entries + (table.moves_undone() - before) / kMovesUndonePerEffort;
  };
  Epoch epoch = watch.epoch;
  do {
    epochs.push_back({group, epoch});
    if (watch.whole && epoch == watch.epoch) {
      make_room(table.values().size());
      for (uint32_t index = 0; index < table.values().size(); ++index) {
        const ownership::Value value = table.value_in(epoch, index);
        add({index, value, value});
      }
    } else {
      const std::vector<ownership::Move> moves = news_in(table, epoch);
      epochs.back().renewed = renewed_shards(layout, group, table, epoch, watch.primary);
      make_room(moves.size());
      std::ranges::for_each(moves, add);
      if (!watch.primary) {
        epochs.back().previous.reserve(moves.size());
        for (const auto& move : moves) epochs.back().previous.push_back(move.from.primary);
      }
    }
  } while (table.knows(++epoch) && epochs.size() < kMostEpochsInAnswer &&
           effort_so_far() < kEnoughEntriesInAnswer);
  if (table.knows(epoch)) {
    const Epoch news = table.first_news_from(epoch);
    if (news - epoch >= kLeastEpochsToSkip) epochs.back().quiet_through = news - 1;
  }
  effort += entries;
  return epochs;
}

Handovers handovers_in(const Layout& layout, GroupId group, const ownership::Table& table,
                       const WatchRequest& watch) {
  Handovers answer{watch.epoch};
  if (watch.whole) {
    answer.handovers.reserve(table.values().size());
    for (uint32_t index = 0; index < table.values().size(); ++index) {
      const ownership::Value value = table.value_in(watch.epoch, index);
      answer.handovers.push_back({{layout.shard_at(group, index), value}, value.primary});
    }
  } else {
    answer.renewed = renewed_shards(layout, group, table, watch.epoch);
    for (const auto& [index, from, to] : news_in(table, watch.epoch)) {
      answer.handovers.push_back({{layout.shard_at(group, index), to}, from.primary});
    }
  }
  return answer;
}

// Calls visit(primary) for each instance of the shard from the last settled one to before `epoch`.
template <typename Visit>
void for_each_predecessor(const ownership::Table& table, uint32_t index, Epoch epoch, Visit visit) {
  visit(table.values()[index].primary);
  if (planted(Bug::kNarrowFilter)) return;
  for (Epoch between = table.settled() + 1; between < epoch; ++between) {
    const auto value = table.early_value(between, index);
    if (!value) return;
    visit(value->primary);
  }
}

bool is_within(const Request& request, uint32_t shards) {
  bool within = true;
  for_each_index(request, [&](uint32_t index) { within &= index < shards; });
  return within;
}

}  // namespace

Epoch epoch_of(const Request& request) {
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
                 [](const ListsRequest& lists) { return lists.lists.lists.size(); },
                 [](const auto&) { return size_t{0}; }},
      request);
}

size_t weight_of(const Request& request) {
  const bool has_lists = std::holds_alternative<GetSetsRequest>(request) ||
                         std::holds_alternative<ListsRequest>(request) ||
                         std::holds_alternative<ChangeSetsRequest>(request);
  return kWeightOfQuery + entries_of(request) * (has_lists ? kWeightOfList : 1);
}

uint64_t effort_to_judge(const ownership::Table& table, const ChangeSetsRequest& change) {
  return change.requests.size() * (kWeightOfList + table.early_epochs().size());
}

bool is_valid(const Request& request, uint32_t shards) {
  // The shards of an operator's lists may be added afterwards.
  if (const auto* lists = std::get_if<ListsRequest>(&request)) return lists->lists.is_sound();
  // Epoch 0 stands for the newest, which only a read or a watch can ask for.
  const auto* propose = std::get_if<ProposeRequest>(&request);
  return is_within(request, shards) && !(propose && propose->epoch == Epoch(0));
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

CandidateSets sets_of(const Layout& layout, GroupId group, const ownership::Table& table,
                      const GetSetsRequest& get) {
  CandidateSets sets;
  sets.reserve(get.indexes.size());
  const Epoch lost_through = table.last_loss() ? table.last_loss()->lost_through : Epoch(0);
  for (const uint32_t index : get.indexes) {
    const auto list = candidates_of(layout, group, table, index);
    sets.emplace_back(CandidatesAnswer{
        {table.chosen().version_of(index), {list.begin(), list.end()}},
        lost_through,
        (layout.shape().keeps_sets || table.withholds_all()) && table.is_in_doubt(index)});
  }
  return sets;
}

std::optional<ownership::SetVerdict> verdict_on(const ownership::Table& table,
                                                const ChangeSetsRequest& change, size_t place) {
  return verdict_on(table, change.primary, change.requests[place], change.known_loss(place));
}

std::optional<SetAnswers> verdicts_on(const ownership::Table& table,
                                      const ChangeSetsRequest& change) {
  SetAnswers answers;
  answers.reserve(change.requests.size());
  for (const ownership::SetRequest& request : change.requests) {
    const auto verdict = verdict_on(table, change, answers.size());
    if (!verdict) return std::nullopt;
    answers.push_back({*verdict, table.chosen().version_of(request.index)});
  }
  return answers;
}

void count_primaries(const Layout& layout, const ownership::Table& table, GroupStatus& status) {
  if (!table.is_decision()) return;
  std::vector<uint32_t> counts;
  for (uint32_t index = 0; index < table.values().size(); ++index) {
    const int32_t primary = table.in_force(index).value.primary;
    if (primary < 0 || std::cmp_greater_equal(primary, kMaxServers)) {
      ++status.shards_without_primary;
      if (!status.withheld && table.is_withheld(index))
        status.withheld = layout.shard_at(status.id, index);
      continue;
    }
    if (primary >= std::ssize(counts)) counts.resize(primary + 1);
    ++counts[primary];
  }
  for (ServerId server; server.value < counts.size(); ++server) {
    if (counts[server.value] > 0) status.holdings.push_back({server, counts[server.value]});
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

void note_ahead(Epoch settled, Reply& reply) {
  if (auto* handovers = std::get_if<Handovers>(&reply)) handovers->ahead = settled;
  auto* epochs = std::get_if<std::vector<Settled>>(&reply);
  if (epochs && !epochs->empty()) epochs->back().ahead = settled;
}

bool lacks_failovers(const ownership::Table& table, const WatchRequest& watch) {
  return watch.epoch == table.settled() + 1 && !watch.whole &&
         watch.next_failover < table.failovers().size();
}

Failover failover_at(const Layout& layout, GroupId group, const ownership::Table& table,
                     uint32_t number) {
  const ownership::Early moves = table.failover(number);
  Failover failover{group, moves.epoch, number};
  failover.shards.reserve(moves.values.size());
  failover.primaries.reserve(moves.values.size());
  failover.tags.reserve(moves.values.size());
  failover.predecessors.reserve(moves.values.size());
  for (const auto& [index, value] : moves.values) {
    const auto entry = static_cast<uint32_t>(failover.shards.size());
    for_each_predecessor(table, index, moves.epoch, [&](int32_t primary) {
      failover.predecessors.push_back({entry, primary});
    });
    failover.shards.push_back(layout.shard_at(group, index));
    failover.primaries.push_back(value.primary);
    failover.tags.push_back(value.tag);
  }
  return failover;
}

Reply watched_epochs(const Layout& layout, GroupId group, const ownership::Table& table,
                     const WatchRequest& watch, uint64_t& effort) {
  if (watch.form == WatchRequest::Form::kSettled)
    return settled_epochs(layout, group, table, watch, effort);
  if (watch.form == WatchRequest::Form::kEpochOnly) return Handovers{watch.epoch};
  Handovers answer = handovers_in(layout, group, table, watch);
  effort += answer.handovers.size();
  return answer;
}

}  // namespace tenure::pod
