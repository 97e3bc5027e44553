// The changes that an operator asks of a pod, and the answer.
#pragma once

#include "ownership/premise.h"
#include "pod/calls.h"
#include "pod/generation.h"

namespace tenure::pod {

struct Drain {
  // It is long enough for a reboot with a firmware update, and a forgotten server is still
  // replaced.
  static constexpr Duration kUsualKeep = 15min;
  static constexpr Duration kLongestKeep = 24h * 7;
  // Whether the drain is refused unless its servers may be stopped. With kOnly nothing changes.
  enum class Check : uint8_t { kNone, kFirst, kOnly };

  std::vector<ServerId> servers;
  bool drained = true;
  Check check = Check::kNone;
  // How long their memories keep their places if they are away. If it is empty, a new drain takes
  // kUsualKeep, and a repeat changes nothing. An undrain can only shorten that time, and leaves
  // Tuning::replace_after of it.
  std::optional<Duration> keep;
  WallTime at;        // Set by the process that takes the call.
  std::string owner;  // A checked drain is a repeat only if it has the same.
};

struct Add {
  struct Newcomer {
    RackId rack;
    std::string address;  // One that is in the map already is not added again.
    Label label;
  };
  std::vector<Newcomer> newcomers;
};

struct Remove {
  std::vector<ServerId> servers;
  // Even if one that is down may have history that a group lacks. It waits for only one copy.
  bool force = false;
  bool are_disks_lost = false;  // Likewise, and it waits for none.
};

// Another machine, with an empty memory, is about to take this server's id and its place.
struct Replace {
  ServerId server;
  std::string address;  // Empty: the same.
  bool force = false;   // Even if that leaves a shard with one copy.
  // Takes it out of the sets, but names no new machine, and leaves its address.
  bool only_prepares = false;
  bool keeps_data = false;    // Its copies of shards move to the new machine, so it leaves no set.
  bool is_disk_lost = false;  // Even if it may have a shard's only good copy.
};

struct Reshard {
  uint32_t shards = 0;          // In all. 0: as many as there are.
  ownership::Lists candidates;  // The homes, by shard.
  // If given, the input is only checked, as if the pod had at least this many shards already.
  std::optional<uint32_t> only_check_from;
  // Set by the process that takes the call: the shards that lie beyond the total have been created.
  bool are_others_created = false;
  std::vector<ownership::Premise> premises;  // Beside the homes. It may end early.
};

// Announces that the pod's daemons are about to be restarted.
struct Restart {
  static constexpr Duration kLongest = 10min;

  Duration length{};  // 0: the restart is over.
  WallTime at;        // Set by the process that takes the call.
  // If not 0, the processes make way for those of this protocol, within a restart that has been
  // announced already.
  uint16_t protocol = 0;
  uint32_t format = 0;             // Of that release.
  std::optional<Switch> switches;  // Set by the process that takes the call.
};

// Changes what is given, and leaves the rest. No drawn candidate changes with it.
struct Relabel {
  struct Entry {
    ServerId server;
    std::optional<ZoneId> zone;
    std::optional<uint32_t> weight;
  };
  std::vector<Entry> entries;
  bool force = false;  // Even if one zone would come to have a group's majority.
};

// The copies of shards that these servers lack are gone for good. Only storage daemons act on it.
struct LoseDisks {
  std::vector<ServerId> servers;
  Epoch through;  // It holds for the tenures whose tokens are at most this.
};

using Change = std::variant<Drain, Add, Remove, Replace, Reshard, Restart, Relabel, LoseDisks>;

struct ChangeCall {
  Change change;
  bool restart_map = false;            // If the map's log has lost a majority of its votes.
  uint32_t servers_in_newest_map = 0;  // A restart needs it. As in RecoverCall.
  // A version of the map from before the call's first try. The call does nothing if its subject has
  // been changed since.
  uint64_t made_on = 0;
  Instant deadline = kNever;
};

struct Changed {
  // Numbered as in the client API. A change that was unavailable may yet be decided.
  enum class Verdict : uint8_t { kDecided = 1, kRefused, kUnavailable };
  Verdict verdict;
  std::string reason;
  // If decided: a map in which the change has begun.
  uint64_t map_version = 0;
  Bytes map;  // An encoded PodMap.
  // If unavailable: this try did nothing, since its subject had been changed by `map_version`.
  bool overtaken = false;
  bool mismatch = false;  // If not decided: a Premise is false.
};

}  // namespace tenure::pod
