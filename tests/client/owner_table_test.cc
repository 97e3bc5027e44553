#include "client/owner_table.h"

#include <gmock/gmock.h>

namespace tenure::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int32_t kP = 4;
constexpr int32_t kQ = 5;

// Of shard 0, in the only group. Without a primary, it lists nothing.
template <typename Message>
Message news(uint64_t epoch, std::optional<int32_t> primary = {}, uint32_t tag = 0) {
  Message message;
  message.set_epoch(epoch);
  if (!primary) return message;
  message.add_shards(0);
  message.add_primaries(*primary);
  message.add_tags(tag);
  return message;
}
v1::Settled settled(auto... fields) { return news<v1::Settled>(fields...); }
v1::Failover failover(auto... fields) { return news<v1::Failover>(fields...); }

TEST(OwnerTable, ATenureKeepsItsTokenAsEpochsPassAndTagsChange) {
  OwnerTable table;
  EXPECT_THAT(table.apply(settled(3, kP)), ElementsAre(0));
  EXPECT_THAT(table.apply(settled(4, kP, 9)), IsEmpty());
  EXPECT_THAT(table.apply(settled(5)), IsEmpty());
  EXPECT_EQ(table.owner(0), (Owner{.primary = kP, .tag = 9, .epoch = 5, .since = 3}));
}

TEST(OwnerTable, ANumberThatNoShardHasHasNoOwner) {
  OwnerTable table;
  table.apply(settled(3, kP));
  v1::Failover death = failover(4, -1);
  death.add_vacant(0);
  EXPECT_THAT(table.apply(death), ElementsAre(0));
  EXPECT_EQ(table.owner(0), std::nullopt);
  EXPECT_THAT(table.apply(failover(5, -1)), ElementsAre(0));
  EXPECT_EQ(table.owner(0), (Owner{.primary = -1, .epoch = 5, .since = 5}));
}

TEST(OwnerTable, ARenewalBeginsOneTenureWhetherOrNotItsFailoverCame) {
  for (const bool has_failover : {false, true}) {
    OwnerTable table(kP);
    table.apply(settled(3, kP));
    v1::Settled renewal = settled(4, kP);
    renewal.add_renewed(0);
    const size_t told_early = has_failover ? table.apply(failover(4, kP)).size() : 0;
    EXPECT_EQ(told_early + table.apply(renewal).size(), 1);
    EXPECT_EQ(table.owner(0), (Owner{.primary = kP, .epoch = 4, .since = 4}));
  }
}

TEST(OwnerTable, TheHighestEpochWinsInWhateverOrderAndHoweverOftenItIsTold) {
  enum Step { kToQ, kBackToP, kSettle };
  for (const std::optional<int32_t> filter : {std::optional<int32_t>(), std::optional(kP)}) {
    std::vector steps{kToQ, kToQ, kBackToP, kBackToP, kSettle, kSettle};
    do {
      OwnerTable table(filter);
      table.apply(settled(7, kP));
      size_t tenures_of_nine = 0;
      for (const Step step : steps) {
        const uint64_t next = table.settled() + 1;
        const auto told = step == kSettle ? table.apply(settled(next, next == 8 ? kQ : kP))
                          : step == kToQ  ? table.apply(failover(8, kQ))
                                          : table.apply(failover(9, kP));
        const bool is_nine = table.owner(0) && table.owner(0)->since == 9;
        if (is_nine) tenures_of_nine += told.size();
        EXPECT_EQ(is_nine, tenures_of_nine > 0) << "it went back";
      }
      EXPECT_EQ(table.owner(0), (Owner{.primary = kP, .epoch = 9, .since = 9}));
      EXPECT_EQ(tenures_of_nine, 1);
    } while (std::ranges::next_permutation(steps).found);
  }
}

TEST(OwnerTable, AFailoverToTheSameServerBeginsATenureEvenAfterItsEpochHasSettled) {
  OwnerTable table(kP);
  table.apply(settled(7, kP));
  table.apply(settled(8));
  table.apply(settled(9, kP, 1));
  EXPECT_THAT(table.apply(failover(8, kP)), ElementsAre(0));
  EXPECT_EQ(table.owner(0), (Owner{.primary = kP, .tag = 1, .epoch = 9, .since = 8}));
}

TEST(OwnerTable, AServerDoesNotHoldWhatItsFirstListLeavesOut) {
  OwnerTable table(kP);
  table.apply(failover(8, kP));
  EXPECT_THAT(table.apply(settled(9)), ElementsAre(0));
  EXPECT_THAT(table.apply(failover(8, kP)), IsEmpty());
  EXPECT_THAT(table.apply(failover(9, kP)), IsEmpty());
  EXPECT_EQ(table.owner(0), std::nullopt);
}

TEST(OwnerTable, EpochsThatWereMissedEndEveryTenure) {
  OwnerTable table(kP);
  table.apply(settled(7, kP));
  table.restart();
  EXPECT_THAT(table.apply(settled(8, kP)), ElementsAre(0)) << "its failover may have been missed";
  table.restart();
  EXPECT_THAT(table.apply(settled(20, kP)), ElementsAre(0));
  EXPECT_EQ(table.owner(0)->since, 20);
  table.restart();
  EXPECT_THAT(table.apply(settled(21)), ElementsAre(0));
  EXPECT_EQ(table.owner(0), std::nullopt);
}

}  // namespace
}  // namespace tenure::client
