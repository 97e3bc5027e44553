#include "ownership/packed.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "ownership/ledger.h"

namespace tenure::ownership {
namespace {

using ::testing::ElementsAre;
using ::testing::ElementsAreArray;

// About one shard in `one_in` gets any of 48 primaries, and a random tag.
Seal random_moves(Random& random, Epoch epoch, uint32_t shards, uint32_t one_in) {
  Seal seal{epoch};
  for (uint32_t index = 0; index < shards; ++index) {
    const Value value{static_cast<int32_t>(random.below(48)), static_cast<uint32_t>(random.next())};
    if (random.below(one_in) == 0) seal.changes.push_back({index, value});
  }
  return seal;
}

TEST(Packed, EveryWidthAndDensityComesBack) {
  Random random(1);
  for (int width = 0; width <= 32; ++width) {
    for (const uint32_t one_in : {1, 2, 9, 300}) {
      for (const size_t count : {0, 1, 7, 255, 256, 257, 1000}) {
        std::vector<uint32_t> column(count, random.next());
        for (uint32_t& number : column) {
          if (random.below(one_in) == 0) number += random.next() % (uint64_t{1} << width);
        }
        Bytes bytes;
        put_column(bytes, column);
        Reader in(bytes);
        ASSERT_EQ(get_column<uint32_t>(in, count), column);
        ASSERT_TRUE(in.ok() && in.rest().empty());
      }
    }
  }
}

TEST(Packed, ASealComesBackInAnyOrder) {
  const Seal seal{Epoch(9),
                  {{700, {4095, UINT32_MAX}}, {3, {}}, {3, {0, 1}}},
                  {{ServerId(2), 5}},
                  {8, 2},
                  {ServerId(1)}};
  const Seal back = decode<Seal>(encode(seal)).value();
  EXPECT_EQ(back.epoch, seal.epoch);
  EXPECT_EQ(back.changes, seal.changes);
  EXPECT_EQ(back.incarnations, seal.incarnations);
  EXPECT_EQ(back.untagged, seal.untagged);
  EXPECT_EQ(back.new_runs, seal.new_runs);
}

TEST(Packed, SealsOfFormatsOneAndTwoStillRead) {
  const Bytes first("\x09\x01\x03\x04\x07", 5);
  EXPECT_THAT(decode<Seal>(first).value().changes, ElementsAre(Assignment{3, {2, 7}}));
  const Seal second = decode<Seal>(first + "\x01\x02\x05" + "\x01\x08" + "\x01\x06").value();
  EXPECT_EQ(second.epoch, Epoch(9));
  EXPECT_THAT(second.incarnations, ElementsAre(ServerIncarnation{ServerId(2), 5}));
  EXPECT_THAT(second.untagged, ElementsAre(8));
  EXPECT_THAT(second.new_runs, ElementsAre(ServerId(6)));
}

TEST(Packed, AMoveCostsLittleMoreThanItsRandomTag) {
  constexpr uint32_t kShards = 100'000;
  Random random(2);
  for (const auto& [one_in, most_bytes] : {std::pair(1U, 4.85), std::pair(100U, 6.1)}) {
    const Seal seal = random_moves(random, Epoch(1), kShards, one_in);
    EXPECT_LE(encode(seal).size(), most_bytes * seal.changes.size());
  }
}

TEST(Packed, AShardThatNoClientHasMovedCostsACheckpointUnderAByte) {
  constexpr uint32_t kShards = 100'000;
  Random random(3);
  Seal seal = random_moves(random, Epoch(1'000'000), kShards, 1);
  for (Assignment& change : seal.changes) change.value.tag = 0;
  Table table(kShards);
  table.apply(Change(seal));
  EXPECT_LT(table.snapshot().size(), kShards);
}

TEST(Packed, ACheckpointKeepsEveryColumn) {
  const Epoch far(uint64_t{7} << 32 | 5);
  Table table(300);
  table.apply(Change(Seal{.epoch = Epoch(3), .changes = {{0, {1, 9}}, {299, {4095, 0}}}}));
  table.apply(Change(Seal{.epoch = far, .changes = {{40, {2, 0}}}, .untagged = {40}}));
  Table copy(300);
  ASSERT_TRUE(copy.restore(table.snapshot()));
  EXPECT_THAT(copy.values(), ElementsAreArray(table.values()));
  EXPECT_EQ(copy.tenure_began(0), Epoch(3));
  EXPECT_EQ(copy.tenure_began(40), far);
  EXPECT_TRUE(copy.is_clients(40));
  EXPECT_FALSE(copy.is_clients(299));
  EXPECT_EQ(copy.values().held_by(4095), 1);
  EXPECT_EQ(copy.values().held_by(kNoPrimary), 297);
}

TEST(Packed, ASealOfFewBytesStillCountsItsMovesTowardsACheckpoint) {
  constexpr uint32_t kShards = 10'000;
  Seal seal{Epoch(1)};
  for (uint32_t index = 0; index < kShards; ++index) seal.changes.push_back({index, {3, 0}});
  const Bytes bytes = encode(Change(seal));
  Ledger ledger(kShards, {});
  ASSERT_TRUE(ledger.restore({}) && ledger.apply(bytes));
  EXPECT_LT(bytes.size(), kShards / 10);
  EXPECT_GE(ledger.work_in_bytes(), kShards * kBytesPerValue);
  ASSERT_TRUE(ledger.restore(ledger.snapshot()));
  EXPECT_EQ(ledger.work_in_bytes(), 0);
}

// A checksum keeps such bytes out. If it did not, they must still leave a table that works.
TEST(Packed, DamageIsRefusedOrLeavesASoundTable) {
  constexpr uint32_t kShards = 300;
  Random random(4);
  Table table(kShards);
  table.apply(Change(random_moves(random, Epoch(1), kShards, 8)));
  const Bytes state = table.snapshot();
  const Bytes seal = encode(Change(random_moves(random, Epoch(2), kShards, 8)));
  for (size_t bit = 0; bit < (state.size() + seal.size()) * 8; ++bit) {
    Bytes both = state + seal;
    both[bit / 8] = static_cast<char>(both[bit / 8] ^ 1 << bit % 8);
    table.restore(ByteView(both).substr(0, state.size()));
    table.apply(ByteView(both).substr(state.size()));
    std::map<int32_t, uint32_t> held;
    for (const Value value : table.values()) ++held[value.primary];
    for (const auto& [primary, count] : held) {
      ASSERT_TRUE(Rows::can_hold({primary}));
      ASSERT_EQ(table.values().held_by(primary), count);
    }
  }
  ASSERT_TRUE(table.restore(state));
  for (size_t size = 1; size < seal.size(); ++size) ASSERT_FALSE(table.apply(seal.substr(0, size)));
  // A checkpoint of format 3 ends with its rows, and here all that follows them is empty.
  const Bytes rows = encode(table.values());
  const size_t end_of_rows = state.rfind(rows) + rows.size();
  for (size_t size = 1; size < end_of_rows; ++size)
    ASSERT_FALSE(table.restore(state.substr(0, size)));
  ASSERT_TRUE(table.restore(state.substr(0, end_of_rows)));
}

}  // namespace
}  // namespace tenure::ownership
