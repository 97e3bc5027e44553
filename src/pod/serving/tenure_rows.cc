#include "pod/serving/tenure_rows.h"

#include "base/check.h"

namespace tenure::pod {

Tenure& TenureRows::find_or_add(uint32_t shard) {
  const auto [entry, is_new] = rows_of_shards_.try_emplace(shard, summaries_.size());
  if (!is_new) return at(entry->second);
  if (free_rows_.empty()) {
    if (summaries_.size() % kRowsInBlock == 0)
      blocks_.push_back(std::make_unique<std::array<Tenure, kRowsInBlock>>());
    summaries_.push_back(0);
  } else {
    entry->second = free_rows_.back();
    free_rows_.pop_back();
    if (!free_rows_.empty()) prefetch_row(&at(free_rows_.back()));
    at(entry->second) = {.is_untold = at(entry->second).is_untold};
  }
  Tenure& tenure = at(entry->second);
  tenure.shard = shard;
  tenure.row = entry->second;
  return tenure;
}

void TenureRows::erase(const Tenure& tenure) {
  TENURE_CHECK(tenure.set.servers.empty());
  rows_of_shards_.erase(tenure.shard);
  free_rows_.push_back(tenure.row);
}

void TenureRows::put_servers(Tenure& tenure, std::span<const ServerId> servers) {
  ownership::ServerList& set = tenure.set.servers;
  for (const ServerId server : set) {
    if (server.value < kMaxServers) --copies_[server.value];
  }
  all_copies_ += servers.size() - set.size();
  uint64_t summary = 0;
  set.clear();
  for (const ServerId server : servers) {
    set.push_back(server);
    if (server.value >= kMaxServers) continue;  // Only a garbled answer names such a server.
    if (server.value >= copies_.size()) copies_.resize(server.value + 1);
    ++copies_[server.value];
    summary |= bit_of(server);
  }
  summaries_[tenure.row] = summary;
}

}  // namespace tenure::pod
