// What only the logs of format 2 hold. It is read, and never written.
#pragma once

#include "ownership/lists.h"

namespace tenure::ownership {

// The records after it rest on this version of the pod map, which still had the operators' lists.
struct OldMapRecord {
  static constexpr size_t kFirstFields = 1;

  // Its bytes are passed over, since the lists are taken from the map itself.
  struct Extract {
    std::vector<ServerId> not_serving;
    Lists lists;
    TENURE_FIELDS(not_serving, lists)
  };

  uint64_t version = 0;
  std::optional<Extract> extract;
  TENURE_FIELDS(version, extract)
};

}  // namespace tenure::ownership
