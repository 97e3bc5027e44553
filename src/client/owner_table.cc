#include "client/owner_table.h"

#include <algorithm>
#include <utility>

namespace tenure::client {

OwnerTable::OwnerTable(const GroupTable& earlier)
    : settled_(earlier.settled()), listed_whole_(settled_), next_is_whole_(settled_ == 0) {
  earlier.for_each([&](uint32_t shard, const Owner& owner) {
    entries_[shard] = {owner.primary, owner.tag, owner.epoch, owner.since};
  });
}

template <typename Message, typename Visit>
void OwnerTable::for_each_entry(const Message& message, Visit visit) {
  const int size = std::min({message.shards_size(), message.primaries_size(), message.tags_size()});
  for (int place = 0; place < size; ++place) {
    const uint32_t shard = message.shards(place);
    const bool is_vacant = std::ranges::binary_search(message.vacant(), shard);
    visit(shard, entries_[shard],
          Entry{is_vacant ? kVacant : message.primaries(place), message.tags(place)});
  }
}

OwnerTable::Shards OwnerTable::apply(const v1::Settled& settled) {
  const uint64_t epoch = settled.epoch();
  // In epochs that were missed, a shard may have gone to another server and come back. A watch that
  // begins again may have missed a failover of this very epoch.
  const bool after_gap = epoch > std::exchange(settled_, epoch) + 1 || next_is_whole_;
  Shards news;
  for_each_entry(settled, [&](uint32_t shard, Entry& entry, Entry value) {
    if (epoch <= entry.said) return;
    const bool goes_on = entry.since != 0 && entry.primary == value.primary && !after_gap &&
                         !std::ranges::binary_search(settled.renewed(), shard);
    entry = {value.primary, value.tag, epoch, entry.since};
    if (!goes_on && begin_tenure(entry, epoch)) news.push_back(shard);
  });
  if (!std::exchange(next_is_whole_, false)) return news;

  listed_whole_ = epoch;
  std::ranges::copy(end_tenures_said_before(epoch), std::back_inserter(news));
  return news;
}

OwnerTable::Shards OwnerTable::apply(const v1::Failover& failover) {
  const uint64_t epoch = failover.epoch();
  Shards news;
  if (epoch <= listed_whole_) return news;
  for_each_entry(failover, [&](uint32_t shard, Entry& entry, Entry value) {
    // One that comes late, in the midst of a tenure, names the same server and still ends it.
    const bool splits_tenure = entry.since != 0 && epoch > entry.since;
    if (epoch > entry.said) {
      entry = {value.primary, value.tag, epoch, entry.since};
    } else if (!splits_tenure) {
      return;
    }
    if (begin_tenure(entry, epoch)) news.push_back(shard);
  });
  return news;
}

bool OwnerTable::begin_tenure(Entry& entry, uint64_t epoch) const {
  const bool is_kept = primary_ ? entry.primary == primary_ : entry.primary != kVacant;
  const uint64_t since = is_kept ? epoch : 0;
  return std::exchange(entry.since, since) != since;
}

OwnerTable::Shards OwnerTable::end_tenures_said_before(uint64_t epoch) {
  Shards lost;
  for (auto& [shard, entry] : entries_) {
    if (entry.said < epoch && std::exchange(entry.since, 0) != 0) lost.push_back(shard);
  }
  std::ranges::sort(lost);
  return lost;
}

Owner OwnerTable::owner_by(const Entry& entry) const {
  return {entry.primary, entry.tag, std::max(entry.said, settled_), entry.since};
}

std::optional<Owner> OwnerTable::owner(uint32_t shard) const {
  const auto found = entries_.find(shard);
  if (found == entries_.end() || found->second.since == 0) return std::nullopt;
  return owner_by(found->second);
}

void OwnerTable::for_each(const VisitOwner& visit) const {
  for (const auto& [shard, entry] : entries_) {
    if (entry.since != 0) visit(shard, owner_by(entry));
  }
}

}  // namespace tenure::client
