#include "pod/core/failover_cache.h"

#include "base/check.h"

namespace tenure::pod {
namespace {

// In entries, like all effort.
constexpr size_t kEffortOfFailover = 4;

bool is_well_formed(const Failover& failover) {
  const size_t size = failover.shards.size();
  return failover.primaries.size() == size && failover.tags.size() == size &&
         failover.number < UINT32_MAX &&
         std::ranges::all_of(failover.predecessors,
                             [&](Failover::Predecessor one) { return one.entry < size; });
}

}  // namespace

bool FailoverCache::add(std::vector<Failover> failovers) {
  bool any = false;
  for (Failover& failover : failovers) {
    const GroupId group = failover.group;
    if (group.value >= groups_ || failover.number < next_of(group) || !is_well_formed(failover)) {
      continue;
    }
    entries_ += failover.shards.size();
    cached_[group].push_back({std::make_shared<Failover>(std::move(failover))});
    any = true;
  }
  return any;
}

void FailoverCache::forget(const GroupSet& groups) {
  entries_ -= entries_of(groups);
  absl::erase_if(cached_, [&](const auto& entry) { return groups.has(entry.first); });
  TENURE_CHECK(!cached_.empty() || entries_ == 0);
}

uint32_t FailoverCache::next_of(GroupId group) const {
  const auto found = cached_.find(group);
  return found == cached_.end() ? 0 : found->second.back().all->number + 1;
}

size_t FailoverCache::entries_of(const GroupSet& groups) const {
  size_t entries = 0;
  for (const auto& [group, failovers] : cached_) {
    if (!groups.has(group)) continue;
    for (const Cached& cached : failovers) entries += cached.all->shards.size();
  }
  return entries;
}

bool FailoverCache::has_news(const GroupSet& groups, const FailoverCursor& cursor) const {
  return std::ranges::any_of(cached_, [&](const auto& entry) {
    return groups.has(entry.first) && !cursor.is_past(*entry.second.back().all);
  });
}

SharedFailovers FailoverCache::read(const GroupSet& groups, std::span<const int32_t> primaries,
                                    FailoverCursor& cursor, size_t& effort, size_t most_effort) {
  SharedFailovers parts;
  for (auto& [group, failovers] : cached_) {
    if (!groups.has(group) || cursor.is_past(*failovers.back().all)) continue;
    for (Cached& cached : failovers) {
      if (cursor.is_past(*cached.all)) continue;
      if (effort >= most_effort) return parts;
      effort += kEffortOfFailover;
      cursor.pass(*cached.all);
      SharedFailover part = cached.part_for(primaries, effort);
      if (part) parts.push_back(std::move(part));
    }
  }
  return parts;
}

std::vector<Failover> FailoverCache::read(GroupId group, std::span<const int32_t> primaries,
                                          uint32_t from, size_t& effort) {
  std::vector<Failover> parts;
  const auto found = cached_.find(group);
  if (found == cached_.end()) return parts;
  for (Cached& cached : found->second) {
    const SharedFailover part =
        cached.all->number < from ? nullptr : cached.part_for(primaries, effort);
    if (!part) continue;
    effort += part->shards.size();
    parts.push_back(*part);
  }
  return parts;
}

SharedFailover FailoverCache::Cached::part_for(std::span<const int32_t> primaries, size_t& effort) {
  if (primaries.empty()) return all;
  if (entries_of_primary.empty()) {
    for (uint32_t entry = 0; entry < all->shards.size(); ++entry) {
      entries_of_primary[all->primaries[entry]].push_back(entry);
    }
    for (const auto [entry, primary] : all->predecessors) {
      entries_of_primary[primary].push_back(entry);
    }
    effort += all->shards.size();
  }
  std::vector<Failover::Predecessor> concerns;
  for (const int32_t primary : primaries) {
    const auto found = entries_of_primary.find(primary);
    if (found == entries_of_primary.end()) continue;
    for (const uint32_t entry : found->second) concerns.push_back({entry, primary});
  }
  if (concerns.empty()) return nullptr;
  effort += concerns.size();
  // Those of one server that only gains shards are in order already.
  if (!std::ranges::is_sorted(concerns, {}, &Failover::Predecessor::entry)) {
    std::ranges::stable_sort(concerns, {}, &Failover::Predecessor::entry);
  }

  Failover part{all->group, all->epoch, all->number};
  std::optional<uint32_t> listed;
  for (const auto [entry, primary] : concerns) {
    if (std::exchange(listed, entry) != entry) {
      part.shards.push_back(all->shards[entry]);
      part.primaries.push_back(all->primaries[entry]);
      part.tags.push_back(all->tags[entry]);
    }
    // A part may be filtered again, even one for a single primary, by a fan-out cache on its way.
    if (primary != all->primaries[entry]) {
      part.predecessors.push_back({static_cast<uint32_t>(part.shards.size() - 1), primary});
    }
  }
  return std::make_shared<Failover>(std::move(part));
}

}  // namespace tenure::pod
