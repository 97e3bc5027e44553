// Checks watches that follow one server's shards. A thousand of them hear of a million groups in
// each epoch, so each only keeps a digest of what it is told of a group. After the run that is held
// against the group's history, which also shows anything that was left out.
#pragma once

#include "lab/bench/check/history.h"
#include "lab/bench/check/violations.h"
#include "lab/bench/geometry.h"
#include "pod/calls.h"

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

  OwnStream(const Geometry& geometry, ServerId server) : server_(server), runs_(geometry.groups) {}

  void take(const pod::Settled& settled, Violations& violations);

  ServerId server() const { return server_; }
  const Run& run_of(GroupId group) const { return runs_[group.value]; }
  // The last epoch that it has of every group.
  Epoch reached() const;
  uint64_t entries() const { return entries_; }

 private:
  ServerId server_;
  std::vector<Run> runs_;
  uint64_t entries_ = 0;
};

// Returns how many of the streams went beyond the history, and so could not be checked.
uint64_t check_own_streams(const Geometry& geometry, GroupId group, const History& history,
                           std::span<const OwnStream* const> streams, Violations& violations);

}  // namespace tenure::bench
