#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "ownership/failover.h"
#include "pod/core/context.h"
#include "pod/core/membership.h"
#include "pod/core/tenure_messages.h"

namespace tenure::pod {

// One group's planned moves that wait for their primaries to release the shards, and the moves of
// shards that their primaries resign. The rules are in docs/protocol.md.
//
// No plan is in the log. Each seal plans its moves afresh, and a move waits only for as long
// as every seal plans it again. So the next leader simply asks anew.
class HandOvers {
 public:
  HandOvers(const Context& context, const Membership& membership, GroupId group,
            const ownership::Table& table)
      : context_(context), membership_(membership), group_(group), table_(table) {}

  // Returns the moves home that were waiting, and should be planned again.
  std::vector<ownership::Assignment> begin_seal(std::span<const Life> lives);
  // Whether the shard can go to its first home now. If `confirmed`, the next seal plans that, even
  // if a client has placed the shard or that server has resigned it.
  bool send_home(uint32_t index, std::span<const Life> lives, bool confirmed);
  // Whether the seal should leave this move out.
  bool defers(ownership::Assignment move, std::span<const Life> lives);
  bool has_deferred(uint32_t index) const { return waiting_.contains(index); }
  // Whether the last seal left out a move from a drained server.
  bool holds_up_drain() const { return holds_up_drain_; }
  // By primary, for all the tenures whose releases are awaited.
  std::multimap<ServerId, ReleaseAsk> asks() const;

  // The indexes of those of its tenures that the log has, and that are not over.
  std::vector<uint32_t> lasting_in(const HandOverRequest& released) const;
  // Whether the log shows that all of these tenures are over.
  bool are_over(const HandOverRequest& released) const;
  // Whether each of these resigned tenures is over, or has no server to take its shard.
  bool are_over_or_kept(const HandOverRequest& resigned, std::span<const Life> lives) const;
  // The next values of those released or resigned shards that can move now. `winners` are the
  // proposals that would win in the next seal, with indexes rising.
  ownership::HandOver record_for(std::span<const HandOverRequest* const> released,
                                 const ownership::Servers& servers,
                                 std::span<const ownership::Assignment> winners);
  // Adds the moves of those resigned shards about which the seal has nothing else to say.
  void move_in_seal(const HandOverRequest& resigned, std::span<const Life> lives,
                    ownership::Seal& seal) const;

  uint64_t shards_handed_over() const { return shards_handed_over_; }
  uint64_t releases_overdue() const { return releases_overdue_; }

 private:
  struct Waiting {
    Epoch began;  // The tenure that is to end.
    int32_t next = 0;
    Instant deadline;
    bool goes_home = false;  // Otherwise its primary is drained.
    bool is_operators = false;
  };
  using Moves = absl::btree_map<uint32_t, Waiting>;  // By index.

  DaemonSign::Stream stream_of_primary(uint32_t index) const;
  bool wants_to_be_asked(uint32_t index) const;
  bool is_still_due(uint32_t index, const Waiting& move, std::span<const Life> lives) const;
  bool is_known(HandOverRequest::Tenure tenure) const;
  bool is_over(ServerId primary, HandOverRequest::Tenure tenure) const;
  bool has_open_instance(uint32_t index) const;
  std::optional<ownership::Value> successor(uint32_t index, std::span<const Life> lives,
                                            ownership::Rule& rule) const;
  std::optional<ownership::Value> taker_of_resigned(uint32_t index,
                                                    std::span<const Life> lives) const;

  const Context& context_;
  const Membership& membership_;
  const GroupId group_;
  const ownership::Table& table_;
  Moves waiting_;
  Moves waited_;  // At the seal before the last.
  bool holds_up_drain_ = false;
  uint64_t shards_handed_over_ = 0;
  uint64_t releases_overdue_ = 0;
};

}  // namespace tenure::pod
