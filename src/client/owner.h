#pragma once

#include <cstdint>
#include <functional>

namespace tenure::client {

struct Owner {
  int32_t primary = -1;  // -1: no candidate was alive.
  uint32_t tag = 0;
  uint64_t epoch = 0;  // The newest in which the shard is known to have this value.
  // The epoch in which this tenure began, or in which the table did. It changes with each tenure,
  // even of the same server. Other programs see the same number, so it must not serve as a token.
  uint64_t since = 0;
  // The primary's fencing token, which no other run has. When it changes the primary must drop
  // what it has cached. It is 0 in an onlooker's table, which gives none.
  uint64_t token = 0;
  friend bool operator==(Owner, Owner) = default;
};

using VisitOwner = std::function<void(uint32_t shard, const Owner&)>;

}  // namespace tenure::client
