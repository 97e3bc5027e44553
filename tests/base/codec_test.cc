#include "base/codec.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

struct Sample {
  ServerId server;
  int32_t primary = 0;
  std::optional<Bytes> note;
  std::vector<std::variant<uint8_t, Duration>> items;
  friend bool operator==(const Sample&, const Sample&) = default;
  TENURE_FIELDS(server, primary, note, items)
};

const Sample kSample{ServerId(300), -1, "hi", {uint8_t{7}, Duration(-2)}};

TEST(Codec, WritesTheDocumentedBytes) {
  EXPECT_EQ(encode(kSample), Bytes("\xac\x02\x01\x01\x02hi\x02\x00\x07\x01\x03", 12));
}

TEST(Codec, ReadsWhatItWrote) { EXPECT_EQ(decode<Sample>(encode(kSample)), kSample); }

TEST(Codec, RejectsEveryTruncationAndAnyExcess) {
  const Bytes bytes = encode(kSample);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(bytes.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode<Sample>(bytes + '\0'));
}

struct Pair {
  int32_t left = 0;
  uint64_t right = 0;
  friend bool operator==(Pair, Pair) = default;
  TENURE_FIELDS(left, right)
};
static_assert(Flat<Pair> && !Flat<Sample>);

TEST(Codec, WritesALongListOfNumbersAsItsCountAndItsElements) {
  std::vector<Pair> pairs;
  Bytes expected = encode(3000U);
  for (int32_t i = 0; i < 3000; ++i) {
    pairs.push_back({i * (i % 2 ? -7 : 7), UINT64_MAX >> (i % 64)});
    expected += encode(pairs.back().left) + encode(pairs.back().right);
  }
  EXPECT_EQ(encode(pairs), expected);
  EXPECT_EQ(decode<std::vector<Pair>>(expected), pairs);
  expected.pop_back();
  EXPECT_FALSE(decode<std::vector<Pair>>(expected));
}

TEST(Codec, RejectsNumbersThatDoNotFit) {
  EXPECT_FALSE(decode<std::vector<uint8_t>>(encode(std::vector{1U, 256U, 1U})));
  EXPECT_FALSE(decode<uint8_t>(encode(256U)));
  EXPECT_FALSE(decode<bool>(encode(2U)));
  EXPECT_FALSE(decode<int32_t>(encode(int64_t{1} << 40)));
  EXPECT_FALSE(decode<Duration>(encode(Duration::max())));
}

TEST(Codec, RejectsACountWithoutItsElements) {
  EXPECT_FALSE(decode<std::vector<uint64_t>>(encode(uint64_t{1} << 60)));
}

}  // namespace
}  // namespace tenure
