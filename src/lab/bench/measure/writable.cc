#include "lab/bench/measure/writable.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "lab/bench/measure/left_out.h"

namespace tenure::bench {
namespace {

// A shard, as the daemon with its highest token knows it.
struct Held {
  Epoch token;
  std::optional<ServerId> by;
  ownership::ServerList set;
};

// The shards that one strike has left waiting.
struct Blocked {
  size_t strike = 0;
  std::vector<bool> is_down;  // By server.
  std::vector<bool> waits;    // By shard.
  size_t waiting = 0;
  Instant freed;  // The last of them so far.

  bool allows_writes(const Held& held) const {
    const auto down = [&](ServerId id) { return is_down[id.value]; };
    return held.by && !down(*held.by) && std::ranges::none_of(held.set, down);
  }
};

bool stops_primaries(const Strike& strike) {
  return strike.fault.stops() && strike.fault.hits_primary() && !strike.servers.empty();
}

Blocked blocked_by(size_t number, const Geometry& geometry, const FaultLog& faults,
                   std::span<const Held> shards) {
  const Instant at = faults.strikes[number].at;
  Blocked blocked{number, std::vector<bool>(geometry.servers()), std::vector<bool>(shards.size()),
                  0, at};
  for (const Strike& strike : faults.strikes) {
    if (!stops_primaries(strike) || at < strike.at || at >= strike.undone.value_or(kNever))
      continue;
    for (const ServerId server : strike.servers) blocked.is_down[server.value] = true;
  }
  const std::vector<Intervals> stopped = left_out(faults, geometry.groups);
  for (uint32_t shard = 0; shard < shards.size(); ++shard) {
    const Held& held = shards[shard];
    const bool has_live_copy = held.set.empty() || std::ranges::any_of(held.set, [&](ServerId id) {
                                 return !blocked.is_down[id.value];
                               });
    if (blocked.allows_writes(held) || !has_live_copy ||
        overlaps(stopped[shard % geometry.groups], at, at)) {
      continue;
    }
    blocked.waits[shard] = true;
    ++blocked.waiting;
  }
  return blocked;
}

}  // namespace

std::vector<std::optional<Elapsed>> until_writable(const Geometry& geometry,
                                                   std::vector<TenureNotes> told,
                                                   const FaultLog& faults, Instant end,
                                                   Violations& violations) {
  std::vector<Held> shards(geometry.shards);
  std::vector<Blocked> all_blocked;
  size_t struck = 0;
  const auto strike_until = [&](Instant time) {
    for (; struck < faults.strikes.size() && faults.strikes[struck].at <= time; ++struck) {
      if (stops_primaries(faults.strikes[struck]))
        all_blocked.push_back(blocked_by(struck, geometry, faults, shards));
    }
  };

  absl::flat_hash_set<std::pair<uint32_t, uint64_t>> tokens;
  std::ranges::stable_sort(told, {}, &TenureNotes::at);
  for (const auto& [server, at, notes] : told) {
    strike_until(Instant(at));
    for (const TenureNotes::Note& note : notes) {
      if (note.is_gained && !tokens.emplace(note.shard, note.token.value).second) {
        violations.add(Rule::kFence, "token {} of shard {} was given again, to server {}",
                       note.token, note.shard, server);
      }
      Held& held = shards.at(note.shard);
      if (note.token < held.token) continue;
      held = {note.token, note.is_lost ? std::nullopt : std::optional(server), note.set};
      for (Blocked& blocked : all_blocked) {
        if (!blocked.waits[note.shard] || !blocked.allows_writes(held)) continue;
        blocked.waits[note.shard] = false;
        --blocked.waiting;
        blocked.freed = Instant(at);
      }
    }
  }
  strike_until(kNever);

  std::vector<std::optional<Elapsed>> times(faults.strikes.size());
  for (const Blocked& blocked : all_blocked) {
    const Strike& strike = faults.strikes[blocked.strike];
    // A server that is back before it has been dropped blocks no write any more.
    const Instant done =
        std::min(blocked.waiting == 0 ? blocked.freed : kNever, strike.undone.value_or(kNever));
    times[blocked.strike] = {std::min(done, end) - strike.at, done <= end};
  }
  return times;
}

}  // namespace tenure::bench
