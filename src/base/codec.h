// Turns plain structs into bytes and back. A struct lists its fields once, with TENURE_FIELDS.
//
//   unsigned, bool, enum, id   varint
//   signed, duration, time     zigzag varint
//   bytes, vector              varint count, then the elements
//   optional                   0, or 1 and the value
//   variant                    varint index, then the value
//   struct                     its fields, in order
//
// A struct that outlasts a release, and that is the last thing in its bytes, may gain fields at its
// end. It says how many it had at first, as kFirstFields, and bytes that end after those, or after
// any later field, are still read.
//
// Decoding allocates only in proportion to the bytes that it is given. An enum may decode to a
// value that has no name.
#pragma once

#include <optional>
#include <span>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

#define TENURE_FIELDS(...)                        \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace tenure {

template <typename T>
struct Codec;

// A flat type is a number, or a struct of flat types. It takes at most kMostBytes, so it can also
// be put through a bare pointer, which is several times faster than appending.
template <typename T>
concept Flat = Codec<T>::kMostBytes >
0;

template <typename T>
void put(auto& out, const T& value) {
  Codec<T>::put(out, value);
}

template <typename T>
void get(Reader& in, T& value) {
  Codec<T>::get(in, value);
}

template <typename T>
Bytes encode(const T& value) {
  Bytes out;
  tenure::put(out, value);
  return out;
}

// Empty unless the bytes are exactly one T.
template <typename T>
std::optional<T> decode(ByteView bytes) {
  Reader in(bytes);
  T value{};
  tenure::get(in, value);
  if (!in.ok() || !in.rest().empty()) return std::nullopt;
  return value;
}

// For a struct that a later release may have given more fields, which are passed over.
template <typename T>
std::optional<T> decode_known_fields(ByteView bytes) {
  Reader in(bytes);
  T value{};
  tenure::get(in, value);
  return in.ok() ? std::optional(std::move(value)) : std::nullopt;
}

template <typename T>
requires std::is_unsigned_v<T> || std::is_enum_v<T>
struct Codec<T> {
  static constexpr size_t kMostBytes = kMaxVarintBytes;

  static void put(auto& out, T value) { put_varint(out, static_cast<uint64_t>(value)); }
  static void get(Reader& in, T& value) {
    const uint64_t wide = in.varint();
    value = static_cast<T>(wide);
    if (static_cast<uint64_t>(value) != wide) in.fail();
  }
};

template <std::signed_integral T>
struct Codec<T> {
  static constexpr size_t kMostBytes = kMaxVarintBytes;

  static void put(auto& out, int64_t value) {
    put_varint(out, (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
  }
  static void get(Reader& in, T& value) {
    const uint64_t zigzag = in.varint();
    const auto wide = static_cast<int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1)));
    value = static_cast<T>(wide);
    if (value != wide) in.fail();
  }
};

template <typename Tag, typename Rep>
struct Codec<Strong<Tag, Rep>> {
  static constexpr size_t kMostBytes = kMaxVarintBytes;

  static void put(auto& out, Strong<Tag, Rep> id) { tenure::put(out, id.value); }
  static void get(Reader& in, Strong<Tag, Rep>& id) { tenure::get(in, id.value); }
};

template <>
struct Codec<Duration> {
  // About 126 years, so that adding or subtracting two of them cannot overflow.
  static constexpr int64_t kMostNs = 4'000'000'000'000'000'000;

  static void put(Bytes& out, Duration duration) { tenure::put(out, duration.count()); }
  static void get(Reader& in, Duration& duration) {
    int64_t ns = 0;
    tenure::get(in, ns);
    if (ns > kMostNs || ns < -kMostNs) return in.fail();
    duration = Duration(ns);
  }
};

template <>
struct Codec<WallTime> {
  static void put(Bytes& out, WallTime time) { tenure::put(out, time.time_since_epoch()); }
  static void get(Reader& in, WallTime& time) {
    Duration since{};
    tenure::get(in, since);
    time = WallTime(since);
  }
};

