// An export is named by its volume's number, as in `7`, or by that and a key, as in
// `7.9f3c01d2...`.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <sstream>
#include <string>
#include <string_view>

namespace block {

struct ExportName {
  uint32_t volume = 0;
  uint64_t key = 0;  // 0: the name has none.

  std::string text() const {
    std::ostringstream out;
    out << volume;
    if (key != 0) out << '.' << std::hex << key;
    return out.str();
  }

  static std::optional<ExportName> parse(std::string_view text) {
    constexpr int kHex = 16;
    ExportName name;
    const char* const end = text.data() + text.size();
    const char* const dot = std::from_chars(text.data(), end, name.volume).ptr;
    if (dot != end) std::from_chars(dot + 1, end, name.key, kHex);
    return name.text() == text ? std::optional(name) : std::nullopt;
  }
};

}  // namespace block
