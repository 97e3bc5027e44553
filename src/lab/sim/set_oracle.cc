#include "lab/sim/set_oracle.h"

#include <algorithm>

namespace tenure::sim {

using ownership::CandidateSet;

namespace {

// The ListOracle answers for the candidates of version 0.
CandidateSet numbered_set(const ownership::Table& table, uint32_t index) {
  const CandidateSet set = table.set_of(index);
  return set.version > 0 ? set : CandidateSet();
}

}  // namespace

void SetOracle::asked(std::optional<ServerId> primary, const Entry& entry) {
  shards_[entry.shard].requests.emplace_back(primary, entry);
}

void SetOracle::decided(uint32_t shard, const ownership::ServerList& servers, const Proposal& by,
                        const IsInTenure& is_in_tenure) {
  Shard& known = shards_[shard];
  const auto is_entitled = [&](const auto& request) {
    const auto& [primary, entry] = request;
    return entry.servers == servers && entry.version == known.set.version && primary &&
           is_in_tenure(*primary, entry.epoch);
  };
  ownership::ServerList kept;
  const auto before = candidates_of(shard);
  std::ranges::copy_if(before, std::back_inserter(kept), [&](ServerId server) {
    const auto drops_it = [&](const Drop& drop) {
      return drop.server == server && is_in_tenure(drop.primary, drop.token);
    };
    const auto drops_it_unchecked = [&](const auto& whole) {
      const auto [primary, token] = whole.second;
      return out_of_sync_.contains({primary, server}) && is_in_tenure(primary, token);
    };
    const auto [first, end] = whole_copies_.equal_range(shard);
    return std::ranges::count(servers, server) > 0 ||
           (std::ranges::none_of(known.drops, drops_it) &&
            std::none_of(first, end, drops_it_unchecked));
  });
  const bool is_drop = !kept.empty() && kept.size() < before.size() && kept == servers;
  const bool is_interims = std::ranges::any_of(known.interims, [&](const Entry& entry) {
    return entry.servers == servers && entry.version == known.set.version;
  });
  if (!is_drop && !is_interims && std::ranges::none_of(known.requests, is_entitled)) {
    harness_.fail("candidates",
                  "shard {} was given {} after version {}, which its primary did not ask", shard,
                  fmt::join(servers, ","), known.set.version);
  }
  put(shard, servers, by);
  known.is_primarys = true;
  known.granted.push_back(known.set);
}

void SetOracle::decided_for_operator(uint32_t shard, const ownership::ServerList& servers,
                                     bool is_reset, const Proposal& by) {
  Shard& known = shards_[shard];
  const auto is_entitled = [&](const auto& request) {
    const auto& [primary, entry] = request;
    return !primary && entry.servers == servers && entry.version == known.set.version &&
           is_reset == entry.resets;
  };
  const bool adds_none =
      servers.empty()
          ? candidates_of(shard).empty()
          : std::ranges::all_of(servers, std::bind_front(&SetOracle::allows, this, shard));
  if (std::ranges::none_of(known.requests, is_entitled)) {
    harness_.fail("candidates", "shard {} was given {} after version {}, which no operator asked",
                  shard, fmt::join(servers, ","), known.set.version);
  } else if (!is_reset && !adds_none) {
    harness_.fail("candidates", "an operator added a server to the set of shard {}", shard);
  }
  harness_.count(is_reset ? "sets that an operator reset" : "sets that an operator shrank");
  known.taken_from_operators.push_back(
      {.shard = shard, .version = known.set.version, .servers = servers, .resets = is_reset});
  is_reset ? put_new(shard, servers, by) : put(shard, servers, by);
  known.granted.push_back(known.set);
}

bool SetOracle::has_taken_from_operator(const Entry& entry) const {
  return std::ranges::any_of(shards_.at(entry.shard).taken_from_operators, [&](const Entry& taken) {
    return taken.version == entry.version && taken.servers == entry.servers &&
           taken.resets == entry.resets;
  });
}

void SetOracle::put_new(uint32_t shard, const ownership::ServerList& servers, const Proposal& by) {
  put(shard, servers, by);
  shards_[shard].is_primarys = false;
}

void SetOracle::put(uint32_t shard, const ownership::ServerList& servers, const Proposal& by) {
  Shard& known = shards_[shard];
  known.set = {known.set.version + 1, servers};
  known.has_set = true;
  known.is_left = false;
  known.history.emplace_back(known.set, &by);
  harness_.note("  shard {} has {} from version {}", shard, fmt::join(servers, ","),
                known.set.version);
}

void SetOracle::put_what_is_left(uint32_t shard, const ownership::ServerList& servers,
                                 const Proposal& by) {
  const bool is_left = takes_lists(shard);
  put(shard, servers, by);
  shards_[shard].is_left = is_left;
  if (is_left) shards_[shard].left_by.insert(&by);
}

void SetOracle::put_list(uint32_t shard, const Proposal& by) {
  Shard& known = shards_[shard];
  known.has_set = known.is_left = false;
  known.listed_by.insert(&by);
  const ListOracle::List& list = *lists.list_of(shard);
  known.set = {known.set.version + 1, {list.begin(), list.end()}};
  known.history.emplace_back(known.set, &by);
}

bool SetOracle::agrees_with(const ownership::Table& table, uint32_t shard) const {
  const uint32_t index = harness_.layout.index_of_shard(shard);
  return numbered_set(table, index) == set_of(shard) &&
         table.chosen().has_set(index) == has_set(shard) &&
         (shards.is_vacant(shard) || table.is_vacant(index) ||
          table.is_primarys(index) == is_primarys(shard));
}

void SetOracle::go_back(uint32_t shard, const ownership::Table& checkpoint,
                        const Proposal& recovery,
                        const std::function<Fate(const Proposal&)>& fate_of) {
  const uint32_t index = harness_.layout.index_of_shard(shard);
  const CandidateSet set = numbered_set(checkpoint, index);
  const bool is_set = checkpoint.chosen().has_set(index);
  if (shards_.contains(shard)) shards_[shard].taken_from_operators.clear();
  if (set.version > 0 && !record_of(shard, set)) {
    auto& history = shards_[shard].history;
    uint64_t uncounted = 0;
    // If a hole has the birth that made the row, no change fits until the next birth.
    bool has_row = shard < harness_.plan.shape.shards;
    bool is_birth = true;
    // If the row is there all the same, it stays vacant, and later changes only raise its version.
    bool may_lack_birth = false;
    for (const auto& [had, by] : std::vector(history)) {
      const Fate fate = fate_of(*by);
      const bool is_read = fate == Fate::kRead;
      const bool fits = had.servers == set.servers ||
                        (may_lack_birth && !is_birth && checkpoint.is_vacant(index));
      if (fate != Fate::kLost && fits && had.version > set.version &&
          had.version <= set.version + uncounted) {
        history.emplace_back(set, by);
      }
      if (is_birth)
        may_lack_birth = !is_read && (had.version > 1 || shard >= harness_.plan.shape.shards);
      has_row |= std::exchange(is_birth, had.servers.empty()) && is_read;
      uncounted += !is_read || !has_row;
    }
  }
  const bool is_left = set.version > 0 && checkpoint.chosen().source_of(index) ==
                                              ownership::CandidateStore::Source::kLeft;
  if (set.version > 0 && !may_resume_with(shard, set, is_left)) {
    harness_.fail("recovery", "shard {} resumes with {} at version {}, which it never had", shard,
                  fmt::join(set.servers, ","), set.version);
  }
  if (set.version > 0 && !record_of(shard, set)) {
    if (is_left) shards_[shard].left_by.insert(&recovery);
    shards_[shard].history.emplace_back(set, &recovery);
  }
  if (set.version > 0) shards_[shard].is_left = is_left;
  if (agrees_with(checkpoint, shard)) return;
  shards_[shard].set = set;
  shards_[shard].has_set = is_set;
  shards_[shard].is_primarys = checkpoint.is_primarys(index);
}

bool SetOracle::may_resume_with(uint32_t shard, const CandidateSet& set, bool is_left) const {
  const auto leads_to_it = [&](std::span<const ServerId> had, uint64_t version) {
    ownership::ServerList rest;
    std::ranges::copy_if(had, std::back_inserter(rest), [&](ServerId id) {
      return std::ranges::count(set.servers, id) > 0 || harness_.layout.map().machine_of(id) == 0;
    });
    return rest == set.servers && rest.size() < had.size() &&
           set.version <= version + had.size() - rest.size();
  };
  const Shard& known = shards_.at(shard);
  const auto is_source = [&](const auto& past) {
    const auto& [had, by] = past;
    const bool was_left = known.left_by.contains(by);
    if (had == set) return was_left == is_left;
    return (was_left || known.listed_by.contains(by)) == is_left &&
           leads_to_it(had.servers, had.version);
  };
  if (std::ranges::any_of(known.history, is_source)) return true;
  return is_left && (leads_to_it(harness_.layout.candidates().of(shard), 0) ||
                     std::ranges::any_of(lists.all_of(shard),
                                         [&](const auto& list) { return leads_to_it(list, 0); }));
}

CandidateSet SetOracle::set_of(uint32_t shard) const {
  const auto found = shards_.find(shard);
  return found == shards_.end() ? CandidateSet() : found->second.set;
}

const Proposal* SetOracle::record_of(uint32_t shard, const CandidateSet& set) const {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return nullptr;
  const Proposal* last = nullptr;
  for (const auto& [had, by] : found->second.history) {
    if (had == set) last = by;
  }
  return last;
}

ownership::Candidates::List SetOracle::candidates_of(uint32_t shard) const {
  if (shards.is_vacant(shard)) return {};
  const CandidateSet set = set_of(shard);
  if (has_set(shard)) return {set.servers.begin(), set.servers.end()};
  const ListOracle::List* list = lists.list_of(shard);
  return list ? ownership::Candidates::List::chosen(*list) : harness_.layout.candidates().of(shard);
}

bool SetOracle::allows(uint32_t shard, ServerId server) const {
  if (shards.is_vacant(shard)) return false;
  const auto candidates = candidates_of(shard);
  return candidates.empty() || std::ranges::count(candidates, server);
}

}  // namespace tenure::sim
