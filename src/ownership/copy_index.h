#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "base/ids.h"

namespace tenure::ownership {

class Table;

// Finds a primary's rows whose candidates have certain servers. After a death every primary says
// the same of the same servers, in many records, and only the first should cost a pass over the
// table.
//
// Its owner must replace it whenever a row may have gained a candidate.
class CopyIndex {
 public:
  using Servers = std::bitset<kMaxServers>;

  void cover(const Servers& servers, const Table& table);
  // Rows that no longer have any server that is covered may be among them.
  std::span<const uint32_t> rows_of(ServerId primary) const {
    if (primary.value >= by_primary_.size()) return {};
    return by_primary_[primary.value];
  }
  void forget_primaries() { by_primary_.clear(); }

 private:
  void find_rows(const Table& table);

  Servers servers_;
  std::vector<uint32_t> rows_;
  std::vector<std::vector<uint32_t>> by_primary_;
};

}  // namespace tenure::ownership
