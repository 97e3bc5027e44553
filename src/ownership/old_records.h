// What only the logs of earlier formats hold. It is read, and never written.
#pragma once

#include "ownership/candidate_set.h"

namespace tenure::ownership {

// Of format 2. The records after it rest on this version of the pod map, which still had the
// operators' lists.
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

// Primaries' sets from before format 5. Nothing else said then that a copy had moved, so the homes
// move with them.
struct OldSets {
  std::vector<NewSet> sets;
  TENURE_FIELDS(sets)
};

// Likewise, from format 4. An operator's set could then add servers, and ended the doubt.
struct ForcedSets {
  std::vector<NewSet> of_primaries;
  std::vector<NewSet> of_operators;
  std::vector<uint32_t> losing;  // These sets had grown for good, and now lose a copy.
  TENURE_FIELDS(of_primaries, of_operators, losing)
};

}  // namespace tenure::ownership
