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

  Rule& rule() { return rule_; }
  // Those of the block from `first` on whose primaries in force are gone, or have restarted. With
  // no hops, it goes by the settled ones.
  std::span<uint32_t> concerned(const Rows& rows, const Hops* hops, uint32_t first);
  // Whether a row's taker may depend on which rows were given one before it.
  bool may_deal() const { return !chosen_.empty() || draw_.candidates.count() == 0; }
  // Rule::taker() for each row. If `only_sure`, there is none unless its life is sure.
  void find_takers(std::span<const uint32_t> rows, bool only_sure, std::span<uint16_t> takers);

 private:
  // A server's life, its place among the candidates and its id, in that order of weight.
  using Rank = uint32_t;

  Rank best_of(uint32_t row);

  const CandidateStore& chosen_;
  const GroupDraw& draw_;
  Rule rule_;
  // Both are by server, and have one more for all that the view does not list.
  std::vector<uint8_t> is_concerned_;
  std::vector<Rank> ranks_;
  std::array<uint32_t, kRowsInBlock> rows_;
};

}  // namespace tenure::ownership
