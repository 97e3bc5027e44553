// All that can change about a pod once it has been formatted. docs/pod-map.md says how.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "consensus/placement.h"
#include "memory/verbs.h"
#include "ownership/last_copies.h"
#include "ownership/roster.h"
#include "pod/generation.h"

namespace tenure::pod {

// Two spaces that are no group's: the map's log, and each memory's copy of the newest map.
inline constexpr GroupId kMapGroup(1 << 16);
inline constexpr memory::Space kNoticeSpace(kMapGroup.value + 1);

// Seven neighbours leave each memory one place for a rescuer.
inline constexpr uint32_t kCellSize = 8;
// A beat has room for a claim on this many.
inline constexpr uint32_t kMaxGroupsPerCell = 32;

using ownership::Standing;

// Whose map it is, and when its parts were last changed: see pod/map/stamps.h. A map of format 1
// has none, and nor has the one that a pod begins with. That of a restored pod names only the pod.
struct MapStamps {
  PodId pod;
  WallTime unused;                   // Up to format 4: when an operator last changed the map.
  std::vector<uint64_t> changed_in;  // Versions of the map, and perhaps a digest: see stamps.cc.
  friend bool operator==(const MapStamps&, const MapStamps&) = default;
  TENURE_FIELDS(pod, unused, changed_in)

  bool empty() const { return changed_in.empty(); }
};

struct PodMap {
  static constexpr size_t kFirstFields = 6;

  struct Server {
    RackId rack;
    CellId cell;
    Standing standing{};
    std::string address;  // Means nothing here. Empty: the one that it was formatted with.
    friend bool operator==(const Server&, const Server&) = default;
    TENURE_FIELDS(rack, cell, standing, address)
  };
  struct Group {
    CellId home;  // Whose processes lead it.
    CellId goal;  // Where its memories should lie. While the two differ, it is moving.
    friend bool operator==(const Group&, const Group&) = default;
    TENURE_FIELDS(home, goal)
  };
  // A server that is being replaced. No set may gain it until its new machine has started.
  struct Swap {
    ServerId server;
    bool is_final = false;  // The map names the new machine, so it cannot be called off.
    friend bool operator==(const Swap&, const Swap&) = default;
  };
  // A machine's number is one more than the version of the map in its folder, or 0 if that has
  // none. Every machine that has had this server's id and has a lower number is dismissed.
  struct Machine {
    ServerId server;
    uint64_t number = 0;
    friend bool operator==(const Machine&, const Machine&) = default;
    TENURE_FIELDS(server, number)
  };
  // A server's last drain, by the pod's time.
  struct Drain {
    ServerId server;
    WallTime began;
    WallTime ended;           // Zero until it is undrained.
    WallTime kept_until;      // No log gives its memory's place to another before this.
    bool is_checked = false;  // Its operator counts on the servers that were up and serving.
    friend bool operator==(const Drain&, const Drain&) = default;
    TENURE_FIELDS(server, began, ended, kept_until, is_checked)
  };
  // Who has asked for a checked drain that lasts. A drain of format 3 has none.
  struct DrainOwner {
    ServerId server;
    std::string name;
    friend bool operator==(const DrainOwner&, const DrainOwner&) = default;
    TENURE_FIELDS(server, name)
  };
  // A checked drain that the groups have yet to confirm. Nobody has been told that it holds.
  struct NewDrain {
    ServerId server;
    uint64_t since = 0;      // A version of the map.
    bool is_forced = false;  // The server stays drained, whatever the groups say.
    friend bool operator==(const NewDrain&, const NewDrain&) = default;
    TENURE_FIELDS(server, since, is_forced)
  };
  // The maps after one version, through another, did nothing but give out tickets for homes.
  struct Tickets {
    uint64_t after = 0;
    uint64_t through = 0;
    friend bool operator==(const Tickets&, const Tickets&) = default;
    TENURE_FIELDS(after, through)
  };
  // An operator has given up the copies that a server lacks, for the tenures through this token.
  struct LostDisk {
    ServerId server;
    Epoch through;
    friend bool operator==(const LostDisk&, const LostDisk&) = default;
    TENURE_FIELDS(server, through)
  };

