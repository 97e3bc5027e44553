#include "client/owner_table.h"

#include <algorithm>
#include <utility>

namespace tenure::client {
namespace {

constexpr uint32_t kMostShards = 1 << 30;  // In any pod.

}  // namespace

template <typename Message, typename Visit>
void OwnerTable::for_each_entry(const Message& message, Visit visit) {
  const int size = std::min({message.shards_size(), message.primaries_size(), message.tags_size()});
  for (int place = 0; place < size; ++place) {
    const uint32_t shard = message.shards(place);
    if (shard >= kMostShards) continue;
    if (shard >= entries_.size()) entries_.resize(shard + 1);
    visit(shard, entries_[shard], Entry{message.primaries(place), message.tags(place)});
  }
}

OwnerTable::Shards OwnerTable::apply(const v1::Settled& settled) {
  Group& group = groups_.at(settled.group());
  const uint64_t epoch = settled.epoch();
  // In epochs that were missed, a shard may have gone to another server and come back. A watch that
  // begins again may have missed a failover of this very epoch.
  const bool after_gap = epoch > std::exchange(group.settled, epoch) + 1 || group.next_is_whole;
  Shards news;
  for_each_entry(settled, [&](uint32_t shard, Entry& entry, Entry value) {
    if (epoch <= entry.said) return;
    const bool goes_on = entry.since != 0 && entry.primary == value.primary && !after_gap &&
                         !std::ranges::binary_search(settled.renewed(), shard);
    entry = {value.primary, value.tag, epoch, entry.since};
    if (!goes_on && begin_tenure(entry, epoch)) news.push_back(shard);
  });
  if (!std::exchange(group.next_is_whole, false)) return news;

  group.listed_whole = epoch;
  for (size_t shard = settled.group(); shard < entries_.size(); shard += groups_.size()) {
    Entry& entry = entries_[shard];
    if (entry.said < epoch && std::exchange(entry.since, 0) != 0) news.push_back(shard);
  }
  return news;
}

OwnerTable::Shards OwnerTable::apply(const v1::Failover& failover) {
  const uint64_t epoch = failover.epoch();
  Shards news;
  if (failover.group() >= groups() || epoch <= groups_[failover.group()].listed_whole) return news;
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
  const uint64_t since = !primary_ || entry.primary == primary_ ? epoch : 0;
  return std::exchange(entry.since, since) != since;
}

void OwnerTable::restart() {
  for (Group& group : groups_) group.next_is_whole = true;
}

OwnerTable::Shards OwnerTable::clear() {
  Shards lost;
  for (uint32_t shard = 0; shard < entries_.size(); ++shard) {
    if (std::exchange(entries_[shard].since, 0) != 0) lost.push_back(shard);
  }
  return lost;
}

std::optional<Owner> OwnerTable::owner(uint32_t shard) const {
  if (shard >= entries_.size() || entries_[shard].since == 0) return std::nullopt;
  const Entry& entry = entries_[shard];
  return Owner{entry.primary, entry.tag, std::max(entry.said, settled(shard % groups())),
               entry.since};
}

}  // namespace tenure::client
