#include "cli/remote/text.h"

#include <gmock/gmock.h>

namespace tenure::cli {
namespace {

TEST(Ranges, JoinNeighbours) {
  EXPECT_EQ(ranges({7, 1, 0, 2, 2, 9, 10}), "0-2,7,9-10");
  EXPECT_EQ(ranges({}), "-");
}

TEST(Ranges, AreReadInTheOrderWritten) {
  EXPECT_THAT(parse_ranges("7,0-2,4294967295", 5).value(),
              testing::ElementsAre(7, 0, 1, 2, 4294967295));
}

TEST(Ranges, ThatAreMalformedOrTooLongAreErrors) {
  for (const char* text :
       {"", "1,", "-1", "3-1", "1-2-3", "x", "4294967296", "0-4294967295", "0-5"}) {
    EXPECT_FALSE(parse_ranges(text, 5)) << text;
  }
}

TEST(Table, AlignsColumnsAndLeavesNoTrailingSpace) {
  EXPECT_EQ(table({{"A", "BB"}, {"long", "x"}}), "A     BB\nlong  x\n");
}

TEST(ListOfShards, IsRefusedOnlyIfItSeemsToHaveCommasWithinNumbers) {
  for (const char* text : {"250,017", "250,000-259,999", "250,100-259,999", "12,7,250,017"})
    EXPECT_FALSE(parse_shards(text, 1000)) << text;
  for (const char* text : {"17,523,88", "100-199,150-250", "100,200", "007,010", "9,3"})
    EXPECT_TRUE(parse_shards(text, 1000)) << text;
}

}  // namespace
}  // namespace tenure::cli
