#pragma once

#include <algorithm>
#include <iterator>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "ownership/value.h"

namespace tenure::ownership {

// One row for each of a group's shards, kept as columns: its settled value, the epoch in which its
// tenure began, and whether a client chose that value without a tag. As a range, it is the values.
//
// held_by() always agrees with the column of primaries.
class Rows {
 public:
  class Iterator;
  using value_type = Value;
  using const_iterator = Iterator;

  // This stands for kNoPrimary in the column of primaries.
  static constexpr uint16_t kNone = 0xffff;

  static bool can_hold(Value value) {
    return value.primary >= kNoPrimary && value.primary < static_cast<int32_t>(kMaxServers);
  }

  uint32_t size() const { return primaries_.size(); }
  // The new rows have no primary.
  void grow(uint32_t size);

  Value operator[](uint32_t index) const {
    return {static_cast<int16_t>(primaries_[index]), tags_[index]};
  }
  Iterator begin() const;
  Iterator end() const;
  std::span<const uint16_t> primaries() const { return primaries_; }
  std::span<const uint32_t> tags() const { return tags_; }
  // How many rows have this primary, which may be kNoPrimary.
  uint32_t held_by(int32_t primary) const {
    const auto slot = static_cast<size_t>(primary) + 1;
    return slot < held_.size() ? held_[slot] : 0;
  }
  // The row is no longer untagged.
  void put(uint32_t index, Value value) {
    const auto slot = static_cast<size_t>(value.primary) + 1;
    if (slot >= held_.size()) held_.resize(slot + 1);
    ++held_[slot];
    --held_[static_cast<uint16_t>(primaries_[index] + 1)];
    primaries_[index] = static_cast<uint16_t>(value.primary);
    tags_[index] = value.tag;
    set_untagged(index, false);
  }
  // Each of these rows begins a tenure in that epoch, with its new primary and tag 0.
  void give(Epoch epoch, std::span<const uint32_t> indexes, std::span<const uint16_t> primaries);
  void prefetch_tenure(uint32_t index) const {
    tenure::prefetch(&primaries_[index]);
    tenure::prefetch(&began_[index]);
  }
  void prefetch(uint32_t index) const {
    prefetch_tenure(index);
    tenure::prefetch(&tags_[index]);
  }

  Epoch began(uint32_t index) const {
    const Epoch own(began_[index] | (began_high_.empty() ? 0 : uint64_t{began_high_[index]} << 32));
    if (renewed_.empty() || primaries_[index] >= renewed_.size()) return own;
    const Epoch renewed = renewed_[primaries_[index]];
    return renewed > own && !std::ranges::binary_search(spared_, index) ? renewed : own;
  }
  // The epoch is no earlier than any renewal.
  void set_began(uint32_t index, Epoch epoch) {
    began_[index] = static_cast<uint32_t>(epoch.value);
    if (epoch.value >> 32 == 0 && began_high_.empty()) return;
    began_high_.resize(size());
    began_high_[index] = epoch.value >> 32;
  }

  // Every tenure of these servers begins anew, at no cost for each. Only the `spared` rows, which
  // rise, keep theirs. Each of those must be spared by every later call until its tenure has ended.
  void renew(std::span<const ServerId> servers, Epoch epoch, std::vector<uint32_t> spared);

  bool is_untagged(uint32_t index) const {
    return (untagged_[index / kFlagsInWord] >> index % kFlagsInWord & 1) != 0;
  }
  bool has_untagged() const {
    return std::ranges::any_of(untagged_, [](uint32_t word) { return word != 0; });
  }
  void set_untagged(uint32_t index, bool is) {
    if (is != is_untagged(index)) untagged_[index / kFlagsInWord] ^= 1U << index % kFlagsInWord;
  }
  bool is_clients(uint32_t index) const { return tags_[index] != 0 || is_untagged(index); }

 private:
  friend struct Codec<Rows>;

  static constexpr uint32_t kFlagsInWord = 32;

  static size_t words_for(size_t rows) { return (rows + kFlagsInWord - 1) / kFlagsInWord; }
  // Returns false if some primary is no server.
  bool count_held();

  std::vector<uint16_t> primaries_;
  std::vector<uint32_t> tags_;
  std::vector<uint32_t> began_;
  std::vector<uint32_t> began_high_;  // Empty until an epoch needs more than 32 bits.
  std::vector<uint32_t> untagged_;    // A bit for each row.
  std::vector<uint32_t> held_{0};     // By primary + 1.
  std::vector<Epoch> renewed_;        // By primary. It outranks an earlier epoch in the column.
  std::vector<uint32_t> spared_;
};

class Rows::Iterator {
 public:
  using iterator_category = std::forward_iterator_tag;
  using value_type = Value;
  using difference_type = std::ptrdiff_t;
  using pointer = void;
  using reference = Value;

  Iterator() = default;
  Iterator(const Rows& rows, uint32_t index) : rows_(&rows), index_(index) {}

  Value operator*() const { return (*rows_)[index_]; }
  Iterator& operator++() {
    ++index_;
    return *this;
  }
  Iterator operator++(int) { return {*rows_, index_++}; }
  friend bool operator==(Iterator, Iterator) = default;

 private:
  const Rows* rows_ = nullptr;
  uint32_t index_ = 0;
};

inline Rows::Iterator Rows::begin() const { return {*this, 0}; }
inline Rows::Iterator Rows::end() const { return {*this, size()}; }

}  // namespace tenure::ownership

// Packed columns. See ownership/packed.h.
template <>
struct tenure::Codec<tenure::ownership::Rows> {
  static void put(Bytes& out, const ownership::Rows& rows);
  static void get(Reader& in, ownership::Rows& rows);
};
