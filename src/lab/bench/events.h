// All that the checker and the measures learn of a run.
#pragma once

#include <memory>
#include <optional>
#include <variant>

#include "lab/bench/system.h"

namespace tenure::bench {

// Recorded before the call is sent.
struct Proposing {
  std::shared_ptr<const pod::ProposeCall> call;
  Instant due;
};
struct Reading {
  std::shared_ptr<const pod::ReadCall> call;
};

// Recorded once the call has ended, with or without an answer.
struct ProposeEnded {
  std::shared_ptr<const pod::ProposeCall> call;
  std::optional<pod::Answers> answers;
};
struct ReadEnded {
  std::shared_ptr<const pod::ReadCall> call;
  std::optional<pod::Answers> answers;
};

// The watch whose times are measured. It may be shared out among several clients, group by group.
inline constexpr uint32_t kMeasuredWatcher = 0;

struct Watched {
  uint32_t watcher = kMeasuredWatcher;
  pod::Settled settled;
};

struct FailedOver {
  uint32_t watcher = kMeasuredWatcher;
  Failover failover;
};

// A server's own watch has told it that it holds these shards.
struct Handed {
  struct Gain {
    GroupId group;
    Epoch epoch;
    size_t shards = 0;  // How many of those below are of this group and epoch.
  };
  ServerId server;
  std::vector<Gain> gains;
  std::vector<uint32_t> shards;
};

// What the faults in force amount to, from now on.
struct Conditions {
  std::vector<bool> live;     // By server.
  std::vector<bool> touched;  // By server: a fault excuses the pod for taking its shards.
  // By group: certain to lack a memory majority. Set only once the memories are seen to be silent,
  // and cleared before any is brought back.
  std::vector<bool> in_outage;
  // By group: how far ahead most of its memories' clocks are or ever were. Nobody there can tell.
  std::vector<Duration> clock_lead;

  static Conditions without_faults(const Geometry& geometry) {
    return {.live = std::vector(geometry.servers(), true),
            .touched = std::vector(geometry.servers(), false),
            .in_outage = std::vector(geometry.groups, false),
            .clock_lead = std::vector(geometry.groups, Duration::zero())};
  }
};

// How far the geometry's change of shards has come. Asking is recorded before it is done.
struct Resharding {
  bool asked = false;
  std::optional<Epoch> in_force_from;
};

struct Event {
  using What = std::variant<Proposing, Reading, ProposeEnded, ReadEnded, Watched, FailedOver,
                            TableChange, Handed, Conditions, Resharding>;
  Instant at;
  What what;
};

// Some of the groups. Each share is checked and measured by a thread of its own.
struct Share {
  uint32_t index = 0;
  uint32_t of = 1;
  bool has(uint32_t group) const { return group % of == index; }
};

// Whether the columns are equal, and name only shards of the group and servers of the pod.
bool well_formed(const pod::Settled& settled, const Geometry& geometry);
bool well_formed(const TableChange& change, const Geometry& geometry);
// Likewise, and whether every shard has a primary.
bool well_formed(const Failover& failover, const Geometry& geometry);

}  // namespace tenure::bench
