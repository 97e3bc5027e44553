#include "ownership/seal.h"

#include <gmock/gmock.h>

#include <set>

#include "ownership/draws.h"

namespace tenure::ownership {
namespace {

using testing::Each;
using testing::ElementsAre;

class SealTest : public testing::Test {
 protected:
  // Every shard starts on server 0.
  void SetUp() override { seal(); }

  void seal(const std::vector<Assignment>& proposals = {}, uint64_t epochs = 1) {
    const Servers servers{.lives = lives, .incarnations = incarnations};
    table.apply(make_seal(table, {table.settled() + epochs, {proposals}, servers}));
  }
  std::vector<int32_t> primaries() const {
    std::vector<int32_t> primaries;
    for (const Value value : table.values()) primaries.push_back(value.primary);
    return primaries;
  }

  Table table{4, draw_with({{0, 1, 2}, {0, 2, 1}, {0, 1, 2}, {0, 2, 1}})};
  std::vector<Life> lives{4, Life::kAlive};
  std::vector<uint32_t> incarnations{1, 1, 1, 1};
};

TEST_F(SealTest, TheFirstEpochGoesByPreference) { EXPECT_THAT(primaries(), Each(0)); }

TEST_F(SealTest, TheFirstProposalWithALivePrimaryWins) {
  lives[1] = Life::kDead;
  seal({{0, {1, 10}}, {0, {2, 20}}, {0, {0, 30}}});
  EXPECT_EQ(table.values()[0], (Value{2, 20}));
}

TEST_F(SealTest, AnUnchangedValueKeepsItsTagAndIsNotStored) {
  seal({{0, {1, 10}}});
  seal();
  EXPECT_EQ(table.values()[0], (Value{1, 10}));
  EXPECT_TRUE(table.moves_in(table.settled()).empty());
}

TEST_F(SealTest, ADeadPrimarysShardsAreSpreadAndLoseTheirTags) {
  seal({{0, {0, 10}}});
  lives[0] = Life::kDead;
  seal();
  EXPECT_THAT(table.values(), ElementsAre(Value{1, 0}, Value{2, 0}, Value{1, 0}, Value{2, 0}));
}

TEST_F(SealTest, WithoutCandidatesAnyLiveServerTakesItsShare) {
  table.apply(NewLists{1, {{0, {}}, {1, {}}, {2, {}}, {3, {}}}});
  lives[0] = lives[2] = Life::kDead;
  seal();
  EXPECT_THAT(primaries(), ElementsAre(1, 3, 1, 3));
}

TEST_F(SealTest, ADoubtfulServerKeepsItsShardsButGainsNone) {
  lives[0] = lives[1] = Life::kDoubtful;
  seal();
  EXPECT_THAT(primaries(), Each(0));
  lives[0] = Life::kDead;
  seal();
  EXPECT_THAT(primaries(), Each(2));
}

TEST_F(SealTest, AShardHasNoPrimaryUntilACandidateIsBack) {
  lives = {Life::kDead, Life::kDead, Life::kDead, Life::kAlive};
  seal();
  EXPECT_THAT(primaries(), Each(kNoPrimary));
  lives[2] = Life::kAlive;
  seal();
  EXPECT_THAT(primaries(), Each(2));
}

TEST_F(SealTest, AValueDecidedAtOnceStandsThoughItsPrimaryDies) {
  table.apply(std::vector<Early>{{Epoch(2), {{0, {1, 10}}, {0, {2, 20}}}}});
  lives[1] = Life::kDead;
  seal({{0, {2, 30}}});
  EXPECT_EQ(table.values()[0], (Value{1, 10}));
  seal();
  EXPECT_EQ(table.values()[0], (Value{0, 0}));
}

TEST_F(SealTest, AValueDecidedForASkippedEpochCarriesOn) {
  table.apply(std::vector<Early>{{Epoch(3), {{0, {1, 10}}}}});
  seal({}, 5);
  EXPECT_EQ(table.values()[0], (Value{1, 10}));
}

TEST_F(SealTest, AServerThatRestartedDuringALossKeepsNoTagAndIsRenewedOnce) {
  seal({{0, {1, 10}}, {1, {2, 20}}});
  table.write_off(Epoch(5), /*withholds_all=*/false);
  incarnations[1] = 2;
  seal();
  EXPECT_EQ(table.values()[0], (Value{1, 0}));
  EXPECT_EQ(table.values()[1], (Value{2, 20}));
  EXPECT_FALSE(table.is_new_incarnation(ServerId(1), incarnations));
}

TEST_F(SealTest, ButAValueFromAfterTheLossKeepsItsTagThoughTheFirstSealIsLate) {
  seal({{0, {2, 10}}});
  table.write_off(Epoch(5), /*withholds_all=*/false);
  incarnations[1] = 2;
  table.apply(std::vector<Early>{{Epoch(6), {{0, {1, 42}}}}});
  seal({}, 7);
  EXPECT_EQ(table.values()[0], (Value{1, 42}));
}

TEST(Candidates, StandInDifferentRacks) {
  std::vector<RackId> racks;
  for (uint32_t server = 0; server < 12; ++server) racks.emplace_back(server % 3);
  const Candidates candidates(racks, 3, 1);
  for (uint32_t shard = 0; shard < 1000; ++shard) {
    std::set<RackId> seen;
    for (const ServerId server : candidates.of(shard)) seen.insert(racks[server.value]);
    ASSERT_EQ(seen.size(), 3);
  }
}

}  // namespace
}  // namespace tenure::ownership
