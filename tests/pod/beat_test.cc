#include "pod/liveness/beat.h"

#include <gtest/gtest.h>

#include "pod/liveness/slot.h"
#include "pod/pod_map.h"

namespace tenure::pod {
namespace {

constexpr PodId kOwnPod(7);

Bytes some_slot() { return encode_beat({.process = ServerId(3), .rounds = {0, 9}}, kOwnPod); }

TEST(Beat, IsReadWhateverALongerOneLeftBehindIt) {
  const auto beat = parse_beat(some_slot() + "left over", kOwnPod);
  ASSERT_TRUE(beat);
  EXPECT_EQ(beat->process, ServerId(3));
  EXPECT_EQ(beat->rounds, (std::vector<uint64_t>{0, 9}));
}

TEST(Beat, IsNoneIfBlankOrTornOrOfAnotherPod) {
  EXPECT_FALSE(parse_beat(Bytes(256, '\0'), kOwnPod));
  EXPECT_FALSE(parse_beat(some_slot(), PodId(8)));
  for (size_t i = 0; i < some_slot().size(); ++i) {
    Bytes torn = some_slot();
    torn[i] ^= 1;
    EXPECT_FALSE(parse_beat(torn, kOwnPod)) << "byte " << i;
  }
}

TEST(Beat, IsNoneIfNoSlotCouldHoldIt) {
  const Bytes body = encode(Beat{.program_version = std::string(kMaxBeatBytes, 'v')});
  Bytes bytes;
  put_fixed(bytes, checksum(body, kOwnPod.value));
  put(bytes, body);
  EXPECT_FALSE(parse_beat(bytes, kOwnPod));
}

TEST(Beat, APulseCountsOnlyWholeAndWithItsOwnBeat) {
  const Bytes word = write_of_mail_word(5).data;
  const Bytes pulse = write_of_pulse({WallTime(1h), 3ms, 4ms}, some_slot()).data;
  const Bytes whole = word + pulse;
  const std::optional<Slot> slot = parse_slot(whole, 0);
  ASSERT_TRUE(slot);
  EXPECT_EQ(slot->pulse.loop_late, 3ms);
  EXPECT_EQ(slot->mail, 5);
  EXPECT_FALSE(parse_slot(whole, 1));
  EXPECT_FALSE(parse_slot(Bytes(memory::kBoardSlotBytes, '\0'), 0));
  for (size_t i = word.size(); i < whole.size(); ++i) {
    Bytes torn = whole;
    torn[i] ^= 1;
    const std::optional<Slot> parsed = parse_slot(torn, 0);
    EXPECT_FALSE(parsed && parse_beat(parsed->beat, kOwnPod)) << "byte " << i;
  }
}

TEST(Beat, FitsItsSlotAtItsLongest) {
  constexpr uint64_t kCentury = 100ULL * 365 * 86'400'000;  // A recovery's round is the age in ms.
  const Beat longest{.process = ServerId(4095),
                     .sign = {WallTime(std::chrono::milliseconds(kCentury)),
                              UINT32_MAX,
                              Fitness::kUnfit,
                              true,
                              {.runs = 10'000, .edition = UINT32_MAX},
                              kCentury},
                     .skew = -std::chrono::milliseconds(kCentury),
                     .rounds = std::vector(kMaxGroupsPerCell, kCentury),
                     .is_real_time = true,
                     .map_version = kCentury,
                     .program_version = "0.3.0+a8c9316",
                     .stalled = UINT32_MAX};
  const Bytes slot = encode_beat(longest, kOwnPod);
  EXPECT_LE(slot.size(), kMaxBeatBytes);
  const auto beat = parse_beat(slot, kOwnPod);
  ASSERT_TRUE(beat);
  EXPECT_EQ(beat->rounds, longest.rounds);
  EXPECT_EQ(beat->stalled, longest.stalled);
}

}  // namespace
}  // namespace tenure::pod
