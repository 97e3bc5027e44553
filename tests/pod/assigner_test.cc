#include "pod/deciding/assigner.h"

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
  void apply(const ownership::Change& change) { ASSERT_TRUE(table.apply(encode(change))); }
  void seal(Epoch epoch) { apply(assigner.seal(epoch, {})); }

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

TEST_F(AssignerTest, ALateSealPassesOverNoEpochOfAPrimaryThatAListHasDropped) {
  seal(Epoch(1));
  const int32_t first = table.values()[0].primary;
  apply(std::vector<ownership::Early>{{Epoch(4), {{0, {first + 1, 7}}}}});
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(9));

  apply(ownership::NewLists{1, {{0, {ServerId(first)}}}});
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(5));
  seal(Epoch(4));
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(5));
  seal(Epoch(5));
  EXPECT_EQ(table.values()[0].primary, first);
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(9));
}

// A removal now waits for such a value, but a log of 0.4.0 can hold both records.
TEST_F(AssignerTest, ALateSealPassesOverNoEpochOfARemovedPrimary) {
  seal(Epoch(1));
  const int32_t removed = table.values()[0].primary;
  apply(std::vector<ownership::Early>{{Epoch(4), {{0, {removed, 7}}}}});
  apply(
      ownership::Roster{1, layout.servers(), {{ServerId(removed), ownership::Standing::kRemoved}}});
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(2));
  seal(Epoch(2));
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(5));
  seal(Epoch(4));
  EXPECT_EQ(table.values()[0].primary, removed);
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(5));
  seal(Epoch(5));
  EXPECT_NE(table.values()[0].primary, removed);
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(9));
}

// An earlier leader had a newer map. It drained server 3, gave shard 0 a list, added two shards and
// gave the first of those to server 5.
class AssignerWithAnOldMap : public AssignerTest {
 protected:
  AssignerWithAnOldMap() {
    seal(Epoch(1));
    apply(ownership::Roster{1, layout.servers(), {{ServerId(3), ownership::Standing::kDrained}}});
    apply(ownership::NewLists{1, {{0, {ServerId(3), ServerId(4)}}}});
    apply(ownership::Growth{known + 2});
    apply(ownership::Seal{Epoch(2), {{0, {}}, {known, {5, 0}}}});
    EXPECT_TRUE(table.restore(table.snapshot()));
  }
};

TEST_F(AssignerWithAnOldMap, GivesAVacancyToNoDrainedServer) {
  seal(Epoch(3));
  EXPECT_EQ(table.values()[0].primary, 4);
  EXPECT_EQ(std::ranges::count(table.values(), 3, &ownership::Value::primary), 0);
}

TEST_F(AssignerWithAnOldMap, JudgesProposalsByTheLog) {
  apply(std::vector<ownership::NewSet>{{1, {ServerId(3), ServerId(5)}}});
  const std::vector<ownership::Assignment> proposals{{0, {3, 7}}, {0, {5, 7}}, {0, {4, 7}},
                                                     {1, {3, 7}}, {1, {4, 7}}, {1, {5, 7}}};
  apply(assigner.seal(Epoch(3), {proposals}));
  seal(Epoch(4));
  EXPECT_EQ(table.values()[0], (ownership::Value{4, 7}));
  EXPECT_EQ(table.values()[1], (ownership::Value{5, 7}));
}

TEST_F(AssignerWithAnOldMap, KeepsWhatAProposalHasWonThroughALateSeal) {
  const std::vector<ownership::Assignment> proposals{{0, {4, 7}}};
  apply(std::vector{assigner.winners(Epoch(4), {proposals})});
  while (table.settled() < Epoch(9)) seal(assigner.next_seal(Epoch(9)));
  EXPECT_EQ(table.values()[0], proposals[0].value);
}

TEST_F(AssignerWithAnOldMap, TakesAShardFromAPrimaryThatItsSetLeavesOut) {
  apply(std::vector<ownership::NewSet>{{known, {ServerId(6)}}});
  EXPECT_EQ(assigner.next_seal(Epoch(9)), Epoch(3));
  seal(Epoch(3));
  EXPECT_EQ(table.values()[known].primary, 6);
}

TEST_F(AssignerWithAnOldMap, GivesADrainedServerNotEvenAShardThatHasNoOther) {
  apply(std::vector<ownership::NewSet>{{known, {ServerId(3)}},
                                       {known + 1, {ServerId(3), ServerId(4)}}});
  seal(Epoch(3));
  EXPECT_EQ(table.values()[known].primary, ownership::kNoPrimary);
  EXPECT_EQ(table.values()[known + 1].primary, 4);
}

TEST_F(AssignerWithAnOldMap, GivesARemovedServerNothingThoughItLives) {
  apply(ownership::Roster{2, layout.servers(), {{ServerId(3), ownership::Standing::kRemoved}}});
  apply(std::vector<ownership::NewSet>{{known, {ServerId(3)}}});
  seal(Epoch(3));
  EXPECT_EQ(table.values()[known].primary, ownership::kNoPrimary);
}

TEST_F(AssignerWithAnOldMap, LetsAValueAtOnceStandThroughALateSeal) {
  apply(std::vector<ownership::Early>{{Epoch(4), {{known, {6, 7}}}}});
  while (table.settled() < Epoch(9)) seal(assigner.next_seal(Epoch(9)));
  EXPECT_EQ(table.values()[known].primary, 6);
}

TEST_F(AssignerWithAnOldMap, PlacesAShardThatItsMapLacksByItsList) {
  apply(ownership::NewLists{1, {{known + 1, {ServerId(7), ServerId(2)}}}});
  seal(Epoch(3));
  EXPECT_EQ(table.values()[known].primary, 5);
  EXPECT_EQ(table.values()[known + 1].primary, 7);
}

}  // namespace
}  // namespace tenure::pod