  uint64_t version = 0;
  uint32_t shards = 0;  // As announced to callers. Each group's log grows to its share.
  std::vector<Server> servers;
  std::vector<Group> groups;
  std::vector<ServerId> map_replicas;  // The memories that the map's own log may use.
  // By shard. Only a map of format 1 or 2 has any, and its successors. They stay when every log
  // has them, since a recovery may go back to a log that has not.
  ownership::Lists old_lists;
  uint32_t format = 1;  // That of the release which decided this map.
  MapStamps stamps;
  std::vector<Swap> swaps;
  std::vector<Machine> machines;  // Of the servers that have been replaced.
  bool unused = false;            // Format 2 noted the last step of a removal here.
  // Those whose memories were up when they were told to leave. Nobody has given their disks up.
  std::vector<ServerId> leaving_alive;
  // By group: the version in which its cells last changed, or 0 if it has never left its first.
  std::vector<uint64_t> moved_in;
  bool has_lists = false;     // Some group's log may have an operator's list.
  std::vector<Drain> drains;  // The oldest first. Old ones that are over are forgotten.
  std::optional<ownership::RestartWindow> restart;  // It may be over.
  Labels labels;
  std::vector<DrainOwner> drain_owners;
  // Each server's last machine that came without its copies of shards. Once it has started, it is
  // numbered here as if the map that says so had first named it.
  std::vector<Machine> blank_machines;
  std::vector<NewDrain> new_drains;
  Switch last_switch;
  // Those that are leaving, and stay until their shards' sets are full without them.
  std::vector<ServerId> leaving_with_copies;
  Tickets last_tickets;
  std::vector<LostDisk> lost_disks;  // The last word about each server.
  // Those that are leaving, and for which an operator has accepted one copy or none.
  std::vector<ownership::Going> leaving_early;
  friend bool operator==(const PodMap&, const PodMap&) = default;
  TENURE_FIELDS(version, shards, servers, groups, map_replicas, old_lists, format, stamps, swaps,
                machines, unused, leaving_alive, moved_in, has_lists, drains, restart, labels,
                drain_owners, blank_machines, new_drains, last_switch, leaving_with_copies,
                last_tickets, lost_disks, leaving_early)

  bool may_belong_to(PodId pod) const { return stamps.pod == PodId() || stamps.pod == pod; }
  bool is_copying_old_lists() const { return !old_lists.empty() && !has_lists; }
  // The steps of a change of servers go by this version, so no stream of homes can hold them up.
  uint64_t last_change_but_homes() const {
    return last_tickets.through == version ? last_tickets.after : version;
  }
  Standing standing_of(ServerId server) const { return servers[server.value].standing; }
  bool stays(ServerId server) const { return standing_of(server) < Standing::kLeaving; }
  bool awaits_swap(ServerId server) const;
  bool awaits_new_machine(ServerId server) const;
  const Drain* last_drain_of(ServerId server) const;  // Null if none is known.
  bool has_checked_drain(ServerId server) const;      // One that lasts.
  bool keeps_memory_of(ServerId server, WallTime now) const;
  Duration restart_left_at(WallTime now) const { return restart ? restart->left_at(now) : 0ns; }
  uint64_t machine_of(ServerId server) const;
  // False if that machine's folder has a later map than this one, which may have made it blank.
  bool knows_machine(ServerId server, uint64_t number) const {
    return number <= std::max(version + 1, machine_of(server));
  }
  // The servers that a later map than that has given a blank machine.
  std::vector<ServerId> blank_since(uint64_t earlier) const;
  bool is_removed(ServerId id) const {
    return id.value >= servers.size() || standing_of(id) == Standing::kRemoved;
  }
  // For a server that is leaving: how many copies its removal waits for.
  ownership::Keep keep_without(ServerId server) const;
  void forget_terms_of(ServerId server);
  void set_machine(ServerId server, uint64_t number);
  bool has(Standing standing) const;
  std::vector<ServerId> leaving() const;
  bool is_moving() const;
  // As `moved_in`. A map that does not say may have moved any group itself.
  uint64_t last_move_of(GroupId group) const {
    return group.value < moved_in.size() ? moved_in[group.value] : version;
  }
  // Fills in `moved_in`, for a map that follows that one and has its own version.
  void note_moves_since(const PodMap& before);
  // Whether a change has begun and is not finished.
  bool is_in_flux() const {
    return is_moving() || has(Standing::kJoining) || has(Standing::kLeaving);
  }
  uint32_t cells() const;

  // As a place for a group, and for the map's log, which is spread over cells too.
  consensus::Site site_of(ServerId server) const;
  consensus::Site site_for_map(ServerId server) const;
  std::vector<consensus::Site> sites_for_map(std::span<const ServerId> ids) const;
  // Whether these servers would be spread better over zones and cells with `to` in the place of
  // `from`.
  bool spreads_better(std::span<const ServerId> ids, ServerId from, ServerId to) const;
  // Adds map replicas until there are enough that stay, by the rule of consensus/placement.h.
  void choose_map_replicas(std::span<const ServerId> passed_over = {});
};

}  // namespace tenure::pod

// Format 2 had a time and an incarnation after the server, and none of its swaps was final.
template <>
struct tenure::Codec<tenure::pod::PodMap::Swap> {
  static void put(Bytes& out, const pod::PodMap::Swap& swap) {
    tenure::put(out, swap.server);
    tenure::put(out, WallTime());
    tenure::put(out, uint64_t{swap.is_final});
  }
  static void get(Reader& in, pod::PodMap::Swap& swap) {
    WallTime old_time;
    uint64_t last_field = 0;
    tenure::get(in, swap.server);
    tenure::get(in, old_time);
    tenure::get(in, last_field);
    swap.is_final = old_time == WallTime() && last_field == 1;
  }
};
