// Columns of numbers, packed to the bits that they need. README.md here gives the bytes.
//
// Each block has a base and a width of its own, which is frame-of-reference coding. A block that
// is mostly one number lists only the others. So a column costs nothing where it is constant, and
// it unpacks at about the speed of RAM.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "base/codec.h"

namespace tenure::ownership {

inline constexpr size_t kPackedBlock = 256;
using Block = std::array<uint32_t, kPackedBlock>;

// Both are for the first `count` numbers of the block, and may change the rest of it.
void pack(Bytes& out, Block& block, size_t count);
void unpack(Reader& in, Block& block, size_t count);

// Reads the length of some packed columns. It fails if the bytes left could not hold one so long.
size_t get_packed_count(Reader& in);

// Calls number_at(place) for each place in turn.
void put_packed(Bytes& out, size_t count, auto number_at) {
  Block block;
  for (size_t first = 0; first < count; first += kPackedBlock) {
    const size_t size = std::min(kPackedBlock, count - first);
    for (size_t i = 0; i < size; ++i) block[i] = static_cast<uint32_t>(number_at(first + i));
    pack(out, block, size);
  }
}

// Calls take(place, number) for each place in turn, until the reader fails.
void get_packed(Reader& in, size_t count, auto take) {
  Block block;
  for (size_t first = 0; first < count; first += kPackedBlock) {
    const size_t size = std::min(kPackedBlock, count - first);
    unpack(in, block, size);
    if (!in.ok()) return;
    for (size_t i = 0; i < size; ++i) take(first + i, block[i]);
  }
}

template <typename Number>
void put_column(Bytes& out, const std::vector<Number>& column) {
  put_packed(out, column.size(), [&](size_t place) { return column[place]; });
}

// It adds `offset` to each number of a narrow column, and drops the bits that do not fit.
template <typename Number>
std::vector<Number> get_column(Reader& in, size_t count, uint32_t offset = 0) {
  std::vector<Number> column;
  column.reserve(count);
  Block block{};
  std::array<Number, kPackedBlock> narrow;
  while (column.size() < count) {
    const size_t size = std::min(kPackedBlock, count - column.size());
    unpack(in, block, size);
    if constexpr (std::is_same_v<Number, uint32_t>) {
      column.insert(column.end(), block.begin(), block.begin() + size);
    } else {
      for (size_t i = 0; i < kPackedBlock; ++i) narrow[i] = static_cast<Number>(block[i] + offset);
      column.insert(column.end(), narrow.begin(), narrow.begin() + size);
    }
  }
  return column;
}

// Indexes are packed as the gaps between them, which are small if they rise.
void put_indexes(Bytes& out, size_t count, auto index_at) {
  uint32_t next = 0;
  put_packed(out, count, [&](size_t place) {
    const uint32_t index = index_at(place);
    return index - std::exchange(next, index + 1);
  });
}

void get_indexes(Reader& in, size_t count, auto take) {
  get_packed(in, count, [take, next = uint32_t{0}](size_t place, uint32_t gap) mutable {
    next += gap;
    take(place, next++);
  });
}

// The same, with their count.
void put_index_list(Bytes& out, std::span<const uint32_t> indexes);
std::vector<uint32_t> get_index_list(Reader& in);

}  // namespace tenure::ownership
