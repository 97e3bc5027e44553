#include "ownership/lists.h"

#include <algorithm>

namespace tenure::ownership {

void Lists::add(uint32_t key, std::span<const ServerId> list) {
  keys.push_back(key);
  servers.insert(servers.end(), list.begin(), list.end());
  ends.push_back(servers.size());
}

bool Lists::is_sound(uint32_t key_limit, uint32_t server_limit) const {
  uint32_t begin = 0;
  for (const uint32_t end : ends) {
    if (end < begin || end - begin > kMaxCandidates) return false;
    begin = end;
  }
  return keys.size() == ends.size() && servers.size() == begin &&
         std::ranges::all_of(keys, [&](uint32_t key) { return key < key_limit; }) &&
         std::ranges::all_of(servers, [&](ServerId id) { return id.value < server_limit; });
}

}  // namespace tenure::ownership
