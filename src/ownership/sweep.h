#pragma once

#include <array>

#include "ownership/candidate_store.h"
#include "ownership/group_draw.h"
#include "ownership/hops.h"

namespace tenure::ownership {

// The two loops that a view runs over a table's columns, a block of rows at a time. In a mass fault
// who is dead is as good as random, so neither has a branch on it. Their results are a Rule's.
class Sweep {
 public:
  static constexpr uint32_t kRowsInBlock = 1024;

  Sweep(const View& view, const CandidateStore& chosen, const GroupDraw& draw);

  const Rule& rule() const { return rule_; }
  // Those of the block from `first` on whose primaries in force are gone, or have restarted.
  std::span<uint32_t> concerned(const Rows& rows, const Hops& hops, uint32_t first);
  // Rule::heir() for each row of one block. If `only_sure`, there is none unless its life is sure.
  std::span<uint16_t> heirs(std::span<const uint32_t> rows, bool only_sure);

 private:
  // A server's life, its place among the candidates and its id, in that order of weight.
  using Rank = uint32_t;

  Rank best_of(uint32_t row) const;

  const CandidateStore& chosen_;
  const GroupDraw& draw_;
  const Rule rule_;
  // Both are by server, and have one more for all that the view does not list.
  std::vector<uint8_t> is_concerned_;
  std::vector<Rank> ranks_;
  std::array<uint32_t, kRowsInBlock> rows_;
  std::array<uint16_t, kRowsInBlock> heirs_;
};

}  // namespace tenure::ownership
