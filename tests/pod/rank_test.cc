#include "pod/leading/rank.h"

#include <gmock/gmock.h>

namespace tenure::pod {
namespace {

using consensus::Ballot;

TEST(Rank, PutsMembersThatReachTheMemoriesFirstAndAmongThemWhoeverLeadsMost) {
  std::vector<Contender> all{{.process = ServerId(0), .is_blind = true, .claims = 8},
                             {.process = ServerId(9), .is_outsider = true, .claims = 8},
                             {.process = ServerId(1), .standing = Standing::kDrained, .order = 1},
                             {.process = ServerId(3), .order = 3},
                             {.process = ServerId(2), .order = 2},
                             {.process = ServerId(4), .claims = 1, .order = 4},
                             {.process = ServerId(5), .claims = 7, .order = 5}};
  sort_by_rank(all);
  std::vector<uint32_t> order;
  for (const Contender& any : all) order.push_back(any.process.value);
  EXPECT_THAT(order, testing::ElementsAre(5, 4, 2, 3, 1, 9, 0));
}

// Process 2 looks at one group.
class TurnTest : public testing::Test {
 protected:
  static constexpr uint32_t kNobody = 99;

  // Returns how long it has yet to wait. The processes are given by rank.
  Duration see(std::initializer_list<uint32_t> present, uint32_t holder, bool is_stalled = false) {
    std::vector<Contender> ranked;
    for (const uint32_t id : present) {
      Contender& any = ranked.emplace_back(Contender{.process = ServerId(id), .run = run});
      any.is_outsider = id >= 8;
      any.is_unproven = is_unproven && id == holder;
      any.is_stalled = is_stalled && id == holder;
      if (id == holder) any.claim = consensus::make_ballot(run, any.process);
    }
    turn.see(ranked, sync_time, has_waited, now);
    return turn.comes_at() == kNever ? Duration::max() : turn.comes_at() - now;
  }
  void take_over_needlessly(int times) {
    see({0, 1, 2}, 0);
    for (int i = 0; i < times; ++i) i % 2 ? see({0, 1, 2}, 0) : see({1, 0, 2}, 1);
  }

  const Pace pace{Tuning()};
  Instant now{1h};
  Turn turn{pace, ServerId(2), now};
  Duration sync_time{};
  uint32_t run = 1;
  bool is_unproven = false;
  bool has_waited = false;
};

TEST_F(TurnTest, NeverComesWhileAHigherRankKeepsTheGroupInOrder) {
  see({0, 1, 2}, 1);
  now += 1h;
  EXPECT_EQ(see({0, 1, 2}, 1), Duration::max());
}

TEST_F(TurnTest, WaitsOnlyForTheRanksOfThoseWhoArePresent) {
  see({0, 1, 3, 2}, 0);
  EXPECT_EQ(see({1, 3, 2}, kNobody), pace.rank_step * 2);
  now += 1ms;
  EXPECT_EQ(see({3, 2}, kNobody), pace.rank_step - 1ms);
  EXPECT_LE(see({2}, kNobody), 0ns);
}

TEST_F(TurnTest, HoldersThatDecideNothingMoveTheRanksUpHoweverLongTheyLast) {
  for (const Duration life : {pace.beat, pace.timeout, pace.timeout * 100}) {
    is_unproven = true;
    for (const int rank : {2, 1, 0, 2, 1}) {
      ++run;
      see({0, 1, 2}, 0);
      now += life;
      EXPECT_EQ(see({0, 1, 2}, 0), Duration::max());
      EXPECT_EQ(see({0, 1, 2}, kNobody), pace.rank_step * rank);
    }
    is_unproven = false;
    see({0, 1, 2}, 0);
    EXPECT_EQ(see({0, 1, 2}, kNobody), pace.rank_step * 2);
  }
}

TEST_F(TurnTest, TheWaitBeginsAnewIfTheHolderWasOnlyLateOrWasThisProcess) {
  for (const uint32_t holder : {0, 0, 2}) {
    see({0, 1, 2}, holder);
    EXPECT_EQ(see({1, 2}, kNobody), pace.rank_step + pace.suspicion * (holder == 2));
    now += pace.beat;
  }
}

TEST_F(TurnTest, AVisitorDoesNotGoByItsFirstSightOfAVacancy) {
  has_waited = true;
  EXPECT_EQ(see({1, 3, 2}, kNobody), pace.rank_step);
  now += pace.beat;
  EXPECT_EQ(see({0, 1, 3, 2}, 0), Duration::max());
}

TEST_F(TurnTest, AStalledHolderHasNoRank) {
  EXPECT_EQ(see({0, 2, 1}, 0, true), 0ns);
  EXPECT_EQ(see({0, 1, 2}, 0, true), pace.rank_step);
}

TEST_F(TurnTest, EachHolderGetsAWaitOfItsOwn) {
  see({0, 1, 3, 2}, 0, true);
  now += 1min;
  EXPECT_GT(see({0, 1, 3, 2}, 1, true), pace.rank_step);
}

TEST_F(TurnTest, ALowerRankIsReplacedWithoutHasteAndThatIsNotNeedless) {
  EXPECT_EQ(see({2, 9}, 9), pace.handover);
  see({2, 9}, 2);
  EXPECT_EQ(see({2, 9}, kNobody), 0ns);
}

TEST_F(TurnTest, NeedlessTakeoversDoubleTheMarginUntilACalm) {
  take_over_needlessly(2);
  EXPECT_EQ(see({2}, kNobody), pace.suspicion * 3);
  see({0, 2}, 0);
  now += pace.calm;
  EXPECT_EQ(see({2}, kNobody), 0ns);
}

TEST_F(TurnTest, TheMarginGrowsFurtherForALiveLeaderThanForOneThatIsGone) {
  take_over_needlessly(40);
  EXPECT_EQ(see({2}, kNobody), pace.longest_vacancy);
  EXPECT_EQ(see({0, 2}, 0, true), pace.longest_margin);
}

TEST_F(TurnTest, AVerdictEndsTheMarginAndKeepsTheRanksApart) {
  take_over_needlessly(40);
  see({1, 2}, kNobody);
  now += pace.timeout * 2;
  turn.note_deaths([](ServerId id) { return id == ServerId(0); }, now);
  EXPECT_EQ(see({1, 2}, kNobody), pace.rank_step);
}

TEST_F(TurnTest, ReplacingOneThatIsFoundDeadIsNotNeedlessThoughItReturns) {
  see({0, 1, 2}, 0);
  see({1, 2}, 1);
  turn.note_deaths([](ServerId id) { return id == ServerId(0); }, now);
  see({1, 0, 2}, 1);
  EXPECT_EQ(see({2}, kNobody), 0ns);
}

TEST_F(TurnTest, OnSlowDisksALeaderMayBeLateByOneSync) {
  sync_time = 100ms;
  EXPECT_EQ(see({2}, kNobody), sync_time - pace.suspicion);
}

}  // namespace
}  // namespace tenure::pod
