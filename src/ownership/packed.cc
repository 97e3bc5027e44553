#include "ownership/packed.h"

#include <bit>
#include <cstring>
#include <utility>

namespace tenure::ownership {
namespace {

// It is four times the shards that a group may have, and bounds what hostile bytes can allocate.
constexpr size_t kLongestColumn = 1 << 22;
constexpr size_t kWidest = 32;
// So many numbers fill a whole number of bytes, whatever their width.
constexpr size_t kOctet = 8;
// Bits are read and written a word at a time, so a buffer has a word to spare.
using Bits = std::array<char, sizeof(Block) + sizeof(uint64_t)>;

constexpr size_t bytes_for(size_t count, size_t width) { return (count * width + 7) / 8; }
constexpr size_t octets_in(size_t count) { return (count + kOctet - 1) / kOctet; }

struct Frame {
  uint32_t base;
  uint32_t width;
};

// A loop of a fixed length vectorises, so the block is filled up with its first number.
Frame frame_of(Block& block, size_t count) {
  std::fill(block.begin() + count, block.end(), block[0]);
  uint32_t least = UINT32_MAX;
  uint32_t most = 0;
  for (const uint32_t number : block) {
    least = std::min(least, number);
    most = std::max(most, number);
  }
  const auto width = static_cast<uint32_t>(std::bit_width(most - least));
  // A base of 0 is the shortest to write.
  return {std::cmp_equal(std::bit_width(most), width) ? 0 : least, width};
}

// With a constant width, every shift in an octet is a constant too.
template <size_t kWidth>
void pack_octets(const uint32_t* numbers, size_t octets, uint32_t base, char* bits) {
  for (; octets > 0; --octets, bits += kWidth, numbers += kOctet) {
    uint64_t word = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < kOctet; ++i) {
      word |= uint64_t{numbers[i] - base} << (i * kWidth % 8);
      std::memcpy(bits + i * kWidth / 8, &word, sizeof word);
      word >>= (i * kWidth % 8 + kWidth) / 8 * 8;
    }
  }
}

template <size_t kWidth>
void unpack_octets(const char* bits, size_t octets, uint32_t base, uint32_t* numbers) {
  for (; octets > 0; --octets, bits += kWidth, numbers += kOctet) {
#pragma GCC unroll 8
    for (size_t i = 0; i < kOctet; ++i) {
      uint64_t word = 0;
      std::memcpy(&word, bits + i * kWidth / 8, sizeof word);
      numbers[i] = base + (word >> (i * kWidth % 8) & ((uint64_t{1} << kWidth) - 1));
    }
  }
}

constexpr auto kByWidth = []<size_t... kWidths>(std::index_sequence<kWidths...>) {
  return std::array{std::pair(&pack_octets<kWidths>, &unpack_octets<kWidths>)...};
}
(std::make_index_sequence<kWidest + 1>());

void put_frame(Bytes& out, const Block& block, size_t count, Frame frame) {
  put_varint(out, frame.base);
  put_varint(out, frame.width);
  Bits bits;
  kByWidth[frame.width].first(block.data(), octets_in(count), frame.base, bits.data());
  out.append(bits.data(), bytes_for(count, frame.width));
}

void get_frame(Reader& in, Block& block, size_t count) {
  Frame frame{};
  get(in, frame.base);
  get(in, frame.width);
  if (frame.width > kWidest) return in.fail();
  const ByteView bytes = in.take(bytes_for(count, frame.width));
  if (!in.ok()) return;
  const size_t octets = octets_in(count);
  Bits bits;
  bytes.copy(bits.data(), bytes.size());
  std::fill(&bits[bytes.size()], bits.data() + octets * frame.width + sizeof(uint64_t), '\0');
  kByWidth[frame.width].second(bits.data(), octets, frame.base, block.data());
}

// Boyer and Moore's majority vote, over a sample. A wrong guess costs only bytes.
uint32_t commonest_of(const Block& block, size_t count) {
  constexpr size_t kStride = 17;
  uint32_t leader = 0;
  size_t lead = 0;
  for (size_t i = 0; i < count; i += kStride) {
    if (lead == 0) leader = block[i];
    block[i] == leader ? ++lead : --lead;
  }
  return leader;
}

}  // namespace

void pack(Bytes& out, Block& block, size_t count) {
  const uint32_t common = commonest_of(block, count);
  std::fill(block.begin() + count, block.end(), common);
  uint32_t listed = 0;
  for (const uint32_t number : block) listed += number != common;
  if (listed > 0) {
    // A number that is listed costs a byte more, for its place.
    const Frame whole = frame_of(block, count);
    if (bytes_for(count, whole.width) <= listed + bytes_for(listed, whole.width)) {
      put_varint(out, count);
      return put_frame(out, block, count, whole);
    }
  }
  put_varint(out, listed);
  put_varint(out, common);
  if (listed == 0) return;
  Block others;
  std::array<char, kPackedBlock> places;
  for (size_t i = 0, found = 0; found < listed; ++i) {
    others[found] = block[i];
    places[found] = static_cast<char>(i);
    found += block[i] != common;
  }
  out.append(places.data(), listed);
  put_frame(out, others, listed, frame_of(others, listed));
}

void unpack(Reader& in, Block& block, size_t count) {
  const uint64_t listed = in.varint();
  if (listed > count) return in.fail();
  if (listed == count) return get_frame(in, block, count);
  uint32_t common = 0;
  get(in, common);
  block.fill(common);
  if (listed == 0) return;
  const ByteView places = in.take(listed);
  Block others;
  get_frame(in, others, listed);
  if (!in.ok()) return;
  static_assert(kPackedBlock > UINT8_MAX, "no byte names a place outside the block");
  for (size_t i = 0; i < listed; ++i) block[static_cast<uint8_t>(places[i])] = others[i];
}

size_t get_packed_count(Reader& in) {
  const uint64_t count = in.varint();
  if (count <= kLongestColumn && count <= in.rest().size() / 2 * kPackedBlock) return count;
  in.fail();
  return 0;
}

void put_index_list(Bytes& out, std::span<const uint32_t> indexes) {
  put_varint(out, indexes.size());
  put_indexes(out, indexes.size(), [&](size_t place) { return indexes[place]; });
}

std::vector<uint32_t> get_index_list(Reader& in) {
  std::vector<uint32_t> indexes(get_packed_count(in));
  get_indexes(in, indexes.size(), [&](size_t place, uint32_t index) { indexes[place] = index; });
  return indexes;
}

}  // namespace tenure::ownership
