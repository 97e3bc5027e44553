#include "fabric/link/framing.h"

#include <gmock/gmock.h>

namespace tenure::fabric {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FramingTest : public testing::Test {
 protected:
  Bytes write(Bytes payload) {
    Bytes stream;
    writer_.append({Instant(5s), {}, std::move(payload)}, stream);
    return stream;
  }

  // The payloads that a fresh reader delivers, and then "refused" if it fails.
  std::vector<Bytes> read(ByteView stream, size_t piece = 1000) {
    FrameReader reader(key_);
    std::vector<Bytes> payloads;
    for (size_t at = 0; at < stream.size(); at += piece) {
      if (!reader.feed(stream.substr(at, piece),
                       [&](Frame frame) { payloads.push_back(frame.payload); })) {
        payloads.push_back("refused");
        break;
      }
    }
    return payloads;
  }

 private:
  const SecretKey key_ = SecretKey::of_pod(PodId(1), Bytes(32, 's'));
  FrameWriter writer_{key_};
};

TEST_F(FramingTest, PiecesMayHaveAnySize) {
  Bytes stream = write("private");
  stream += write("");
  stream += write("third");
  EXPECT_EQ(stream.find("private"), Bytes::npos);
  for (size_t piece = 1; piece <= stream.size(); ++piece) {
    EXPECT_THAT(read(stream, piece), ElementsAre("private", "", "third"));
  }
}

TEST_F(FramingTest, NoBitCanBeChanged) {
  const Bytes stream = write("payload");
  for (size_t bit = 0; bit < 8 * stream.size(); ++bit) {
    Bytes forged = stream;
    forged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    // If the length has grown, the reader still waits for the rest.
    EXPECT_THAT(read(forged), testing::AnyOf(ElementsAre("refused"), IsEmpty()));
  }
}

TEST_F(FramingTest, NoFrameCanBeRepeatedOrLeftOut) {
  const Bytes first = write("first");
  const Bytes second = write("second");
  EXPECT_THAT(read(first + first), ElementsAre("first", "refused"));
  EXPECT_THAT(read(second), ElementsAre("refused"));
}

TEST_F(FramingTest, AFrameThatIsTooLongIsRefusedAtItsHeader) {
  Bytes header;
  put_fixed(header, FrameHeader{.payload_bytes = kMaxFrameBytes + 1});
  EXPECT_THAT(read(header), ElementsAre("refused"));
}

}  // namespace
}  // namespace tenure::fabric
