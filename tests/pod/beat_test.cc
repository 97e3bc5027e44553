#include "pod/liveness/beat.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tenure::pod
