#pragma once

#include <bitset>

#include "ownership/candidate_store.h"
#include "ownership/group_draw.h"

namespace tenure::ownership {

// Finds the rows whose candidates have certain servers. After a death every primary says the same
// of the same server, in several records, and only the first should cost a pass over the table.
//
// Its owner must clear it whenever a row may have gained a candidate.
class CopyIndex {
 public:
  using Servers = std::bitset<kMaxServers>;

  // Rising. Rows that no longer have any of the servers, or never had, may be among them.
  std::span<const uint32_t> rows_with(const Servers& servers, uint32_t size,
                                      const CandidateStore& chosen, const GroupDraw& draw);

 private:
  Servers servers_;
  std::vector<uint32_t> rows_;
};

}  // namespace tenure::ownership
