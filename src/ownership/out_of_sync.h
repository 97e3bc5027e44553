// Copies leave many sets in one step. The rules are those of docs/protocol.md.
#pragma once

#include "ownership/set_request.h"

namespace tenure::ownership {

// Stands for a primary's SetRequests, in any order. Each must name the first epoch of its tenure.
struct SetsDigest {
  uint64_t sum = 0;
  friend bool operator==(SetsDigest, SetsDigest) = default;
  TENURE_FIELDS(sum)

  void add(const SetRequest& request);
};

// The sets that these would give, as the next record. Their primaries differ.
std::vector<NewSet> sets_without(const Table& table, std::span<const OutOfSync> record);

// For each of these, the digest of the requests that would do the same to the table. It is empty
// if verdict_on() would stop any of those. So where a primary's own digest is equal, the record
// does just what its requests are entitled to.
std::vector<std::optional<SetsDigest>> digests_of(const Table& table,
                                                  std::span<const OutOfSync> record);

}  // namespace tenure::ownership
