#include "ownership/out_of_sync.h"

#include <algorithm>
#include <array>

#include "base/planted.h"
#include "base/random.h"

namespace tenure::ownership {
namespace {

// Calls visit(place, index, rest) for each shard whose set the entry at that place changes. All the
// primaries that have lost a server speak at once, so one pass serves them all.
void for_each_change(const Table& table, std::span<const OutOfSync> record, auto visit) {
  constexpr uint16_t kNoPlace = UINT16_MAX;
  std::array<uint16_t, kMaxServers + 1> places{};  // By primary + 1.
  places.fill(kNoPlace);
  CopyIndex::Servers is_named;
  for (size_t place = 0; place < record.size(); ++place) {
    places[record[place].primary.value + 1] = place;
    for (const ServerId server : record[place].servers) is_named[server.value] = true;
  }
  for (const auto [index, primary] : table.rows_that_may_have(is_named)) {
    const uint16_t place = places[primary + 1];
    if (place == kNoPlace) continue;
    const OutOfSync& entry = record[place];
    const Candidates::List before = table.candidates_of(index);
    ServerList rest;
    for (const ServerId server : before) {
      if (!std::ranges::binary_search(entry.servers, server)) rest.push_back(server);
    }
    if (rest.empty() || rest.size() == before.size()) continue;
    if (table.tenure_began(index) <= entry.through || planted(Bug::kOutOfSyncInOldTenure))
      visit(place, index, std::move(rest));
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
    // Only the long form can raise a set's full size.
    if (table.chosen().has_grown(index)) digest.reset();
    if (digest) digest->add(request);
  });
  return digests;
}

}  // namespace tenure::ownership
