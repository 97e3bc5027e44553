#pragma once

#include <algorithm>
#include <bit>

#include "base/codec.h"

namespace tenure::pod {

// Some of a pod's groups, a bit for each, so that a thousand of them cost about as much as one.
class GroupSet {
 public:
  static GroupSet of(GroupId group) {
    GroupSet set;
    set.add(group);
    return set;
  }

  bool has(GroupId group) const { return (word(group.value / kBits) & bit_of(group)) != 0; }
  bool empty() const {
    return std::ranges::all_of(words_, [](uint64_t bits) { return bits == 0; });
  }
  bool meets(const GroupSet& other) const {
    for (size_t i = 0; i < words_.size(); ++i) {
      if ((words_[i] & other.word(i)) != 0) return true;
    }
    return false;
  }
  bool is_within(const GroupSet& other) const {
    for (size_t i = 0; i < words_.size(); ++i) {
      if ((words_[i] & ~other.word(i)) != 0) return false;
    }
    return true;
  }
  // Whether each of them is a group of a pod that has this many.
  bool fits(uint32_t groups) const {
    const size_t last = groups / kBits;
    return words_.size() <= last + 1 && word(last) >> groups % kBits == 0;
  }

  void add(GroupId group) {
    words_.resize(std::max<size_t>(words_.size(), group.value / kBits + 1));
    words_[group.value / kBits] |= bit_of(group);
  }
  void remove(GroupId group) {
    if (has(group)) words_[group.value / kBits] &= ~bit_of(group);
  }
  GroupSet& operator|=(const GroupSet& other) {
    words_.resize(std::max(words_.size(), other.words_.size()));
    for (size_t i = 0; i < other.words_.size(); ++i) words_[i] |= other.words_[i];
    return *this;
  }
  friend GroupSet operator&(GroupSet set, const GroupSet& other) {
    for (size_t i = 0; i < set.words_.size(); ++i) set.words_[i] &= other.word(i);
    return set;
  }
  friend GroupSet operator-(GroupSet set, const GroupSet& other) {
    for (size_t i = 0; i < set.words_.size(); ++i) set.words_[i] &= ~other.word(i);
    return set;
  }

  // In rising order.
  std::vector<GroupId> list() const {
    std::vector<GroupId> groups;
    for (size_t i = 0; i < words_.size(); ++i) {
      for (uint64_t bits = words_[i]; bits != 0; bits &= bits - 1) {
        groups.emplace_back(i * kBits + std::countr_zero(bits));
      }
    }
    return groups;
  }

  TENURE_FIELDS(words_)

 private:
  static constexpr uint32_t kBits = 64;

  static uint64_t bit_of(GroupId group) { return uint64_t{1} << group.value % kBits; }
  uint64_t word(size_t i) const { return i < words_.size() ? words_[i] : 0; }

  std::vector<uint64_t> words_;
};

}  // namespace tenure::pod
