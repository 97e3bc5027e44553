#include "replica/recent_writes.h"

namespace tenure::replica {

void RecentWrites::add(uint32_t shard, Write write, Tick now) {
  auto& [writes, added_at] = tails_[shard];
  if (!writes.empty() && writes.back().stamp.last_write != write.previous) writes.clear();
  // A primary has at most so many writes open, so the older half is on every copy.
  if (writes.size() == 2 * most_of_shard_)
    writes.erase(writes.begin(), writes.begin() + most_of_shard_);
  writes.push_back(std::move(write));
  added_at = now;
}

void RecentWrites::settle(uint32_t shard, uint64_t count) {
  const auto found = tails_.find(shard);
  if (found == tails_.end()) return;
  auto& writes = found->second.writes;
  const auto is_open = [count](const Write& write) { return write.previous.count >= count; };
  writes.erase(writes.begin(), std::ranges::find_if(writes, is_open));
  if (writes.empty()) tails_.erase(found);
}

void RecentWrites::forget_before(Tick time) {
  absl::erase_if(tails_, [time](const auto& entry) { return entry.second.added_at < time; });
  if (tails_.size() < tails_.capacity() / 16) tails_.rehash(0);
}

std::span<const RecentWrites::Write> RecentWrites::between(uint32_t shard, uint64_t count,
                                                           WriteId last) const {
  const auto found = tails_.find(shard);
  if (found == tails_.end()) return {};
  const std::span writes = found->second.writes;
  if (writes.back().stamp.last_write != last || count >= last.count ||
      last.count - count > writes.size())
    return {};
  return writes.last(last.count - count);
}

}  // namespace tenure::replica
