#include "pod/leading/assigner.h"

#include <gtest/gtest.h>

#include "pod/passing_time.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

class AssignerTest : public PassingTime {
 protected:
  AssignerTest() {
    for (ServerId id; id.value < layout.servers(); ++id) membership.take({id, {clock.time(), 7}});
  }
  void seal(Epoch epoch) { table.apply(ownership::Change(assigner.seal(epoch, {}))); }

  const Tuning tuning{};
  const Context context{layout, tuning, clock, self, 1};
  Membership membership{layout, pace, clock, self, 1};
  DaemonRuns runs;
  const DaemonMonitor daemons{layout, tuning, clock, membership, self, runs};
  Eligibility eligibility{layout, tuning, membership, daemons};
  const GroupId group{0};
  const uint32_t known = layout.shards_in(group);
  ownership::Table table{known};
  uint64_t effort = 0;
  Assigner assigner{context, membership, eligibility, group, table, effort};
};

TEST_F(AssignerTest, ALateSealPassesOverNoEpochOfAPrimaryThatTheMapHasDropped) {
  seal(Epoch(1));
  const int32_t first = table.values()[0].primary;
  table.apply(ownership::Change(std::vector<ownership::Early>{{Epoch(4), {{0, {first + 1, 7}}}}}));
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(9));

  PodMap map = layout.map();
  map.candidates = map.candidates.with(std::vector<ownership::Choice>{{0, {ServerId(first)}}});
  layout = layout.with(std::move(map)).value();
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(5));
  seal(Epoch(4));
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(5));
  seal(Epoch(5));
  EXPECT_EQ(table.values()[0].primary, first);
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(9));
}

TEST_F(AssignerTest, ByTheLogsExtractOfANewerMapAVacancyGoesToNoDrainedServer) {
  seal(Epoch(1));
  const std::vector<ownership::Choice> lists{{0, {ServerId(3), ServerId(4)}}};
  const ownership::MapExtract extract{{ServerId(3)}, ownership::Choices().with(lists)};
  table.apply(ownership::Change(ownership::MapVersion{1, extract}));
  table.apply(ownership::Change(ownership::Seal{Epoch(2), {{0, {}}}}));
  ASSERT_TRUE(table.restore(table.snapshot()));
  seal(Epoch(3));
  EXPECT_EQ(table.values()[0].primary, 4);
}

// Shard 0 has a list in the extract, and the next a set. Server 3 is drained.
TEST_F(AssignerTest, TheLogsExtractOfANewerMapJudgesProposals) {
  seal(Epoch(1));
  const std::vector<ownership::Choice> lists{{0, {ServerId(3), ServerId(4)}}};
  const ownership::MapExtract extract{{ServerId(3)}, ownership::Choices().with(lists)};
  table.apply(ownership::Change(std::vector<ownership::NewSet>{{1, {ServerId(3), ServerId(5)}}}));
  table.apply(ownership::Change(ownership::MapVersion{1, extract}));
  const std::vector<ownership::Assignment> proposals{{0, {3, 7}}, {0, {5, 7}}, {0, {4, 7}},
                                                     {1, {3, 7}}, {1, {4, 7}}, {1, {5, 7}}};
  table.apply(ownership::Change(assigner.seal(Epoch(2), {proposals})));
  seal(Epoch(3));
  EXPECT_EQ(table.values()[0], (ownership::Value{4, 7}));
  EXPECT_EQ(table.values()[1], (ownership::Value{5, 7}));

  table.apply(ownership::Change(ownership::MapVersion{2}));
  EXPECT_TRUE(assigner.winners(Epoch(4), {proposals}).values.empty());
}

TEST_F(AssignerTest, ALateSealKeepsWhatAProposalHasWonByTheLogsExtract) {
  seal(Epoch(1));
  const ownership::Value value{(table.values()[0].primary + 1) % 8, 7};
  const std::vector<ownership::Choice> lists{{0, {}}};
  const ownership::MapExtract extract{{}, ownership::Choices().with(lists)};
  table.apply(ownership::Change(ownership::MapVersion{1, extract}));
  const std::vector<ownership::Assignment> proposals{{0, value}};
  table.apply(ownership::Change(std::vector{assigner.winners(Epoch(4), {proposals})}));
  while (table.settled() < Epoch(9)) seal(assigner.next_seal(Epoch(9)));
  EXPECT_EQ(table.values()[0], value);
}

// In either format.
class AssignerWithAnOldMap : public AssignerTest, public testing::WithParamInterface<uint32_t> {
 protected:
  // An earlier leader has added two shards by a newer map, and given the first to server 5.
  AssignerWithAnOldMap() {
    PodMap map = layout.map();
    map.format = GetParam();
    layout = layout.with(std::move(map)).value();
    seal(Epoch(1));
    if (GetParam() >= 2) table.apply(ownership::Change(ownership::MapVersion{1}));
    table.apply(ownership::Change(ownership::Growth{known + 2}));
    table.apply(ownership::Change(ownership::Seal{Epoch(2), {{known, {5, 0}}}}));
  }
};

INSTANTIATE_TEST_SUITE_P(Format, AssignerWithAnOldMap, testing::Values(1, 2));

TEST_P(AssignerWithAnOldMap, TakesAShardFromAPrimaryThatItsSetLeavesOut) {
  table.apply(ownership::Change(std::vector<ownership::NewSet>{{known, {ServerId(3)}}}));
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(3));
  seal(Epoch(3));
  EXPECT_NE(table.values()[known].primary, 5);
}

// Of two, the missing map may have drained one. A log of format 1 says nothing of that.
TEST_P(AssignerWithAnOldMap, GivesAShardToTheOnlyServerLeftInItsSet) {
  table.apply(ownership::Change(std::vector<ownership::NewSet>{
      {known, {ServerId(3)}}, {known + 1, {ServerId(3), ServerId(4)}}}));
  seal(Epoch(3));
  EXPECT_EQ(table.values()[known].primary, 3);
  EXPECT_EQ(table.values()[known + 1].primary, GetParam() == 1 ? 3 : ownership::kNoPrimary);
}

TEST_P(AssignerWithAnOldMap, LetsAValueAtOnceStandThroughALateSeal) {
  table.apply(ownership::Change(std::vector<ownership::NewSet>{{known + 1, {}}}));
  table.apply(ownership::Change(std::vector<ownership::Early>{{Epoch(4), {{known, {6, 7}}}}}));
  while (table.settled() < Epoch(9)) seal(assigner.next_seal(Epoch(9)));
  EXPECT_EQ(table.values()[known].primary, 6);
}

TEST_P(AssignerWithAnOldMap, PlacesNoShardThatItsMapHasYetToHearOfHoweverLongThatTakes) {
  pass(tuning.patience * 3);
  for (ServerId id; id.value < layout.servers(); ++id) membership.take({id, {clock.time(), 7}});
  seal(Epoch(3));
  EXPECT_NE(table.values()[0].primary, ownership::kNoPrimary);
  EXPECT_EQ(table.values()[known].primary, 5);
  EXPECT_EQ(table.values()[known + 1].primary, ownership::kNoPrimary);
  EXPECT_TRUE(
      assigner.failovers([](Epoch) { return Assigner::Proposals(); }, Epoch(9)).moves.empty());
}

}  // namespace
}  // namespace tenure::pod
