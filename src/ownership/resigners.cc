#include "ownership/resigners.h"

#include "base/planted.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

bool still_counts(std::pair<Resignation, uint64_t> entry, const CandidateStore& sets) {
  return entry.second == sets.version_of(entry.first.index) ||
         planted(Bug::kResignationOutlastsSet);
}

}  // namespace

ServerList Resigners::of(uint32_t index, const CandidateStore& sets) const {
  ServerList servers;
  for (auto next = versions_.lower_bound({index});
       next != versions_.end() && next->first.index == index; ++next) {
    if (still_counts(*next, sets)) servers.push_back(next->first.server);
  }
  return servers;
}

size_t Resigners::take(std::span<const Assignment> moves, std::span<const uint32_t> resigned,
                       const Table& table) {
  if (resigned.empty()) return 0;
  const CandidateStore& sets = table.chosen();
  // A table that was restored lacks the entries that no longer count, and must do the same.
  const size_t visited = versions_.size() + resigned.size() > kMost ? versions_.size() : 0;
  if (visited > 0) restore(stored(sets), sets);
  for (const auto& [index, value] : moves) {
    if (!std::ranges::binary_search(resigned, index)) continue;
    if (would_lapse(of(index, sets), ServerId(value.primary)))
      versions_.erase(versions_.lower_bound({index}), versions_.lower_bound({index + 1}));
    const int32_t primary = table.in_force(index).value.primary;
    if (primary != kNoPrimary && versions_.size() < kMost)
      versions_[{index, ServerId(primary)}] = sets.version_of(index);
  }
  return visited;
}

size_t Resigners::end_runs(std::span<const ServerId> rising_servers) {
  if (rising_servers.empty()) return 0;
  const size_t visited = versions_.size();
  absl::erase_if(versions_, [&](const auto& entry) {
    return std::ranges::binary_search(rising_servers, entry.first.server);
  });
  return visited;
}

Resigners::Stored Resigners::stored(const CandidateStore& sets) const {
  Stored all;
  for (const auto& entry : versions_) {
    if (still_counts(entry, sets)) all.push_back(entry.first);
  }
  return all;
}

void Resigners::restore(const Stored& stored, const CandidateStore& sets) {
  versions_.clear();
  for (const Resignation one : stored)
    versions_.emplace_hint(versions_.end(), one, sets.version_of(one.index));
}

}  // namespace tenure::ownership
