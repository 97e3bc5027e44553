// A group's state under endless creations, deletions and changes of sets.

#include <gtest/gtest.h>

#include "aged/heap.h"
#include "base/random.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

TEST(AgedTable, StopsGrowingOnceItsFilterOfIdsIsInUseEverywhere) {
  constexpr uint32_t kRows = 1000;
  const int64_t heap_before = heap_bytes();
  Table table(kRows);
  uint64_t ids = 0;
  const auto turn_over = [&] {
    Births births;
    Deaths deaths;
    ForcedSets sets;
    for (uint32_t index = 0; index < kRows; ++index) {
      const uint64_t id = mix(++ids);
      const ServerList servers{ServerId(id % 3), ServerId(3 + id % 5)};
      births.push_back({kRows + index, RequestId(id), servers});
      deaths.indexes.push_back(kRows + index);
      sets.of_operators.push_back({index, servers});
    }
    for (const Change& change : std::vector<Change>{sets, births, deaths}) {
      table.apply(Change(Seal{table.settled() + 1}));
      ASSERT_TRUE(table.apply(encode(change)));
    }
  };
  // The sizes of its heap and of its checkpoint, after 600,000 more of each.
  const auto age = [&] {
    std::pair<int64_t, size_t> sizes;
    for (int segment = 0; segment < 12; ++segment) {
      for (int turn = 0; turn < 50; ++turn) turn_over();
      sizes.first = heap_bytes() - heap_before;
      const Bytes checkpoint = table.snapshot();
      sizes.second = checkpoint.size();
      EXPECT_TRUE(table.restore(checkpoint));
    }
    return sizes;
  };
  const auto [heap, checkpoint] = age();
  const auto [later_heap, later_checkpoint] = age();
  fmt::print("heap {} and then {}, checkpoint {} and then {}\n", heap, later_heap, checkpoint,
             later_checkpoint);
  EXPECT_LE(later_heap, heap + heap / 20);
  // The filter's words are varints, which lengthen as they fill, up to ten bytes and one for a gap.
  EXPECT_LE(later_checkpoint, (11 << 18) + 16 * Registry::kMostRemembered + 32 * kRows);
}

}  // namespace
}  // namespace tenure::ownership
