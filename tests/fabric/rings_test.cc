#include "fabric/link/rings.h"

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "fabric/carrier_test.h"

namespace tenure::fabric {
namespace {

std::vector<Descriptor> copy_of(std::array<int, 3> offer) {
  std::vector<Descriptor> copy;
  for (const int descriptor : offer) copy.emplace_back(dup(descriptor));
  return copy;
}

bool rang(const Rings& rings) {
  eventfd_t times = 0;
  return eventfd_read(rings.doorbell(), &times) == 0;
}

class RingsTest : public testing::Test {
 protected:
  struct stat file() const {
    struct stat status {};
    fstat(writer.offer()[0], &status);
    return status;
  }

  Bytes read() {
    Bytes bytes;
    EXPECT_TRUE(reader.read([&](ByteView piece) { bytes += piece; }));
    return bytes;
  }

  Rings writer = Rings::create().value();
  Rings reader = Rings::join(copy_of(writer.offer())).value();
  Random random{1};
};

TEST_F(RingsTest, CarryAStreamHoweverTheTwoSidesTakeTurns) {
  const Bytes source = random_bytes(random, 1 << 20);
  Bytes on_its_way;
  for (int step = 0; step < 20'000; ++step) {
    const ByteView piece =
        ByteView(source).substr(random.below(1000), random.below(uint64_t{1} << random.below(20)));
    const size_t written = writer.write(piece).value();
    ASSERT_TRUE(written > 0 || piece.empty() || !on_its_way.empty());
    on_its_way += piece.substr(0, written);
    if (random.chance(0.3)) {
      ASSERT_TRUE(read() == std::exchange(on_its_way, {})) << step;
    }
  }
}

TEST_F(RingsTest, ShortFramesStayInOnePage) {
  for (int i = 0; i < 10'000; ++i) {
    const Bytes frame = random_bytes(random, 1 + random.below(1000));
    ASSERT_EQ(writer.write(frame), frame.size());
    ASSERT_EQ(read(), frame);
  }
  EXPECT_EQ(file().st_blocks * 512, 4096);
}

TEST_F(RingsTest, TheDoorbellRingsOnlyForASleeper) {
  writer.write("awake");
  writer.notify();
  EXPECT_FALSE(rang(reader));
  EXPECT_FALSE(reader.sleep(false));
  read();

  ASSERT_TRUE(reader.sleep(false));
  writer.write("asleep");
  writer.notify();
  EXPECT_TRUE(rang(reader));
  writer.write("woken already");
  writer.notify();
  EXPECT_FALSE(rang(reader));
}

TEST_F(RingsTest, TheDoorbellRingsForRoomOnlyIfThatIsAwaited) {
  for (const bool wants_room : {false, true}) {
    ASSERT_LT(writer.write(Bytes(Rings::kCapacity, 'x')), Rings::kCapacity);
    ASSERT_TRUE(writer.sleep(wants_room));
    read();
    reader.notify();
    EXPECT_EQ(rang(writer), wants_room);
  }
}

TEST_F(RingsTest, CannotBeTruncated) {
  EXPECT_NE(ftruncate(writer.offer()[0], 0), 0);

  std::vector<Descriptor> offer = copy_of(writer.offer());
  offer[0] = Descriptor(memfd_create("unsealed", MFD_ALLOW_SEALING));
  ASSERT_EQ(ftruncate(offer[0].get(), file().st_size), 0);
  EXPECT_THAT(Rings::join(std::move(offer)).error(), testing::HasSubstr("not sealed"));
  EXPECT_FALSE(Rings::join({}));
}

TEST_F(RingsTest, ScribblingNeverLeadsOutOfBounds) {
  const size_t size = file().st_size;
  const Bytes source = random_bytes(random, Rings::kCapacity);
  int caught = 0;
  for (int round = 0; round < 300; ++round) {
    writer = Rings::create().value();
    reader = Rings::join(copy_of(writer.offer())).value();
    const Mapping memory = map_whole(copy_of(writer.offer())[0], size).value();
    const std::span words(&memory.as<uint64_t>(), size / sizeof(uint64_t));

    bool sound = true;
    for (int step = 0; sound && step < 100; ++step) {
      sound = writer.write(ByteView(source).substr(0, random.below(100'000))).has_value();
      // At the starts of cache lines, where the numbers are, and mostly numbers that look right.
      for (int i = 0; i < 50; ++i) {
        const uint64_t number = random.next() >> (random.chance(0.9) ? 44 : 0);
        words[random.below(words.size() / 8) * 8] = number;
      }
      if (random.chance(0.05)) words[0] = random.below(1 << 20) * 64;
      sound &= reader
                   .read([](ByteView piece) {
                     EXPECT_LE(piece.size(), Rings::kCapacity);
                     checksum(piece, 0);
                   })
                   .has_value();
    }
    caught += !sound;
    // What lies between the end of one ring and the start of the next was never written.
    EXPECT_EQ(words[(Rings::kCapacity + 256) / sizeof(uint64_t) + 1], 0);
  }
  EXPECT_GT(caught, 100);
}

}  // namespace
}  // namespace tenure::fabric
