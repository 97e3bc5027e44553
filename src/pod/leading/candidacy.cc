#include "pod/leading/candidacy.h"

#include "base/planted.h"
#include "ownership/set_request.h"

namespace tenure::pod {
namespace {

// So that an extract takes little of a checkpoint.
constexpr size_t kMostCandidatesInExtract = 1 << 18;

}  // namespace

bool Candidacy::is_behind() const {
  return table_.map_version() > layout_.map().version && !planted(Bug::kGoByOldMap);
}

// A log of format 1 names no map, but shards that this one lacks were added by another. In format
// 2 a map that is new enough and lacks some has been restarted, and has forgotten them.
uint32_t Candidacy::known_shards() const {
  if (is_behind()) return 0;
  return layout_.map().format < 2 ? layout_.shards_in(group_) : UINT32_MAX;
}

ownership::Candidates::List Candidacy::of(uint32_t index) const {
  if (index < known_shards() || (!is_behind() && table_.set_of(index).version > 0)) {
    return candidates_of(table_, index, layout_.candidates(), layout_.shard_at(group_, index));
  }
  const int32_t primary = table_.in_force(index).value.primary;
  return {ServerId(is_left_out(table_, index, primary) ? ownership::kNoPrimary : primary)};
}

// Whoever the missing map has drained, it too would choose a server that is the last in its set.
ownership::Candidates::List Candidacy::of(uint32_t index,
                                          std::span<const ownership::Life> lives) const {
  if (!is_behind()) return of(index);
  if (auto heirs = heirs_by_extract(index, lives); !heirs.empty()) return heirs;
  ownership::Candidates::List left;
  for (const ServerId server : table_.set_of(index).servers) {
    if (server.value >= lives.size() || lives[server.value] != ownership::Life::kDead) {
      left.push_back(server);
    }
  }
  return left.size() == 1 ? left : of(index);
}

bool Candidacy::allows(ownership::Assignment proposal) const {
  const int32_t primary = proposal.value.primary;
  if (proposal.index < known_shards()) return ownership::is_among(of(proposal.index), primary);
  return table_.map_extract() && serves_by_extract(ServerId(primary)) &&
         ownership::is_among(listed_by_extract(proposal.index), primary);
}

// Empty if the primary in force is not dead, or has no heir. One that is drained is a last resort.
ownership::Candidates::List Candidacy::heirs_by_extract(
    uint32_t index, std::span<const ownership::Life> lives) const {
  using ownership::Life;
  using List = ownership::Candidates::List;
  const int32_t primary = table_.in_force(index).value.primary;
  if (!table_.map_extract() || life_of(lives, primary) != Life::kDead) return {};
  List all = listed_by_extract(index);
  if (all.empty()) {
    all.is_chosen = false;
    for (ServerId id; id.value < lives.size(); ++id) all.push_back(id);
  }
  const auto erase_if = [](List& list, auto is_unfit) {
    list.erase(std::remove_if(list.begin(), list.end(), is_unfit), list.end());
  };
  erase_if(all,
           [&](ServerId id) { return id.value >= lives.size() || lives[id.value] == Life::kDead; });
  List serving = all;
  erase_if(serving, [&](ServerId id) { return !serves_by_extract(id); });
  return serving.empty() ? all : serving;
}

ownership::Candidates::List Candidacy::listed_by_extract(uint32_t index) const {
  const uint32_t shard = layout_.shard_at(group_, index);
  const ownership::CandidateSet& set = table_.set_of(index);
  const auto listed =
      set.version > 0 ? std::span(set.servers) : table_.map_extract()->lists.find(shard);
  return listed ? ownership::Candidates::List::chosen(*listed)
                : layout_.candidates().drawn_for(shard);
}

bool Candidacy::serves_by_extract(ServerId server) const {
  return !std::ranges::binary_search(table_.map_extract()->not_serving, server);
}

ownership::MapVersion Candidacy::map_record() const {
  ownership::MapExtract extract;
  for (ServerId id; id.value < layout_.servers(); ++id) {
    if (!layout_.is_serving(id)) extract.not_serving.push_back(id);
  }
  std::vector<ownership::Choice> lists;
  for (const uint32_t shard : layout_.map().candidates.shards) {
    if (layout_.group_of_shard(shard) != group_ ||
        table_.set_of(layout_.index_of_shard(shard)).version > 0)
      continue;
    const std::span<const ServerId> servers = layout_.candidates().chosen(shard).value();
    lists.push_back({shard, {servers.begin(), servers.end()}});
  }
  extract.lists = extract.lists.with(lists);
  if (extract.lists.servers.size() > kMostCandidatesInExtract) return {layout_.map().version};
  return {layout_.map().version, std::move(extract)};
}

bool Candidacy::is_as_born(uint32_t index) const {
  return table_.set_of(index).version == 0 &&
         !layout_.candidates().chosen(layout_.shard_at(group_, index));
}

}  // namespace tenure::pod
