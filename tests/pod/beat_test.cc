#include "pod/liveness/beat.h"

#include <gtest/gtest.h>

#include "memory/verbs.h"
#include "pod/pod_map.h"

namespace tenure::pod {
namespace {

constexpr PodId kOwnPod(7);

Bytes some_slot() { return make_slot({.process = ServerId(3), .rounds = {0, 9}}, kOwnPod); }

TEST(Beat, IsReadWhateverALongerOneLeftBehindIt) {
  const auto beat = parse_slot(some_slot() + "left over", kOwnPod);
  ASSERT_TRUE(beat);
  EXPECT_EQ(beat->process, ServerId(3));
  EXPECT_EQ(beat->rounds, (std::vector<uint64_t>{0, 9}));
}

TEST(Beat, IsNoneIfBlankOrTornOrOfAnotherPod) {
  EXPECT_FALSE(parse_slot(Bytes(256, '\0'), kOwnPod));
  EXPECT_FALSE(parse_slot(some_slot(), PodId(8)));
  for (size_t i = 0; i < some_slot().size(); ++i) {
    Bytes torn = some_slot();
    torn[i] ^= 1;
    EXPECT_FALSE(parse_slot(torn, kOwnPod)) << "byte " << i;
  }
}

TEST(Beat, FitsItsSlotAtItsLongest) {
  constexpr uint64_t kCentury = 100ULL * 365 * 86'400'000;  // A recovery's round is the age in ms.
  const Beat longest{.process = ServerId(4095),
                     .sign = {WallTime(std::chrono::milliseconds(kCentury)),
                              UINT32_MAX,
                              Fitness::kUnfit,
                              true,
                              {.runs = 10'000}},
                     .skew = -std::chrono::milliseconds(kCentury),
                     .rounds = std::vector(kMaxGroupsPerCell, kCentury),
                     .mail_written = uint64_t{1} << 41,
                     .map_version = kCentury,
                     .program_version = "0.3.0+a8c9316",
                     .stalled = UINT32_MAX};
  const Bytes slot = make_slot_that_fits(longest, kOwnPod);
  EXPECT_LE(slot.size(), memory::kBoardSlotBytes);
  const auto beat = parse_slot(slot, kOwnPod);
  ASSERT_TRUE(beat);
  EXPECT_EQ(beat->rounds, longest.rounds);
  EXPECT_EQ(beat->stalled, longest.stalled);
}

}  // namespace
}  // namespace tenure::pod
