// What the measures of write stalls share: a shard as the daemons' notes show it.
#pragma once

#include <algorithm>

#include "lab/bench/faults/fault_log.h"

namespace tenure::bench {

// A shard, as the daemon with its highest token knows it. Each `is_down` is by server.
struct Held {
  Epoch token;
  std::optional<ServerId> by;
  ownership::ServerList set;

  // Returns false, and changes nothing, if the note is of an older tenure.
  bool take(ServerId daemon, const TenureNotes::Note& note) {
    if (note.token < token) return false;
    *this = {note.token, note.is_lost ? std::nullopt : std::optional(daemon), note.set};
    return true;
  }
  bool has_primary(const std::vector<bool>& is_down) const { return by && !is_down[by->value]; }
  bool has_dead_copy(const std::vector<bool>& is_down) const {
    return std::ranges::any_of(set, [&](ServerId id) { return is_down[id.value]; });
  }
  bool has_live_copy(const std::vector<bool>& is_down) const {
    return set.empty() || std::ranges::any_of(set, [&](ServerId id) { return !is_down[id.value]; });
  }
};

inline bool stops_primaries(const Strike& strike) {
  return strike.fault.stops() && strike.fault.hits_primary() && !strike.servers.empty();
}

}  // namespace tenure::bench
