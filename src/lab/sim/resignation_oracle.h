#pragma once

#include <set>

#include "lab/sim/set_oracle.h"

namespace tenure::sim {

// The Auditor's record of who has resigned which shard, by the groups' logs.
class ResignationOracle {
 public:
  ResignationOracle(Harness& harness, const SetOracle& sets) : harness_(harness), sets_(sets) {}

  // Only that entitles the pod to take the shard as a resigned one.
  void asked(uint32_t shard, ServerId primary, Epoch token) {
    asked_.emplace(shard, std::pair(primary, token));
  }
  // Fails the run unless the primary has resigned its present tenure, which has lasted so long, and
  // the rules let this server take the shard.
  void decided(uint32_t shard, ServerId primary, ownership::Value next, Duration lasted,
               const SetOracle::IsInTenure& is_in_tenure);
  // For a move that the pod makes only to send the shard home.
  void check_move_home(uint32_t shard, ownership::Value next);
  void begin_run(GroupId group, ServerId server);
  // A recovery forgets all of the group's resignations.
  void check(GroupId group, const ownership::Table& checkpoint, bool is_recovery);

  // Those that still count.
  std::set<ServerId> resigners_of(uint32_t shard) const;

 private:
  struct Shard {
    uint64_t version = 0;  // Of the set that they have resigned.
    std::set<ServerId> resigners;
  };

  Harness& harness_;
  const SetOracle& sets_;
  std::multimap<uint32_t, std::pair<ServerId, Epoch>> asked_;  // By shard.
  std::map<uint32_t, Shard> shards_;
};

}  // namespace tenure::sim
