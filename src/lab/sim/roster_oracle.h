#pragma once

#include "lab/sim/set_oracle.h"

namespace tenure::sim {

// The Auditor's record of how servers stand in one group's log. It fails the run if a roster
// differs from its map, if a server is removed with a shard's last copy or before its copies are
// replaced, if the pod changes homes without need, or if a set gains a server that it must not.
class RosterOracle {
 public:
  RosterOracle(Harness& harness, SetOracle& sets, GroupId group)
      : harness_(harness), sets_(sets), group_(group) {}

  const ownership::Roster& roster() const { return roster_; }
  bool is_in_doubt(uint32_t index) const {
    return has_had_loss_ && !beyond_doubt_.contains(index) &&
           !sets_.shards.is_vacant(harness_.layout.shard_at(group_, index));
  }

  // For every record, before the sets have taken it. The group has so many shards by then.
  void decided(const ownership::Change& change, uint32_t shards, const Proposal& by);
  // A checkpoint has the roster of the log. One that restarts the log brings no removed server
  // back.
  void check(const ownership::Table& checkpoint, bool restarts_log);
  // Whether that map names a machine of the server that the log has yet to hear of.
  bool has_new_machine(const pod::Layout& layout, ServerId server) const;

 private:
  void check_against_map(const ownership::Roster& roster);
  bool has_doubt_among(uint32_t shards) const;
  void grow(ownership::Growth growth, uint32_t shards);
  void check_doubts(std::span<const ServerId> retired);
  size_t copies_owed(uint32_t shard, ServerId leaver, ownership::Keep keep) const;
  void check_copies_replaced(std::span<const ServerId> retired, uint32_t shards);
  void check_own_homes(const ownership::NewHomes& record, uint32_t shards);
  void check_removals(const ownership::Roster& next, uint32_t shards);
  void check_gains(const ownership::NewSet& set);
  void check_replacements(const ownership::Roster& next, uint32_t shards);
  void evict(const ownership::Evictions& evictions, const Proposal& by);

  Harness& harness_;
  SetOracle& sets_;
  GroupId group_;
  ownership::Roster roster_;
  bool has_had_loss_ = false;
  bool is_answered_for_ = false;  // An operator's word has ended the last doubt of that loss.
  uint32_t shards_at_loss_ = 0;
  uint32_t announced_ = 0;
  std::set<uint32_t> beyond_doubt_;  // By index.
};

}  // namespace tenure::sim