template <>
struct Codec<Bytes> {
  static void put(Bytes& out, ByteView bytes) {
    put_varint(out, bytes.size());
    out.append(bytes);
  }
  static void get(Reader& in, Bytes& bytes) { bytes = in.take(in.varint()); }
};

template <typename T>
struct Codec<std::vector<T>> {
  static void put(Bytes& out, const std::vector<T>& items) {
    put_varint(out, items.size());
    for (const T& item : items) tenure::put(out, item);
  }
  static void get(Reader& in, std::vector<T>& items) {
    const uint64_t count = in.varint();
    if (count > in.rest().size()) return in.fail();
    items.clear();
    items.reserve(std::min<uint64_t>(count, (1 << 16) / sizeof(T)));
    while (items.size() < count && in.ok()) tenure::get(in, items.emplace_back());
  }
};

// The same bytes, for the lists that have an element for every shard.
template <Flat T>
struct Codec<std::vector<T>> {
  [[gnu::flatten]] static void put(Bytes& out, const std::vector<T>& items) {
    char chunk[4096];
    char* end = chunk;
    put_varint(end, items.size());
    for (const T& item : items) {
      if (end + Codec<T>::kMostBytes > std::end(chunk)) {
        out.append(chunk, end - chunk);
        end = chunk;
      }
      tenure::put(end, item);
    }
    out.append(chunk, end - chunk);
  }
  [[gnu::flatten]] static void get(Reader& in, std::vector<T>& items) {
    const uint64_t count = in.varint();
    if (count > in.rest().size() / (Codec<T>::kMostBytes / kMaxVarintBytes)) return in.fail();
    items.resize(count);
    Reader in_registers = in;
    for (T& item : items) tenure::get(in_registers, item);
    in = in_registers;
  }
};

template <typename T>
struct Codec<std::optional<T>> {
  static void put(Bytes& out, const std::optional<T>& maybe) {
    tenure::put(out, maybe.has_value());
    if (maybe) tenure::put(out, *maybe);
  }
  static void get(Reader& in, std::optional<T>& maybe) {
    bool present = false;
    tenure::get(in, present);
    maybe.reset();
    if (present) tenure::get(in, maybe.emplace());
  }
};

template <typename... Cases>
struct Codec<std::variant<Cases...>> {
  static void put(Bytes& out, const std::variant<Cases...>& variant) {
    put_varint(out, variant.index());
    std::visit([&](const auto& value) { tenure::put(out, value); }, variant);
  }
  static void get(Reader& in, std::variant<Cases...>& variant) {
    const uint64_t wanted = in.varint();
    if (wanted >= sizeof...(Cases)) return in.fail();
    uint64_t index = 0;
    ((index++ == wanted ? tenure::get(in, variant.template emplace<Cases>()) : void()), ...);
  }
};

// 0 unless every field is flat.
template <typename Fields>
inline constexpr size_t kMostBytesOf = 0;
template <Flat... Fields>
inline constexpr size_t kMostBytesOf<std::tuple<Fields&...>> = (0 + ... +
                                                                Codec<Fields>::kMostBytes);

template <typename T>
requires requires(T value) { value.fields(); }
struct Codec<T> {
  static constexpr size_t kMostBytes = kMostBytesOf<decltype(std::declval<T&>().fields())>;

  static void put(Bytes& out, const T& value) requires(kMostBytes > 0) {
    char bytes[kMostBytes];
    char* end = bytes;
    put(end, value);
    out.append(bytes, end - bytes);
  }
  static void put(auto& out, const T& value) {
    std::apply([&](const auto&... field) { (tenure::put(out, field), ...); }, value.fields());
  }
  static void get(Reader& in, T& value) {
    size_t number = 0;
    bool has_ended = false;
    const auto get_field = [&](auto& field) {
      if constexpr (requires { T::kFirstFields; }) {
        if (number++ >= T::kFirstFields) has_ended = in.rest().empty();
      }
      if (!has_ended) tenure::get(in, field);
    };
    std::apply([&](auto&... field) { (get_field(field), ...); }, value.fields());
  }
};

}  // namespace tenure
