#include "lab/bench/measure/writable.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "lab/bench/measure/held.h"
#include "lab/bench/measure/left_out.h"

namespace tenure::bench {
namespace {

// The times must be in order.
std::optional<Passing> passing_of(const std::vector<Duration>& times) {
  if (times.empty()) return std::nullopt;
  const auto percentile = [&](size_t p) { return times[(times.size() * p + 99) / 100 - 1]; };
  return Passing{times.size(), percentile(50), percentile(90), percentile(99), times.back()};
}

// The shards that have one phase to pass. Times count from the strike, and never go back.
class Gate {
 public:
  explicit Gate(const Geometry& geometry)
      : waits_(geometry.all_shards()), daemons_(geometry.servers()) {}

  struct Daemon {
    uint32_t shards = 0;
    Duration last{};
  };

  void add(uint32_t shard) {
    waits_[shard] = true;
    ++waiting_;
  }
  bool holds(uint32_t shard) const { return waits_[shard]; }
  void pass(uint32_t shard, ServerId daemon, Duration time) {
    waits_[shard] = false;
    --waiting_;
    times_.push_back(time);
    daemons_[daemon.value] = {daemons_[daemon.value].shards + 1, time};
  }

  uint32_t waiting() const { return waiting_; }
  const std::vector<Daemon>& daemons() const { return daemons_; }
  PhaseTimes times(Duration stopped) const {
    std::vector<Duration> of_shards = times_;
    of_shards.insert(of_shards.end(), waiting_, stopped);
    std::vector<Duration> of_daemons;
    for (const Daemon& daemon : daemons_) {
      if (daemon.shards > 0) of_daemons.push_back(daemon.last);
    }
    std::ranges::sort(of_daemons);
    return {passing_of(of_daemons), passing_of(of_shards)};
  }

 private:
  std::vector<bool> waits_;  // By shard.
  uint32_t waiting_ = 0;
  std::vector<Duration> times_;
  std::vector<Daemon> daemons_;  // By server.
};

// Follows the shards that one strike has left waiting.
class Blocked {
 public:
  Blocked(const Strike& strike, const Geometry& geometry, bool keep_sets, const FaultLog& faults,
          std::span<const Held> shards, Instant end)
      : strike_(strike),
        keep_sets_(keep_sets),
        stop_(std::min(strike.undone.value_or(kNever), end)),
        is_down_(geometry.servers()),
        is_new_victim_(geometry.servers()),
        gained_(geometry),
        writable_(geometry),
        heard_(geometry.servers()) {
    find_victims(faults);
    const std::vector<Intervals> stopped = left_out(faults, geometry.groups);
    for (uint32_t shard = 0; shard < geometry.shards; ++shard) {
      const Held& held = shards[shard];
      if (allows_writes(held)) continue;
      if (!held.has_live_copy(is_down_)) {
        ++result_.shards_without_live_copy;
        result_.shards_caught_short += std::ranges::any_of(
            geometry.candidates_of(shard), [&](uint16_t home) { return !is_down_[home]; });
      } else if (overlaps(stopped[shard % geometry.groups], strike.at, strike.at)) {
        ++result_.shards_without_memories;
      } else {
        writable_.add(shard);
        if (!held.has_primary(is_down_)) gained_.add(shard);
      }
    }
  }

  bool is_timed_at(Instant at) const { return at <= stop_; }

  void on_change(uint32_t shard, const Held& held, Instant at) {
    if (!writable_.holds(shard) || !held.has_primary(is_down_)) return;
    if (gained_.holds(shard)) gained_.pass(shard, *held.by, at - strike_.at);
    if (allows_writes(held)) writable_.pass(shard, *held.by, at - strike_.at);
  }

  void on_death(ServerId daemon, const TenureNotes::Death& death) {
    Heard& heard = heard_[daemon.value];
    if (is_new_victim_[death.server.value] && heard.of.insert(death.server.value).second)
      heard.last = std::max(Instant(death.at), strike_.at) - strike_.at;
  }

