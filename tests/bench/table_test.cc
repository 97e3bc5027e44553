// How the library's table and the servers' own lists are timed, and how the table is checked.

#include <gmock/gmock.h>

#include "bench/story.h"

namespace tenure::bench {
namespace {

Geometry pod_with_every_kind_of_client() {
  Geometry geometry = tiny_pod();
  geometry.has_table = geometry.has_server_watchers = true;
  return geometry;
}

class Tables : public ::testing::Test, protected Story {
 protected:
  Tables() : Story(pod_with_every_kind_of_client()) {
    table(0, 1, 201, {{0, {0, 0}}, {1, {2, 0}}});
    table(1, 1, 201, {{0, {1, 0}}, {1, {3, 0}}});
    for (uint32_t server = 0; server < 4; ++server) hand(server, 1, server);
  }

  void table(uint32_t group, uint64_t settled, int64_t usable_ms,
             std::vector<TableChange::Entry> entries = {}) {
    tell(TableChange{GroupId(group), Epoch(settled), at_ms(usable_ms), std::move(entries)});
  }
  void hand(uint32_t server, uint64_t epoch, uint32_t shard) {
    tell(Handed{ServerId(server), {{GroupId(shard % 2), Epoch(epoch), 1}}, {shard}});
  }
};

TEST_F(Tables, EachKindOfClientHasItsOwnFailoverTime) {
  at(250).kill({0});
  at(300).fail_over(2, 0, {1, 0});
  at(320);
  hand(1, 2, 0);
  at(390);
  table(0, 1, 310, {{0, {1, 0}, Epoch(2)}});
  at(401).settle(2, {{0, {1, 0}}});
  const Report report = finish();
  EXPECT_EQ(report.failover_by_watch_ms()->max, 50);
  EXPECT_EQ(report.failover_ms()->max, 60);
  EXPECT_EQ(report.failover_at_servers_ms()->max, 70);
  EXPECT_THAT(report.violations.examples(), testing::IsEmpty());
}

TEST_F(Tables, AFailoverThatOnlyAWatchHasSeenIsUnfinished) {
  at(250).kill({0});
  at(300).fail_over(2, 0, {1, 0});
  const FaultReport fault = at(390).finish().faults.at(0);
  EXPECT_FALSE(fault.failover->finished);
  EXPECT_FALSE(fault.failover_at_servers->finished);
}

TEST_F(Tables, AValueThatShouldHaveChangedIsAViolationWhoeverHearsFirst) {
  at(401);
  table(0, 2, 401);
  settle(2, {{0, {1, 0}}, {1, {2, 0}}});
  table(1, 2, 401);
  EXPECT_EQ(finish().violations.count(Rule::kAgreement), 2);
}

TEST_F(Tables, AFailoverToAnotherHeirIsAViolationThoughTheSealMendsIt) {
  at(300);
  table(0, 1, 300, {{0, {2, 0}, Epoch(2)}});
  at(401).settle(2, {{0, {1, 0}}});
  table(0, 2, 401, {{0, {1, 0}}});
  EXPECT_EQ(finish().violations.count(Rule::kAgreement), 1);
}

TEST_F(Tables, GoingBackIsAViolation) {
  at(300);
  table(0, 1, 300, {{0, {1, 0}, Epoch(2)}});
  table(0, 1, 300, {{0, {0, 0}}});
  at(401).settle(2, {{0, {1, 0}}});
  table(1, 2, 401);
  table(1, 1, 401);
  EXPECT_EQ(finish().violations.count(Rule::kFreshness), 2);
}

}  // namespace
}  // namespace tenure::bench
