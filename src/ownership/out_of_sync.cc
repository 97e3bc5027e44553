#include "ownership/out_of_sync.h"

#include <algorithm>

#include "base/planted.h"
#include "base/random.h"

namespace tenure::ownership {
namespace {

// Calls visit(place, index, rest) for each shard whose set the entry at that place changes.
void for_each_change(const Table& table, std::span<const OutOfSync> record, auto visit) {
  const std::vector<std::vector<uint32_t>> rows = table.rows_named_by(record);
  for (size_t place = 0; place < record.size(); ++place) {
    const OutOfSync& entry = record[place];
    for (const uint32_t index : rows[place]) {
      if (table.tenure_began(index) > entry.through && !planted(Bug::kOutOfSyncInOldTenure))
        continue;
      ServerList rest;
      for (const ServerId server : table.candidates_of(index)) {
        if (!std::ranges::binary_search(entry.servers, server)) rest.push_back(server);
      }
      if (!rest.empty()) visit(place, index, std::move(rest));
    }
  }
}

}  // namespace

void SetsDigest::add(const SetRequest& request) {
  uint64_t hash = mix(uint64_t{request.index} + 1);
  if (!planted(Bug::kOutOfSyncInOldTenure)) hash = mix(hash + request.epoch.value);
  if (!planted(Bug::kOutOfSyncAnyVersion)) hash = mix(hash + request.version);
  for (const ServerId server : request.servers) hash = mix(hash + server.value + 1);
  sum += hash;
}

std::vector<NewSet> sets_without(const Table& table, std::span<const OutOfSync> record) {
  std::vector<NewSet> sets;
  for_each_change(table, record, [&](size_t, uint32_t index, ServerList rest) {
    sets.push_back({index, std::move(rest)});
  });
  return sets;
}

std::vector<std::optional<SetsDigest>> digests_of(const Table& table,
                                                  std::span<const OutOfSync> record) {
  std::vector<std::optional<SetsDigest>> digests(record.size(), SetsDigest());
  for_each_change(table, record, [&](size_t place, uint32_t index, ServerList rest) {
    const SetRequest request{index, table.tenure_began(index), table.chosen().version_of(index),
                             std::move(rest)};
    std::optional<SetsDigest>& digest = digests[place];
    if (verdict_on(table, record[place].primary, request) && !planted(Bug::kOutOfSyncUnjudged))
      digest.reset();
    if (digest) digest->add(request);
  });
  return digests;
}

}  // namespace tenure::ownership
