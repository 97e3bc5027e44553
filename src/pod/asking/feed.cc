#include "pod/asking/feed.h"

#include "base/check.h"

namespace tenure::pod {
namespace {

// In entries, like all effort.
constexpr size_t kEffortOfSettled = 4;

void list_in(Settled& settled, uint32_t shard, ownership::Value value) {
  settled.shards.push_back(shard);
  settled.primaries.push_back(value.primary);
  settled.tags.push_back(value.tag);
}

void note_if_renewed(Settled& settled, uint32_t shard, std::span<const uint32_t> renewed) {
  if (std::ranges::binary_search(renewed, shard)) settled.renewed.push_back(shard);
}

bool has_even_columns(const Settled& settled) {
  const size_t size = settled.shards.size();
  return settled.primaries.size() == size && settled.tags.size() == size &&
         (settled.previous.empty() || settled.previous.size() == size);
}

// For each server, the shards that it holds, gains or loses.
absl::flat_hash_map<int32_t, SharedSettled> sort_by_primary(const Settled& all) {
  absl::flat_hash_map<int32_t, Settled> parts;
  for (size_t i = 0; i < all.shards.size(); ++i) {
    const ownership::Value value{all.primaries[i], all.tags[i]};
    list_in(parts[value.primary], all.shards[i], value);
    note_if_renewed(parts[value.primary], all.shards[i], all.renewed);
    if (!all.previous.empty() && all.previous[i] != value.primary) {
      list_in(parts[all.previous[i]], all.shards[i], value);
    }
  }
  absl::flat_hash_map<int32_t, SharedSettled> shared;
  for (auto& [primary, part] : parts) {
    std::ranges::sort(part.renewed);
    part.group = all.group;
    part.epoch = all.epoch;
    shared.emplace(primary, std::make_shared<Settled>(std::move(part)));
  }
  return shared;
}

// Returns the last epoch that the watch has been told of by then.
Epoch skip_after(const Settled& last, Feed::Reading& reading) {
  if (!reading.skips || last.quiet_through <= last.epoch) return last.epoch;
  reading.epochs.push_back(
      std::make_shared<Settled>(Settled{.group = last.group,
                                        .epoch = last.quiet_through,
                                        .skipped = last.quiet_through - last.epoch - 1}));
  return last.quiet_through;
}

}  // namespace

size_t Feed::add(GroupId group, std::vector<Settled> epochs) {
  std::vector<Listing> listings;
  size_t entries = 0;
  for (Settled& settled : epochs) {
    if (settled.epoch != key.topic.epoch + listings.size() || !has_even_columns(settled)) break;
    entries += kEffortOfSettled + settled.shards.size();
    listings.push_back({std::make_shared<Settled>(std::move(settled))});
  }
  if (listings.empty()) return 0;
  known_.add(group);
  listings_[group] = std::move(listings);
  return entries;
}

size_t Feed::add(const Layout& layout, Delivery& delivery) {
  TENURE_CHECK(delivery.shards.size() == 1);
  failovers.add(std::move(delivery.failovers));
  known_ |= delivery.groups;
  lost_ |= delivery.lost;
  for (const auto& [group, epoch] : delivery.newest) add_newest(group, epoch);
  std::map<GroupId, Settled> epochs;
  for (const auto& [shard, value] : delivery.shards.front()) {
    const GroupId group = layout.group_of_shard(shard);
    Settled& settled = epochs.try_emplace(group, Settled{group, key.topic.epoch}).first->second;
    list_in(settled, shard, value);
    note_if_renewed(settled, shard, delivery.renewed);
  }
  for (auto& [group, settled] : epochs) {
    std::ranges::sort(settled.renewed);
    listings_[group] = {{std::make_shared<Settled>(std::move(settled))}};
  }
  return delivery.shards.front().size();
}

void Feed::add_newest(GroupId group, Epoch epoch) {
  known_.add(group);
  newest_[epoch].add(group);
}

void Feed::add_lost(GroupId group) {
  known_.add(group);
  lost_.add(group);
}

void Feed::forget(const GroupSet& groups) {
  known_ = known_ - groups;
  lost_ = lost_ - groups;
  failovers.forget(groups);
  for (const GroupId group : groups.list()) listings_.erase(group);
  for (auto& [epoch, with_it] : newest_) with_it = with_it - groups;
}

GroupSet Feed::read(const GroupSet& groups, Reading& reading, size_t most_effort) {
  GroupSet at_hand = (groups & known_) - lost_;
  if (at_hand.empty()) return {};
  if (key.topic.is_newest()) {
    for (const auto& [epoch, with_it] : newest_) {
      if (!(with_it & at_hand).empty()) reading.next[{epoch, true}] |= with_it & at_hand;
    }
    return at_hand;
  }
  GroupSet listed;
  GroupSet put_off;
  for (auto& [group, listings] : listings_) {
    if (!at_hand.has(group)) continue;
    if (reading.effort >= most_effort) {
      put_off.add(group);
      continue;
    }
    for (Listing& listing : listings) {
      SharedSettled settled = listed_for(listing, reading);
      if (!settled && listings.size() == 1) break;
      if (!settled) settled = std::make_shared<Settled>(Settled{group, listing.all->epoch});
      reading.epochs.push_back(std::move(settled));
      listed.add(group);
    }
    if (listed.has(group)) reading.next[{skip_after(*listings.back().all, reading) + 1}].add(group);
  }
  add_unchanged(at_hand - listed - put_off, reading);
  return at_hand - put_off;
}

void Feed::read_failovers(const GroupSet& groups, FailoverCursor& cursor, Reading& reading,
                          size_t most_effort) {
  const bool is_filtered = reading.primary != key.primary;
  const auto filter = is_filtered ? std::span(&*reading.primary, 1) : std::span<int32_t>();
  std::ranges::move(failovers.read(groups, filter, cursor, reading.effort, most_effort),
                    std::back_inserter(reading.failovers));
}

SharedSettled Feed::listed_for(Listing& listing, Reading& reading) const {
  reading.effort += kEffortOfSettled;
  if (listing.all->shards.empty()) return nullptr;
  if (reading.primary == key.primary) return listing.all;
  if (!listing.by_primary) {
    listing.by_primary = sort_by_primary(*listing.all);
    reading.effort += listing.all->shards.size();
  }
  const auto found = listing.by_primary->find(*reading.primary);
  return found == listing.by_primary->end() ? nullptr : found->second;
}

// Most groups have no news for a single primary, and may be folded into one.
void Feed::add_unchanged(const GroupSet& groups, Reading& reading) const {
  std::vector<GroupId> list = groups.list();
  if (list.empty()) return;
  reading.next[{key.topic.epoch + 1}] |= groups;
  reading.effort += list.size();
  while (!list.empty()) {
    Settled settled{list.back(), key.topic.epoch};
    list.pop_back();
    if (reading.fold) settled.unchanged = std::exchange(list, {});
    reading.epochs.push_back(std::make_shared<Settled>(std::move(settled)));
  }
}

}  // namespace tenure::pod
