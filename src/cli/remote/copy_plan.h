// Which homes `tenure rebalance --copies` moves.
#pragma once

#include "ownership/home_picker.h"

namespace tenure::cli {

struct HomeMove {
  uint32_t shard = 0;
  ServerId from;
  ServerId to;
};

// `homes` are by shard, of those that may move. `servers` are by id, and count the homes of all
// shards. Every home on a server that does not stay is replaced, if any server is left for it. Then
// homes go from the fullest of the servers that are ready to the emptiest, for their weights, until
// no move would help. None of those makes a shard share a zone or a rack more than it did.
std::vector<HomeMove> plan_home_moves(ownership::Lists homes,
                                      std::vector<ownership::HomePicker::Server> servers);

}  // namespace tenure::cli
