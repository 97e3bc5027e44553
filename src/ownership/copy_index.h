#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "base/ids.h"

namespace tenure::ownership {

class Table;

// Finds the rows whose candidates have certain servers. After a death every primary says the same
// of the same server, in several records, and only the first should cost a pass over the table.
//
// Its owner must replace it whenever a row may have gained a candidate.
class CopyIndex {
 public:
  using Servers = std::bitset<kMaxServers>;
  struct Entry {
    uint32_t row;
    int32_t primary;  // The one in force.
  };

  // By rising row. Rows that no longer have any of the servers, or never had, may be among them.
  std::span<const Entry> rows_with(const Servers& servers, const Table& table);
  void forget_primaries() { has_primaries_ = false; }

 private:
  void find_rows(const Table& table);

  Servers servers_;
  std::vector<Entry> entries_;
  bool has_primaries_ = false;
};

}  // namespace tenure::ownership
