#pragma once

#include <set>

#include "lab/sim/harness.h"
#include "ownership/table.h"

namespace tenure::sim {

// The Auditor's record of the lists that groups' logs have given their shards, and of those that
// operators have asked for.
class ListOracle {
 public:
  using List = std::vector<ServerId>;

  explicit ListOracle(Harness& harness) : harness_(harness) {}

  void asked(const ownership::Lists& by_shard);
  // Fails the run unless an operator has asked for each, and no later change has come first.
  // Returns the shards that have taken theirs.
  std::vector<uint32_t> decided(GroupId group, const ownership::NewLists& record);
  void announced(GroupId group, uint32_t rows) { announced_[group] = rows; }
  // A checkpoint has the lists of the log. One that restarts the log may go back to any that the
  // shard has had, but must then withhold the shard.
  void check(uint32_t shard, const ownership::Table& checkpoint, bool restarts_log);

  // Null if it has none.
  const List* list_of(uint32_t shard) const;
  std::span<const List> all_of(uint32_t shard) const {
    return shards_.contains(shard) ? shards_.at(shard).history : std::span<const List>();
  }
  // The highest ticket of all the lists that it has been given, or 0.
  uint64_t newest_ticket_of(uint32_t shard) const;
  // All that have been given any.
  std::vector<uint32_t> shards() const;

 private:
  struct Shard {
    std::optional<List> list;
    uint64_t ticket = 0;
    std::vector<List> history;
    uint64_t newest_ticket = 0;  // Whatever a recovery has taken back.
  };

  Harness& harness_;
  std::set<std::pair<uint32_t, List>> asked_;
  std::map<uint32_t, Shard> shards_;
  std::map<GroupId, uint32_t> announced_;  // By the last Growth or checkpoint.
};

}  // namespace tenure::sim
