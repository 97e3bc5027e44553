#include <gtest/gtest.h>

#include "base/random.h"
#include "consensus/leader.h"
#include "ownership/candidates.h"
#include "ownership/set_request.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

// A leader needs the last MiB of a write for other things.
constexpr size_t kMostCheckpointBytes = 31 << 20;

ServerList list_of_length(size_t length) {
  ServerList list;
  for (ServerId id(200); list.size() < length; ++id) list.push_back(id);
  return list;
}

Snapshot widest_snapshot(uint32_t shards) {
  const Epoch epoch(uint64_t{1} << 28);
  Snapshot snapshot{.settled = epoch, .is_decision = true, .last_loss = Loss{Epoch(1), Epoch(2)}};
  snapshot.old_values.assign(shards, {.primary = 200, .tag = 1U << 31});
  snapshot.old_tenures_began.assign(shards, epoch);
  snapshot.doubt_ended.assign(shards, 1);
  return snapshot;
}

bool takes(const Table& table, uint32_t index, size_t length) {
  const uint64_t version = table.set_of(index).version;
  return !verdict_on(table, ServerId(200),
                     {index, table.settled(), version, list_of_length(length)},
                     table.last_loss()->lost_through);
}

// The group grows by steps, and each new shard gets the longest list that is then allowed.
TEST(LargestSettledState, FitsInACheckpoint) {
  constexpr uint32_t kStep = kMaxShardsPerGroup / 64;
  Snapshot snapshot = widest_snapshot(kMaxShardsPerGroup);
  for (uint32_t shards = kStep; shards <= kMaxShardsPerGroup; shards += kStep) {
    Table table(1);
    ASSERT_TRUE(table.restore(encode(widest_snapshot(shards))));
    size_t longest = kMaxCandidates;
    while (!takes(table, shards - kStep, longest)) --longest;
    ASSERT_GE(longest, 3U);
    snapshot.old_sets.resize(shards, {.version = 200, .servers = list_of_length(longest)});
  }
  for (uint32_t index = 0; index < OperatorChanges::kMost; ++index)
    snapshot.operator_changes.push_back({index, 199, list_of_length(kMaxCandidates)});
  Table table(1);
  ASSERT_TRUE(table.restore(encode(snapshot)));
  EXPECT_LE(table.snapshot().size(), kMostCheckpointBytes);
}

// No column of these packs well.
std::vector<Assignment> widest_values() {
  std::vector<Assignment> values(kMaxShardsPerGroup);
  for (uint32_t index = 0; index < values.size(); ++index) {
    values[index] = {
        index,
        {static_cast<int32_t>(mix(index) % kMaxServers), static_cast<uint32_t>(mix(index) >> 32)}};
  }
  return values;
}

// The other kinds are cut off at a few thousand entries.
TEST(LargestRecord, OfEachKindThatMayNameEveryShardFitsInAWrite) {
  const Early all{Epoch(uint64_t{1} << 41), widest_values()};
  View view{.servers = View::Servers(kMaxServers)};
  std::vector<uint32_t> indexes;
  Refusals refusals;
  for (const auto& [index, value] : all.values) {
    view.pins.push_back({index, all.epoch, value});
    indexes.push_back(mix(index) % kMaxShardsPerGroup);
    if (index < 1 << 16) refusals.proposals.push_back({all.epoch, {all.values.back()}});
  }
  const Seal seal{all.epoch, all.values, {}, indexes, {}, {}, refusals, indexes};
  for (const Change& record :
       std::vector<Change>{seal, view, std::vector{all}, HandOver{all}, Evictions{{}, indexes}})
    EXPECT_LE(encode(record).size(), consensus::kMostPayloadBytes) << "kind " << record.index();
}

// A recovery cannot wait for a state to shrink, since nothing settles before its checkpoint.
TEST(LargestSettledState, FitsInTheCheckpointOfARecoveryWithEveryCreationAndAFullFilter) {
  Table table(kMaxShardsPerGroup);
  const Epoch epoch(uint64_t{1} << 33);
  table.apply(Seal{epoch});
  Random random(1);
  Births births;
  std::vector<NewSet> sets;
  std::vector<NewHomes> homes;
  while (homes.size() < Homes::kTicketsKept) homes.push_back({(uint64_t{1} << 40) + homes.size()});
  const auto any_servers = [&](size_t count) {
    ServerList servers(count);
    for (ServerId& id : servers) id = ServerId(random.below(kMaxServers));
    return servers;
  };
  for (uint32_t index = 0; index < kMaxShardsPerGroup; ++index) {
    if (index < Registry::kMostCreated)
      births.push_back({index, RequestId(random.next()), any_servers(most_homes(index))});
    sets.push_back({index, any_servers(most_members(index))});
    NewHomes& change = homes[random.below(homes.size())];
    change.lists.add(index, any_servers(most_homes(index)));
  }
  Deaths refusals{.refused = std::vector<RefusedRequest>(1 << 20)};
  for (RefusedRequest& refused : refusals.refused) refused.request = RequestId(random.next());
  for (const Change& record :
       std::vector<Change>{births, sets, refusals, Seal{epoch + 2, widest_values()}})
    table.apply(record);
  for (const NewHomes& change : homes) table.apply(change);
  table.apply(OperatorSets{{sets.begin(), sets.begin() + OperatorChanges::kMost}});
  for (uint32_t count = 0; count < Interims::kMostTenures; ++count) {
    table.apply(std::vector{Claim{kMaxShardsPerGroup - 1 - count, epoch + 3,
                                  ServerId(count % kMaxServers), random.next()}});
  }
  EXPECT_FALSE(table.interims().has_room_for(0));
  // These numbers are used for the first time. Otherwise each would have ten bits for its first
  // map.
  constexpr size_t kMostForFirstMaps = Registry::kMostCreated * 11 / 8;
  EXPECT_LE(table.snapshot().size() + kMostForFirstMaps, consensus::kMostPayloadBytes);
  table.write_off(epoch + 100, /*withholds_all=*/true);
  EXPECT_LE(table.snapshot().size() + kMostForFirstMaps, consensus::kMostPayloadBytes);
}

TEST(LargestSettledState, AListThatIsTooLongAlreadyMayShrink) {
  constexpr uint32_t kLast = kMaxShardsPerGroup - 1;
  Snapshot snapshot = widest_snapshot(kMaxShardsPerGroup);
  snapshot.old_sets.resize(kMaxShardsPerGroup);
  snapshot.old_sets.back() = {.version = 1, .servers = list_of_length(6)};
  Table table(1);
  ASSERT_TRUE(table.restore(encode(snapshot)));
  EXPECT_TRUE(takes(table, kLast, 5));
  EXPECT_FALSE(takes(table, kLast, 7));
}

}  // namespace
}  // namespace tenure::ownership
