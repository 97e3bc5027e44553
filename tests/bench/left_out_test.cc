#include "lab/bench/measure/left_out.h"

#include <gtest/gtest.h>

#include "bench/story.h"

namespace tenure::bench {
namespace {

std::vector<ServerId> servers(std::vector<uint32_t> ids) {
  return std::vector<ServerId>(ids.begin(), ids.end());
}

Interval ms(int64_t from, std::optional<int64_t> until = {}) {
  return {at_ms(from), until ? at_ms(*until) : kNever};
}

// One group, on memories 0 to 4.
class LeftOut : public ::testing::Test {
 protected:
  void away(std::vector<uint32_t> memories, Interval when, Loss loss = Loss::kNothing) {
    for (const ServerId memory : servers(memories)) log.absences.push_back({memory, when, loss});
  }
  Intervals result() { return left_out(log, 1).at(0); }

  FaultLog log{.memberships = {{kLongAgo, {servers({0, 1, 2, 3, 4})}}}};
};

TEST_F(LeftOut, AMinorityExcusesNothing) {
  away({0, 1, 5, 6}, ms(100), Loss::kData);
  EXPECT_EQ(result(), Intervals{});
}

TEST_F(LeftOut, AMajorityDoesUntilASecondAfterItIsBack) {
  away({0, 1}, ms(100));
  away({2}, ms(200, 700));
  EXPECT_EQ(result(), Intervals{ms(200, 1700)});
}

TEST_F(LeftOut, AMemoryThatHasJustReturnedDoesNotCountYet) {
  away({0, 1}, ms(100, 200));
  away({2}, ms(900));
  EXPECT_EQ(result(), Intervals{ms(900, 1200)});
}

TEST_F(LeftOut, AfterAPowerCutOfAMajorityAllMustBeBack) {
  away({0, 1, 2}, ms(100, 1000), Loss::kWitness);
  away({3}, ms(100, 5000));
  EXPECT_EQ(result(), Intervals{ms(100, 6000)});
}

TEST_F(LeftOut, OneMemoryThatLostDataThenStopsItForGood) {
  away({0, 1}, ms(100, 1000), Loss::kWitness);
  away({2}, ms(100, 1000), Loss::kData);
  EXPECT_EQ(result(), Intervals{ms(100)});
}

TEST_F(LeftOut, AMajorityOfVotesCarriesThoseThatLostData) {
  away({0, 1}, ms(100, 1000), Loss::kData);
  away({2}, ms(100, 3000));
  EXPECT_EQ(result(), Intervals{ms(100, 4000)});
}

TEST_F(LeftOut, MemoriesThatAreWipedInTurnAreRefilled) {
  for (const uint32_t memory : {0, 1, 2, 3, 4}) {
    away({memory}, ms(memory * 2000, memory * 2000 + 700), Loss::kData);
  }
  EXPECT_EQ(result(), Intervals{});
}

TEST_F(LeftOut, AMemoryThatWasReplacedNoLongerMatters) {
  away({0}, ms(100));
  log.memberships.push_back({at_ms(5000), {servers({5, 1, 2, 3, 4})}});
  away({1, 2}, ms(6000));
  EXPECT_EQ(result(), Intervals{});
}

TEST(Intervals, MergeAndSubtract) {
  const Intervals all = merged({ms(5, 9), ms(0, 3), ms(3, 4), ms(6, 7), ms(11, 11), ms(20)});
  EXPECT_EQ(all, (Intervals{ms(0, 4), ms(5, 9), ms(20)}));
  EXPECT_EQ(without(all, {ms(1, 2), ms(3, 6), ms(30)}),
            (Intervals{ms(0, 1), ms(2, 3), ms(6, 9), ms(20, 30)}));
  EXPECT_EQ(first_gap(all, at_ms(5)), at_ms(9));
  EXPECT_EQ(first_gap(all, at_ms(4)), at_ms(4));
}

}  // namespace
}  // namespace tenure::bench
