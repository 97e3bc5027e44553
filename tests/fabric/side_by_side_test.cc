#include "fabric/side_by_side.h"

#include <gtest/gtest.h>

#include <latch>

namespace tenure::fabric {
namespace {

// Each piece waits for all the others, so this would never end if they ran in turn.
TEST(SideBySide, RunsEveryPieceOnceAndAtTheSameTime) {
  constexpr size_t kPieces = 4;
  std::latch begun(kPieces);
  std::vector<int> runs(kPieces);
  std::vector<std::function<void()>> works;
  for (int& count : runs) {
    works.emplace_back([&] {
      begun.arrive_and_wait();
      ++count;
    });
  }
  cores_for_node().run(works);
  EXPECT_EQ(runs, std::vector(kPieces, 1));
}

}  // namespace
}  // namespace tenure::fabric
