#pragma once

#include <span>
#include <vector>

#include "base/codec.h"

namespace tenure::ownership {

inline constexpr size_t kMaxCandidates = 16;

// Many lists of candidates, packed into three columns. Each list has a key, which is its shard's
// number in a call, and its shard's index in a group's log. An empty list stands for any server.
struct Lists {
  struct One {
    uint32_t key = 0;
    std::vector<ServerId> servers;
  };

  Lists() = default;
  Lists(std::initializer_list<One> lists) {
    for (const One& list : lists) add(list.key, list.servers);
  }

  size_t size() const { return keys.size(); }
  bool empty() const { return keys.empty(); }
  std::span<const ServerId> at(size_t place) const {
    const uint32_t begin = place == 0 ? 0 : ends[place - 1];
    return std::span(servers).subspan(begin, ends[place] - begin);
  }
  void add(uint32_t key, std::span<const ServerId> list);
  // Whether the columns fit together, and every key and server is below its limit. Lists that come
  // from a peer or a disk must pass this before at() is called.
  bool is_sound(uint32_t key_limit, uint32_t server_limit) const;

  std::vector<uint32_t> keys;
  std::vector<uint32_t> ends;  // Of each list's run of `servers`.
  std::vector<ServerId> servers;
  friend bool operator==(const Lists&, const Lists&) = default;
  TENURE_FIELDS(keys, ends, servers)
};

}  // namespace tenure::ownership
