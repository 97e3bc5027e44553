#include "lab/sim/set_oracle.h"

#include <algorithm>

namespace tenure::sim {

using ownership::CandidateSet;

void SetOracle::asked(std::optional<ServerId> primary, const Entry& entry) {
  shards_[entry.shard].requests.emplace_back(primary, entry);
}

void SetOracle::decided(uint32_t shard, const ownership::ServerList& servers, const Proposal& by,
                        const IsInTenure& is_in_tenure) {
  Shard& known = shards_[shard];
  const auto is_entitled = [&](const auto& request) {
    const auto& [primary, entry] = request;
    return entry.servers == servers && entry.version == known.set.version &&
           (!primary || is_in_tenure(*primary, entry.epoch));
  };
  const auto is_all_that_went = [&](ServerId server) {
    ownership::ServerList rest = known.set.servers;
    rest.erase(std::remove(rest.begin(), rest.end(), server), rest.end());
    return !rest.empty() && rest != known.set.servers && rest == servers;
  };
  ownership::ServerList kept;
  const auto before = candidates_of(shard);
  std::ranges::copy_if(before, std::back_inserter(kept), [&](ServerId server) {
    const auto drops_it = [&](const Drop& drop) {
      return drop.server == server && is_in_tenure(drop.primary, drop.token);
    };
    return std::ranges::count(servers, server) > 0 || std::ranges::none_of(known.drops, drops_it);
  });
  const bool is_drop = !kept.empty() && kept.size() < before.size() && kept == servers;
  if (!is_drop && std::ranges::none_of(known.requests, is_entitled) &&
      std::ranges::none_of(replaced_, is_all_that_went)) {
    harness_.fail("candidates",
                  "shard {} was given {} after version {}, which its primary did not ask", shard,
                  fmt::join(servers, ","), known.set.version);
  }
  put(shard, servers, by);
}

void SetOracle::put(uint32_t shard, const ownership::ServerList& servers, const Proposal& by) {
  Shard& known = shards_[shard];
  known.set = {known.set.version + 1, servers};
  known.history.emplace_back(known.set, &by);
  harness_.note("  shard {} has {} from version {}", shard, fmt::join(servers, ","),
                known.set.version);
}

void SetOracle::go_back(uint32_t shard, const CandidateSet& set,
                        const std::function<bool(const Proposal&)>& is_in_hole) {
  if (set.version > 0 && !record_of(shard, set)) {
    auto& history = shards_[shard].history;
    uint64_t uncounted = 0;
    // If a hole has the birth that made the row, no change fits until the next birth.
    bool has_row = shard < harness_.plan.shape.shards;
    bool is_birth = true;
    for (const auto& [had, by] : std::vector(history)) {
      const bool is_read = !is_in_hole(*by);
      if (is_read && had.servers == set.servers && had.version > set.version &&
          had.version <= set.version + uncounted) {
        history.emplace_back(set, by);
      }
      has_row |= std::exchange(is_birth, had.servers.empty()) && is_read;
      uncounted += !is_read || !has_row;
    }
  }
  if (set.version > 0 && !record_of(shard, set)) {
    harness_.fail("recovery", "shard {} resumes with candidates that it never had", shard);
  }
  if (set != set_of(shard)) shards_[shard].set = set;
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
  if (set.version > 0) return {set.servers.begin(), set.servers.end()};
  const ListOracle::List* list = lists.list_of(shard);
  return list ? ownership::Candidates::List::chosen(*list) : harness_.layout.candidates().of(shard);
}

bool SetOracle::allows(uint32_t shard, ServerId server) const {
  if (shards.is_vacant(shard)) return false;
  const auto candidates = candidates_of(shard);
  return candidates.empty() || std::ranges::count(candidates, server);
}

}  // namespace tenure::sim
