#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace tenure {

static_assert(std::endian::native == std::endian::little, "the byte formats are little-endian");

using Bytes = std::string;
using ByteView = std::string_view;

// XXH3, 64 bits. The seed binds the bytes to where they belong.
uint64_t checksum(ByteView bytes, uint64_t seed);

template <typename Number>
void put_fixed(Bytes& out, Number number) {
  out.append(reinterpret_cast<const char*>(&number), sizeof number);
}

inline constexpr size_t kMaxVarintBytes = 10;

// Writes where the caller has made room, and moves on.
inline void put_varint(char*& out, uint64_t number) {
  for (; number >= 0x80; number >>= 7) *out++ = static_cast<char>(number | 0x80);
  *out++ = static_cast<char>(number);
}

inline void put_varint(Bytes& out, uint64_t number) {
  if (number < 0x80) return out.push_back(static_cast<char>(number));
  char bytes[kMaxVarintBytes];
  char* end = bytes;
  put_varint(end, number);
  out.append(bytes, end - bytes);
}

// Reads bytes that may be hostile. After any failure it yields zeros, and ok() stays false.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  bool ok() const { return ok_; }
  ByteView rest() const { return rest_; }

  void fail() {
    ok_ = false;
    rest_ = {};
  }

  ByteView take(uint64_t size) {
    if (size > rest_.size()) {
      fail();
      return {};
    }
    const ByteView taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }

  template <typename Number>
  Number fixed() {
    Number number{};
    const ByteView bytes = take(sizeof number);
    if (!bytes.empty()) std::memcpy(&number, bytes.data(), sizeof number);
    return number;
  }

  uint64_t varint() {
    uint64_t number = 0;
#pragma GCC unroll 10
    for (size_t i = 0; i < kMaxVarintBytes; ++i) {
      if (i == rest_.size()) break;
      const auto byte = static_cast<uint8_t>(rest_[i]);
      number |= static_cast<uint64_t>(byte & 0x7f) << (7 * i);
      if (byte >= 0x80) continue;
      rest_.remove_prefix(i + 1);
      return number;
    }
    fail();
    return 0;
  }

 private:
  ByteView rest_;
  bool ok_ = true;
};

}  // namespace tenure
