// Checks watches that follow one server's shards. A thousand of them hear of a million groups in
// each epoch, so each only keeps a digest of what it is told of a group. After the run that is held
// against the group's history, which also shows anything that was left out.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "lab/bench/check/history.h"
#include "lab/bench/check/violations.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// What one stream has said.
class OwnStream {
 public:
  // Of one group. The epochs are 0 until something has come.
  struct Run {
    Epoch first;
    Epoch last;
    uint64_t digest = 0;
  };

  // One entry of a Failover.
  struct Early {
    Epoch settled;  // The stream's last epoch of the group when it came.
    Epoch epoch;
    uint32_t shard;
    Value value;
  };
  // What a storage daemon that follows the stream by proto/tenure.proto believes of a shard.
  struct Belief {
    Epoch heard;  // The highest epoch wins.
    Epoch token;  // Of its last tenure.
    bool holds = false;
  };

  OwnStream(const Geometry& geometry, ServerId server)
      : geometry_(geometry), server_(server), runs_(geometry.groups) {}

  void take(const pod::Settled& settled, Violations& violations);
  void take(const Failover& failover, Violations& violations);

  ServerId server() const { return server_; }
  const Run& run_of(GroupId group) const { return runs_[group.value]; }
  std::span<const Early> failovers_of(GroupId group) const;
  const absl::flat_hash_map<uint32_t, Belief>& beliefs() const { return beliefs_; }
  uint64_t entries() const { return entries_; }

 private:
  void believe(const pod::Settled& word, bool is_failover);

  const Geometry& geometry_;
  ServerId server_;
  std::vector<Run> runs_;
  std::map<GroupId, std::vector<Early>> failovers_;
  absl::flat_hash_map<uint32_t, Belief> beliefs_;  // By shard.
  uint64_t entries_ = 0;
};

// Returns how many of the streams went beyond the history, and so could not be checked.
uint64_t check_own_streams(const Geometry& geometry, GroupId group, const History& history,
                           std::span<const OwnStream* const> streams, Violations& violations);

// A data path refuses a token once it has seen a higher one. So a server is fenced out if its
// stream leaves it holding a shard under a token that another server has since outdone.
void check_fences(const Geometry& geometry, std::span<const OwnStream* const> streams,
                  Violations& violations);

}  // namespace tenure::bench
