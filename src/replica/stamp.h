#pragma once

#include "base/codec.h"

namespace tenure::replica {

// A write is named by the token under which it was made, and by its count within the shard.
struct WriteId {
  Epoch token;
  uint64_t count = 0;

  friend auto operator<=>(const WriteId&, const WriteId&) = default;
  TENURE_FIELDS(token, count)
};

// What a copy belongs to. origin.h makes and judges these marks. A mark of 0 says nothing.
struct Origin {
  uint32_t pod = 0;
  uint16_t birth = 0;

  friend bool operator==(Origin, Origin) = default;
};

// What the last primary to use a copy has left on it. Of two stamps of one shard, the greater is
// the newer.
struct Stamp {
  Epoch token;
  uint64_t version = 0;  // Of the shard's set.
  WriteId last_write;
  Origin origin;  // The copy fills it in as it stores the stamp. It is left out of comparisons.

  bool is_blank() const { return token == Epoch(0); }
  auto age() const { return std::tie(token, version, last_write); }
  friend bool operator==(const Stamp& a, const Stamp& b) { return a.age() == b.age(); }
  friend auto operator<=>(const Stamp& a, const Stamp& b) { return a.age() <=> b.age(); }
  // A message's greeting names the pod.
  TENURE_FIELDS(token, version, last_write, origin.birth)
};

}  // namespace tenure::replica
