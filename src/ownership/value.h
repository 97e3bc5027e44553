#pragma once

#include <cstdint>

#include "base/codec.h"

namespace tenure::ownership {

inline constexpr int32_t kNoPrimary = -1;

// What one instance decides.
struct Value {
  int32_t primary = kNoPrimary;
  uint32_t tag = 0;
  friend bool operator==(Value, Value) = default;
  TENURE_FIELDS(primary, tag)
};

// A value for one shard, which is known by its index within its group.
struct Assignment {
  uint32_t index = 0;
  Value value;
  friend bool operator==(Assignment, Assignment) = default;
  TENURE_FIELDS(index, value)
};

}  // namespace tenure::ownership
