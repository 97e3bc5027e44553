#include "ownership/candidates.h"

#include <algorithm>

#include "base/check.h"
#include "base/random.h"

namespace tenure::ownership {
namespace {

std::span<const ServerId> run_at(const Choices& choices, size_t i) {
  const uint32_t begin = i == 0 ? 0 : choices.ends[i - 1];
  return std::span(choices.servers).subspan(begin, choices.ends[i] - begin);
}

}  // namespace

bool Choices::is_sound(uint32_t server_count) const {
  return shards.size() == ends.size() && std::ranges::is_sorted(shards) &&
         std::ranges::is_sorted(ends) && servers.size() == (ends.empty() ? 0 : ends.back()) &&
         std::ranges::all_of(servers, [&](ServerId id) { return id.value < server_count; });
}

std::optional<std::span<const ServerId>> Choices::find(uint32_t shard) const {
  const auto found = std::ranges::lower_bound(shards, shard);
  if (found == shards.end() || *found != shard) return std::nullopt;
  return run_at(*this, found - shards.begin());
}

Choices Choices::with(std::span<const Choice> later) const {
  std::vector<std::pair<uint32_t, std::span<const ServerId>>> runs;
  for (size_t i = 0; i < shards.size(); ++i) runs.emplace_back(shards[i], run_at(*this, i));
  for (const Choice& choice : later) runs.emplace_back(choice.shard, choice.servers);
  std::ranges::stable_sort(runs, {}, [](const auto& run) { return run.first; });

  Choices merged;
  for (size_t i = 0; i < runs.size(); ++i) {
    const auto& [shard, run] = runs[i];
    if (i + 1 < runs.size() && runs[i + 1].first == shard) continue;
    merged.shards.push_back(shard);
    merged.servers.insert(merged.servers.end(), run.begin(), run.end());
    merged.ends.push_back(merged.servers.size());
  }
  return merged;
}

Candidates::Candidates(std::span<const RackId> racks, uint32_t count, uint64_t seed)
    : racks_(racks.begin(), racks.end()), count_(count), seed_(seed) {
  TENURE_CHECK(count <= kMaxCandidates && count <= racks.size());
}

template <typename Wanted>
bool Candidates::any_of(uint32_t shard, Wanted wanted) const {
  Random random(seed_ + shard);
  RackId taken[kMaxCandidates];
  for (uint32_t drawn = 0; drawn < count_;) {
    const ServerId server(random.below(racks_.size()));
    const RackId rack = racks_[server.value];
    if (std::count(taken, taken + drawn, rack) > 0) continue;
    if (wanted(server)) return true;
    taken[drawn++] = rack;
  }
  return false;
}

Candidates::List Candidates::of(uint32_t shard) const {
  const auto list = chosen(shard);
  return list ? List::chosen(*list) : drawn_for(shard);
}

Candidates::List Candidates::drawn_for(uint32_t shard) const {
  List list;
  any_of(shard, [&](ServerId server) {
    list.push_back(server);
    return false;
  });
  return list;
}

bool Candidates::allows(uint32_t shard, ServerId server) const {
  if (const auto list = chosen(shard)) return list->empty() || std::ranges::count(*list, server);
  return count_ == 0 || any_of(shard, [&](ServerId candidate) { return candidate == server; });
}

}  // namespace tenure::ownership
