// What a view does, written a second time from docs/protocol.md: slowly, and with none of the
// product's code. The simulator and a property test hold every Table to it.
#pragma once

#include <map>

#include "ownership/records.h"

namespace tenure::sim {

struct PlainShard {
  uint32_t index = 0;
  Epoch epoch;  // Of the value in force.
  ownership::Value value;
  size_t unsettled_failovers = 0;
  bool is_of_old_run = false;  // Its primary has restarted since its tenure began.
  bool is_withheld = false;
  std::vector<ServerId> candidates;  // Empty: any server.
  bool is_chosen = false;            // They are a set or a list.
  std::map<Epoch, ownership::Value> at_once;
};

// The shards rise by index. The result has one entry for each epoch in which any moves, rising.
std::vector<ownership::Early> plain_failovers(const ownership::View& view,
                                              const std::vector<PlainShard>& shards);
// What the view's excusal leaves of the shard's candidates, if it changes them. The shard has had
// the view's failover, and is not in doubt.
std::optional<ownership::ServerList> plain_excusal(const ownership::View& view,
                                                   const ownership::Roster& roster,
                                                   const PlainShard& shard);
// The changes that a seal's view makes to these shards, whose instances in its epoch are open.
std::vector<ownership::Assignment> plain_placements(const ownership::View& view,
                                                    const std::vector<PlainShard>& shards);

}  // namespace tenure::sim
