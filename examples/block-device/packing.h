// Plain structs as the bytes that the library carries. They travel as they lie in memory, so all
// machines must have one byte order.
#pragma once

#include <cstring>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace block {

template <typename Plain>
void put(std::string& out, const Plain& value) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename List>
void put_list(std::string& out, const List& list) {
  put(out, uint64_t{list.size()});
  for (const auto& value : list) put(out, value);
}

// These three take from the front of `in`, and throw if it is too short.
inline std::string_view take_bytes(std::string_view& in, size_t count) {
  if (in.size() < count) throw std::runtime_error("another daemon has sent too few bytes");
  const std::string_view bytes = in.substr(0, count);
  in.remove_prefix(count);
  return bytes;
}

template <typename Plain>
Plain take(std::string_view& in) {
  Plain value;
  std::memcpy(&value, take_bytes(in, sizeof value).data(), sizeof value);
  return value;
}

template <typename List>
List take_list(std::string_view& in) {
  List list;
  for (auto left = take<uint64_t>(in); left > 0; --left) {
    list.push_back(take<typename List::value_type>(in));
  }
  return list;
}

}  // namespace block
