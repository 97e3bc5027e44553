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

// What a copy's primary knew of the shard's past. lineage.h makes and judges it.
struct Lineage {
  uint8_t history = 0;          // It changes whenever the shard may have given writes up.
  uint16_t highest_server = 0;  // The highest id among the members and the homes.
};

// What the last primary to use a copy has left on it. Of two stamps of one shard, the greater is
// the newer.
struct Stamp {
  Epoch token;
  uint64_t version = 0;  // Of the shard's set.
  WriteId last_write;
  Origin origin;    // The copy fills it in as it stores the stamp. It is left out of comparisons.
  Lineage lineage;  // So is this.

  bool is_blank() const { return token == Epoch(0); }
  // An erased copy is blank, but notes the token of the primary that let it go. Otherwise this is
  // 0.
  Epoch erased_under() const { return is_blank() ? last_write.token : Epoch(0); }
  auto age() const { return std::tie(token, version, last_write); }
  friend bool operator==(const Stamp& a, const Stamp& b) { return a.age() == b.age(); }
  friend auto operator<=>(const Stamp& a, const Stamp& b) { return a.age() <=> b.age(); }
  // A message's greeting names the pod.
  TENURE_FIELDS(token, version, last_write, origin.birth, lineage.history, lineage.highest_server)
};

}  // namespace tenure::replica