  Unblocking conclude() {
    const Duration stopped = stop_ - strike_.at;
    // A server that is back before it has been dropped blocks no write any more.
    const bool is_undone = strike_.undone == stop_;
    const auto elapsed = [&](const Gate& gate, const PhaseTimes& phase) {
      return Elapsed{phase.shards.value_or(Passing{}).last, gate.waiting() == 0 || is_undone};
    };
    result_.gained_phase = gained_.times(stopped);
    result_.writable_phase = writable_.times(stopped);
    result_.gained = elapsed(gained_, result_.gained_phase);
    result_.writable = elapsed(writable_, result_.writable_phase);
    result_.shards_cut_short = is_undone ? writable_.waiting() : 0;

    const size_t victims = std::ranges::count(is_new_victim_, true);
    std::vector<Duration> heard;
    Duration latest{};
    for (ServerId id; id.value < heard_.size(); ++id) {
      const Gate::Daemon& daemon = writable_.daemons()[id.value];
      if (daemon.shards == 0) continue;
      heard.push_back(heard_[id.value].of.size() == victims ? heard_[id.value].last : stopped);
      if (daemon.last < latest) continue;
      latest = daemon.last;
      result_.last_daemon = id;
      result_.shards_of_last_daemon = daemon.shards;
    }
    std::ranges::sort(heard);
    result_.heard_phase.daemons = passing_of(heard);
    return result_;
  }

 private:
  struct Heard {
    absl::flat_hash_set<uint32_t> of;  // Victims.
    Duration last{};
  };

  void find_victims(const FaultLog& faults) {
    for (const Strike& other : faults.strikes) {
      if (&other == &strike_ || !stops_primaries(other) || strike_.at < other.at ||
          strike_.at >= other.undone.value_or(kNever)) {
        continue;
      }
      for (const ServerId server : other.servers) is_down_[server.value] = true;
    }
    for (const ServerId server : strike_.servers) {
      is_new_victim_[server.value] = !is_down_[server.value];
      is_down_[server.value] = true;
    }
  }

  bool allows_writes(const Held& held) const {
    return held.has_primary(is_down_) && !(keep_sets_ && held.has_dead_copy(is_down_));
  }

  const Strike& strike_;
  const bool keep_sets_;
  const Instant stop_;
  std::vector<bool> is_down_;        // By server, at the time of the strike.
  std::vector<bool> is_new_victim_;  // Down by this strike alone.
  Gate gained_;
  Gate writable_;
  std::vector<Heard> heard_;  // By daemon.
  Unblocking result_;
};

}  // namespace

std::vector<std::optional<Unblocking>> until_writable(const Geometry& geometry,
                                                      std::span<const TenureNotes> told,
                                                      bool keep_sets, const FaultLog& faults,
                                                      Instant end, Violations& violations) {
  std::vector<Held> shards(geometry.all_shards());
  std::map<size_t, Blocked> timed;  // By strike, until its clock stops.
  std::vector<std::optional<Unblocking>> results(faults.strikes.size());
  size_t struck = 0;
  const auto advance_to = [&](Instant time) {
    for (; struck < faults.strikes.size() && faults.strikes[struck].at <= time; ++struck) {
      if (!stops_primaries(faults.strikes[struck])) continue;
      timed.try_emplace(struck, faults.strikes[struck], geometry, keep_sets, faults, shards, end);
    }
    for (auto next = timed.begin(); next != timed.end();) {
      const auto one = next++;
      if (one->second.is_timed_at(time)) continue;
      results[one->first] = one->second.conclude();
      timed.erase(one);
    }
  };

  absl::flat_hash_set<std::pair<uint32_t, uint64_t>> tokens;
  for (const auto& [server, at, notes, deaths] : told) {
    advance_to(Instant(at));
    for (const TenureNotes::Death& death : deaths) {
      for (auto& [strike, blocked] : timed) blocked.on_death(server, death);
    }
    for (const TenureNotes::Note& note : notes) {
      if (note.is_gained && !tokens.emplace(note.shard, note.token.value).second) {
        violations.add(Rule::kFence, "token {} of shard {} was given again, to server {}",
                       note.token, note.shard, server);
      }
      Held& held = shards.at(note.shard);
      if (!held.take(server, note)) continue;
      for (auto& [strike, blocked] : timed) blocked.on_change(note.shard, held, Instant(at));
    }
  }
  advance_to(kNever);
  return results;
}

}  // namespace tenure::bench
