// The one list of a pod's options, from which files, flags and messages are all made.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "base/result.h"
#include "server/config/options.h"

namespace tenure::server {

struct OptionKey {
  const char* table;
  const char* name;
  const char* help;
  uint32_t least = 0;  // For numbers.
  uint32_t most = UINT32_MAX;
};

// Calls visit(key, field...) for each option, with that field of each of `options`.
template <typename Visit, typename... Options>
void for_each_option(Visit visit, Options&... options) {
  using K = OptionKey;
  constexpr uint32_t kHourMs = 3'600'000;
  constexpr uint32_t kSecondUs = 1'000'000;
  visit(K{"pod", "servers", "Each is one process and one memory host"}, options.servers...);
  visit(K{"pod", "racks", "Server i stands in rack i % racks", 1}, options.racks...);
  visit(K{"pod", "zones", "Server i stands in zone i % zones", 1}, options.zones...);
  visit(K{"pod", "tie_breakers", "If not 0, the last zone has just so many servers, the last"},
        options.tie_breakers...);
  visit(K{"pod", "shards", "Each has one primary in every epoch", 1}, options.shards...);
  visit(K{"pod", "epoch_ms", "The length of an epoch", 1, kHourMs}, options.epoch_ms...);
  visit(K{"pod", "replicas", "Memories for each group: 3, 5 or 7"}, options.replicas...);
  visit(K{"pod", "candidates", "Servers that may be a shard's primary; 0: any"},
        options.candidates...);
  visit(K{"pod", "candidate_seed", "Fixes how candidates are drawn; 0: differently in each pod"},
        options.candidate_seed...);
  visit(K{"pod", "sets", "Primaries may call SetCandidates, and so every shard waits after a loss"},
        options.sets...);
  visit(K{"pod", "durability", "Where a write is before it is acknowledged; disk with --dir"},
        options.durability...);
  visit(K{"pod", "heartbeat_ms", "0: chosen to suit the servers per core", 0, kHourMs},
        options.heartbeat_ms...);
  visit(K{"pod", "timeout_ms", "Silence that counts as death; 0: chosen likewise", 0, kHourMs},
        options.timeout_ms...);
  visit(K{"pod", "failover", "tick: shards move only in seals, for a data path that cannot fence"},
        options.failover...);
  visit(K{"pod", "failback_after_ms",
          "Shards go home to a server that has been live this long; 0: never"},
        options.failback_after_ms...);
  visit(
      K{"pod", "keepalive", "A server is a primary only while its storage daemon calls KeepAlive"},
      options.keepalive...);
  visit(
      K{"pod", "min_copies",
        "The fewest copies in sync that a drain, or dropping dead servers, leaves a shard", 1, 16},
      options.min_copies...);
  visit(K{"pod", "max_fills", "Copies that removals and rebalances fill at once at each server", 1},
        options.max_fills...);
  visit(K{"pod", "groups", "Fewer groups fail over sooner; 0: chosen to suit the pod"},
        options.groups...);
  visit(K{"pod", "groups_per_cell", "In place of groups, for the same number in every cell"},
        options.groups_per_cell...);
  visit(K{"pod", "groups_per_server", "In place of groups, for more and smaller groups"},
        options.groups_per_server...);
  visit(K{"pod", "replace_after_ms", "How long a memory may stay away before it is replaced", 1},
        options.replace_after_ms...);
  visit(K{"pod", "rollbacks",
          "Disks of a group that may come back from a power cut as old copies; default: a minority",
          0, 3},
        options.rollbacks...);
  visit(K{"pod", "tls", "Serve gRPC and HTTP over TLS"}, options.tls...);
  visit(K{"fabric", "memory_us", "Least time for a read or write", 0, kSecondUs},
        options.memory_us...);
  visit(K{"fabric", "message_us", "Least time for a message", 0, kSecondUs}, options.message_us...);
  visit(K{"fabric", "permission_us", "Least time for a permission change", 0, kSecondUs},
        options.permission_us...);
  visit(K{"fabric", "attach_us", "Least time to admit an accessor", 0, kSecondUs},
        options.attach_us...);
  visit(K{"fabric", "transport", "auto: shared-memory rings within one machine"},
        options.transport...);
}

// The names of an enum's values, in order.
constexpr std::array<std::string_view, 2> names_of(Durability) { return {"memory", "disk"}; }
constexpr std::array<std::string_view, 2> names_of(Transport) { return {"auto", "tcp"}; }
constexpr std::array<std::string_view, 2> names_of(Failover) { return {"early", "tick"}; }

// An option's value as it is written in TOML.
template <typename Value>
std::string to_toml(Value value) {
  if constexpr (std::is_enum_v<Value>) {
    return fmt::format("\"{}\"", names_of(value)[static_cast<size_t>(value)]);
  } else {
    return fmt::format("{}", value);
  }
}

inline std::string to_toml(std::optional<uint32_t> value) {
  return value ? to_toml(*value) : "unset";
}

// Checks each option by itself. Whether they make a pod together is for pod::Layout to say.
Result<> check_ranges(const PodOptions& options);
// A majority of old copies looks like a sound group, however many disks are waited for.
inline uint32_t most_rollbacks(const PodOptions& options) {
  return std::max(options.replicas / 2, 1U);
}
inline uint32_t rollbacks_of(const PodOptions& options) {
  return options.rollbacks.value_or(most_rollbacks(options));
}

// The same options, with the number of groups stated. A formatted pod's file always states it.
PodOptions with_groups_chosen(PodOptions options);

// Fails, naming each difference, unless a pod that has `actual` is what `wanted` asks for.
Result<> check_same(const PodOptions& wanted, const PodOptions& actual);

}  // namespace tenure::server
