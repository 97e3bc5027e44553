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

// What the last primary to use a copy has left on it. The greater of two stamps is the newer.
struct Stamp {
  Epoch token;
  uint64_t version = 0;  // Of the shard's set.
  WriteId last_write;

  bool is_blank() const { return token == Epoch(0); }
  friend auto operator<=>(const Stamp&, const Stamp&) = default;
  TENURE_FIELDS(token, version, last_write)
};

}  // namespace tenure::replica
