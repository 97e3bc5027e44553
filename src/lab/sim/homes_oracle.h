#pragma once

#include <set>

#include "lab/sim/harness.h"
#include "lab/sim/shard_oracle.h"
#include "ownership/premise.h"
#include "ownership/table.h"

namespace tenure::sim {

// The Auditor's record of the homes that groups' logs have given their shards, and of those that
// operators have asked for. It shares no code with the table's store of homes.
class HomesOracle {
 public:
  using List = ownership::ServerList;

  explicit HomesOracle(Harness& harness) : harness_(harness) {}

  // The premises are beside the lists, and may end early.
  void asked(const ownership::Lists& by_shard, std::span<const ownership::Premise> premises);
  // Fails the run unless an operator has asked for each on a premise that holds, and no later
  // change has come first. Returns the shards that have taken theirs.
  std::vector<uint32_t> decided(GroupId group, const ownership::NewHomes& record,
                                const ShardOracle& births);
  void decided(GroupId group, ownership::Succession succession);
  // For homes that no change of homes has given: a birth's, or those of an earlier format's list.
  void put(uint32_t shard, std::span<const ServerId> homes);
  void created_or_deleted(uint32_t shard) { shards_[shard].was_created_or_deleted = true; }
  // A checkpoint has the homes of the log. One that restarts the log may go back to any that a
  // shard has had.
  void check(GroupId group, const ownership::Table& checkpoint, bool restarts_log);
  // Fails the run unless the shard has had these homes.
  void check_told(uint32_t shard, const List& homes) const;

  List of(uint32_t shard) const;
  // Whether a change that was asked after that map has reached the log, or may have passed over the
  // shard since that was created or deleted.
  bool has_change_after(uint32_t shard, uint64_t map_version) const;

 private:
  struct Shard {
    std::optional<List> given;  // Otherwise they are drawn.
    uint64_t ticket = 0;
    uint64_t newest_ticket = 0;  // Whatever a recovery has taken back.
    bool was_created_or_deleted = false;
    std::vector<List> history;
  };
  using Successions = std::vector<ownership::Succession>;  // In the order of the log.

  List drawn_for(uint32_t shard) const;
  bool is_any_premise_true(uint32_t shard, const List& homes, std::optional<Epoch> born) const;
  bool has_had(uint32_t shard, const List& homes) const;

  Harness& harness_;
  std::multimap<std::pair<uint32_t, List>, ownership::Premise> asked_;
  std::map<uint32_t, Shard> shards_;
  std::map<GroupId, Successions> successions_;
  // Every state that the successions of each group have been in.
  std::multimap<GroupId, Successions> earlier_successions_;
};

}  // namespace tenure::sim
