#include "pod/serving/tenures.h"

#include <gtest/gtest.h>

#include "base/planted.h"
#include "pod/deciding/listings.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

// A shard fails over to this server and on to another, and only then does the first epoch settle.
size_t events_after_two_hops() {
  const TenureNews gain{.kind = TenureNews::Kind::kGained, .shard = 7, .epoch = Epoch(5)};
  const TenureNews loss{.kind = TenureNews::Kind::kLost, .shard = 7, .epoch = Epoch(6)};
  const ownership::Candidates draw({}, 0, 0);
  Tenures tenures(draw);
  tenures.take(std::vector{gain, loss}, /*map_version=*/1);
  tenures.note_unsettled(Epoch(5));
  tenures.take(std::vector{gain}, /*map_version=*/1);
  tenures.note_unsettled(Epoch(6));
  ServeEvents events;
  tenures.tell(events, {});
  return events.size();
}

TEST(UnguardedTenures, ALateSealGivesBackAShardThatHasMovedOn) {
  EXPECT_EQ(events_after_two_hops(), 0);
  planted_bug = Bug::kServeLastNewsWins;
  EXPECT_EQ(events_after_two_hops(), 1);
  planted_bug = Bug::kNone;
}

// Row 0 goes from server 1 to server 2, and then to server 3, which changes its set. Only then does
// server 2 ask for the first of those epochs.
size_t sets_told_to_past_primary() {
  const Layout layout = Layout::make(shape_of(5)).value();
  ownership::Table table(1);
  for (const int32_t primary : {1, 2, 3})
    table.apply(ownership::Seal{table.settled() + 1, {{0, {primary}}}});
  table.apply(std::vector{ownership::NewSet{0, {ServerId(3)}}});
  TenurePageWriter writer(layout, table, std::array{2}, Epoch());
  uint64_t effort = 0;
  list_tenures(table, Topic::changes(Epoch(2)), writer, effort);
  return writer.count_sets();
}

TEST(UnguardedTenures, ALatePageGivesAPastPrimaryTheSetOfItsSuccessor) {
  EXPECT_EQ(sets_told_to_past_primary(), 0);
  planted_bug = Bug::kServeTellsLaterSet;
  EXPECT_EQ(sets_told_to_past_primary(), 1);
  planted_bug = Bug::kNone;
}

}  // namespace
}  // namespace tenure::pod
