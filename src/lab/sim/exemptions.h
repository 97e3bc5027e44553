#pragma once

#include "lab/sim/auditor.h"

namespace tenure::sim {

// What the faults excuse, by the promises: which servers may lose shards, and which groups may be
// late. It goes by the machines and the wire, and never by what a process believes.
class Exemptions {
 public:
  Exemptions(Pod& pod, const Auditor& auditor);

  // After every fault and every undoing of one, and now and then besides.
  void review();

  // Nothing while its process and its daemon run, and neither is paused.
  std::optional<Instant> down_since(ServerId id) const { return servers_[id.value].down_since; }
  // Whether a fault of its process, its daemon or its links is in force.
  bool is_picked(ServerId id) const { return servers_[id.value].picked_since.has_value(); }
  bool may_lose_shards(ServerId id, Instant when) const;
  // From when the group must be on time. Never, while it lacks memories or the pod has no process.
  Instant counts_from(GroupId group) const { return groups_[group.value].counts_from; }
  // When it last lost its majority, or the pod its last process.
  Instant stopped_at(GroupId group) const { return groups_[group.value].stopped_at; }

 private:
  struct Server {
    uint64_t life = 0;
    std::optional<Instant> down_since;
    std::optional<Instant> picked_since;
    bool only_paused = true;  // Since then.
    Instant excused_until = kLongAgo;
  };
  // What the memories of a group that are up amount to, from best to worst.
  enum class Votes : uint8_t {
    kMajority,
    kAllDisks,     // After a power cut every member is there, with a disk that was synced.
    kEnoughDisks,  // Not every one, but a majority even if one of them was rolled back.
    kTooFew,
  };
  struct Group {
    Votes votes = Votes::kMajority;
    Instant counts_from = kLongAgo;
    Instant stopped_at = kNever;
  };

  void review(ServerId id, Server& server);
  Votes votes_of(GroupId group) const;

  Pod& pod_;
  Harness& harness_;
  const Auditor& auditor_;
  std::vector<Server> servers_;
  std::vector<Group> groups_;
};

}  // namespace tenure::sim
