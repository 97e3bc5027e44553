#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <utility>

namespace tenure {

// A number that cannot be mixed up with a number of another kind.
template <typename Tag, typename Rep>
struct Strong {
  Rep value{};

  constexpr Strong() = default;
  constexpr explicit Strong(Rep number) : value(number) {}

  friend constexpr auto operator<=>(Strong, Strong) = default;
  constexpr Strong operator+(Rep distance) const { return Strong(value + distance); }
  constexpr Strong operator-(Rep distance) const { return Strong(value - distance); }
  constexpr Rep operator-(Strong other) const { return value - other.value; }
  constexpr Strong& operator++() {
    ++value;
    return *this;
  }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, Strong id) {
    return Hash::combine(std::move(hash), id.value);
  }
};

using PodId = Strong<struct PodTag, uint64_t>;
// Names both halves of a server: its process and its memory.
using ServerId = Strong<struct ServerTag, uint32_t>;
// A ballot has room for no more ids.
inline constexpr uint32_t kMaxServers = 4096;
enum class Half : uint8_t { kProcess, kMemory };
using RackId = Strong<struct RackTag, uint32_t>;
using CellId = Strong<struct CellTag, uint32_t>;
using GroupId = Strong<struct GroupTag, uint32_t>;
using Epoch = Strong<struct EpochTag, uint64_t>;
// One unbroken life of a memory's contents. Random, and never 0.
using Incarnation = Strong<struct IncarnationTag, uint64_t>;

}  // namespace tenure

template <typename Tag, typename Rep>
struct fmt::formatter<tenure::Strong<Tag, Rep>> : fmt::formatter<Rep> {
  template <typename Context>
  auto format(tenure::Strong<Tag, Rep> id, Context& context) const {
    return fmt::formatter<Rep>::format(id.value, context);
  }
};
