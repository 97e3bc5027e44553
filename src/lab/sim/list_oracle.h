#pragma once

#include <set>

#include "lab/sim/harness.h"
#include "ownership/table.h"

namespace tenure::sim {

// The Auditor's record of the lists of shards that have no sets: the homes that their candidates
// have followed, or what the pod map of an earlier format held.
class ListOracle {
 public:
  using List = std::vector<ServerId>;

  explicit ListOracle(Harness& harness) : harness_(harness) {}

  void asked(const ownership::Lists& by_shard);
  // Fails the run unless an operator has asked for each, and no later change has come first.
  // Returns the shards that have taken theirs.
  std::vector<uint32_t> decided(GroupId group, const ownership::NewLists& record);
  void put(uint32_t shard, std::span<const ServerId> list);
  void announced(GroupId group, uint32_t rows) { announced_[group] = rows; }
  // A checkpoint has the lists of the log. One that restarts the log may go back to any that the
  // shard has had, but must then withhold the shard.
  void check(uint32_t shard, const ownership::Table& checkpoint, bool restarts_log);

  // Null if it has none.
  const List* list_of(uint32_t shard) const;
  std::span<const List> all_of(uint32_t shard) const {
    return shards_.contains(shard) ? shards_.at(shard).history : std::span<const List>();
  }
  // All that have been given any.
  std::vector<uint32_t> shards() const;

 private:
  struct Shard {
    std::optional<List> list;
    uint64_t ticket = 0;
    std::vector<List> history;
  };

  Harness& harness_;
  std::set<std::pair<uint32_t, List>> asked_;
  std::map<uint32_t, Shard> shards_;
  std::map<GroupId, uint32_t> announced_;  // By the last Growth or checkpoint.
};

}  // namespace tenure::sim
