#include <gmock/gmock.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

using memory::Region;
using testing::ElementsAre;
using testing::HasSubstr;

// Three members with some history, and two spares.
class RoomTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.take_over());
    ASSERT_TRUE(a.append("oldest"));
    for (int word = 0; word < 20; ++word) {
      ASSERT_TRUE(a.append(Bytes(1000, 'x')));
      a.keep_house();
    }
  }
  void set_room(uint32_t id, uint64_t free_bytes, bool is_short) {
    cell.store(id).set_free_bytes(free_bytes);
    cell.store(id).set_short_of_room(is_short);
  }
  bool has_oldest(uint32_t id) {
    const ByteView log = cell.store(id).view(kSpace, Region::kLog);
    return log.substr(0, 500).find("oldest") != ByteView::npos;
  }

  Cell cell{/*memories=*/5, /*replicas=*/3};
  Process& a = cell.process(0);
};

TEST_F(RoomTest, ARefillWaitsForRoomAndRecordsDoNot) {
  cell.wipe(2);
  set_room(2, 1 << 30, false);
  cell.refresh_info(2);
  set_room(2, 1000, true);
  ASSERT_TRUE(a.take_over());
  a.keep_house();
  EXPECT_FALSE(has_oldest(2));
  EXPECT_THAT(a.leader->health().trouble, HasSubstr("memory 2 waits for room"));
  a.delayed = {1};
  EXPECT_TRUE(a.append("meanwhile"));
  a.delayed = {};

  set_room(2, 1000, false);
  a.keep_house();
  EXPECT_TRUE(has_oldest(2));
  EXPECT_EQ(a.leader->health().trouble, "");
}

TEST_F(RoomTest, ACopyThatIsShortBesideTheFreeRoomDoesNotWait) {
  cell.wipe(2);
  set_room(2, 100 << 20, true);
  cell.refresh_info(2);
  ASSERT_TRUE(a.take_over());
  a.keep_house();
  EXPECT_TRUE(has_oldest(2));
}

TEST_F(RoomTest, ASpareWithRoomForTheLogGoesFirst) {
  set_room(3, 1000, false);
  set_room(4, 1 << 30, false);
  cell.refresh_info(3);
  cell.refresh_info(4);
  cell.stop(2);
  ASSERT_TRUE(a.append("x"));
  cell.pass(a.settings().replace_after * 2);
  a.keep_house();
  EXPECT_THAT(a.leader->health().memories, ElementsAre(ServerId(0), ServerId(1), ServerId(4)));
}

// The log would just fit, but the copy stops short of that to leave room for new records.
TEST_F(RoomTest, ASpareWhoseCopyWouldWaitForEverIsGivenUpForAnother) {
  const uint64_t log_bytes = a.leader->log().tail_end().value;
  set_room(3, log_bytes * 2, true);
  set_room(4, 1 << 30, false);
  cell.refresh_info(3);
  cell.refresh_info(4);
  cell.stop(2);
  ASSERT_TRUE(a.append("x"));
  cell.pass(a.settings().replace_after * 2);
  a.keep_house();
  EXPECT_THAT(a.leader->health().memories, ElementsAre(ServerId(0), ServerId(1), ServerId(4)));
}

}  // namespace
}  // namespace tenure::consensus
