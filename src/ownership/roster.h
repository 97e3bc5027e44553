#pragma once

#include "base/time.h"
#include "ownership/life.h"

namespace tenure::ownership {

// Numbered as in the client API. Only a server that is serving gains primaries.
enum class Standing : uint8_t {
  kServing,
  kDrained,
  kJoining,  // Added, and not yet seen running.
  kLeaving,  // Its memory is being replaced in every log.
  kRemoved,  // Its id is never used again.
};

// A time in which an operator restarts the pod's daemons, and every shard waits for its server.
struct RestartWindow {
  WallTime began;
  Duration length{};
  friend bool operator==(RestartWindow, RestartWindow) = default;
  TENURE_FIELDS(began, length)

  // One that lies far ahead was dated by a wrong clock, and must not suspend failover until then.
  Duration left_at(WallTime now) const {
    const Duration left = began + length - now;
    return left > 0ns && left <= length * 2 ? left : 0ns;
  }
};

// Which servers exist and how they stand, by one group's log. As a record, it takes the place of
// the roster before it. A log that has none belongs to a pod in which every server serves.
struct Roster {
  struct Entry {
    ServerId server;
    Standing standing{};
    bool awaits_swap = false;  // A blank machine is to take its place, so no set may gain it.
    bool is_retired = false;   // It is leaving, and this group has agreed that it may be removed.
    friend bool operator==(const Entry&, const Entry&) = default;
    TENURE_FIELDS(server, standing, awaits_swap, is_retired)
  };

  uint64_t map_version = 0;  // Of the pod map that it was taken from.
  uint32_t servers = kMaxServers;
  std::vector<Entry> exceptions;  // Those that do not simply serve, rising.
  std::optional<RestartWindow> restart;
  friend bool operator==(const Roster&, const Roster&) = default;
  TENURE_FIELDS(map_version, servers, exceptions, restart)

  bool is_sound() const;
  bool says_the_same_as(const Roster& other) const {
    return servers == other.servers && exceptions == other.exceptions && restart == other.restart;
  }
  // A server beyond the roster is as good as removed.
  Entry of(ServerId server) const;
  bool serves(ServerId server) const { return of(server).standing == Standing::kServing; }
  bool stays(ServerId server) const { return of(server).standing < Standing::kLeaving; }
  bool is_removed(ServerId server) const { return of(server).standing == Standing::kRemoved; }
  // An operator may stop any other server at any moment, so nothing may count on one.
  bool is_in_service(ServerId server) const;
  std::vector<ServerId> leaving() const;
  bool has_retired() const;
  uint32_t removals() const;
  // Who may gain shards, given who lives: a server that does not serve is drained, and one that is
  // removed is dead. Both are by server.
  std::vector<Life> apply_to(std::span<const Life> lives) const;

  // The servers must be leaving.
  void retire(std::span<const ServerId> retiring);
};

}  // namespace tenure::ownership
