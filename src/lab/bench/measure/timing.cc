#include "lab/bench/measure/timing.h"

#include <algorithm>

#include "lab/bench/measure/left_out.h"

namespace tenure::bench {

Timing::Timing(const Geometry& geometry, std::span<const GroupTally> tallies,
               const FaultLog& faults, Instant end)
    : geometry_(geometry),
      tallies_(tallies),
      end_(end),
      left_out_(left_out(faults, geometry.groups)),
      stranded_(in_any_group(&GroupTally::stranded)),
      stranded_at_tick_(in_any_group(&GroupTally::stranded_at_tick)),
      stranded_in_table_(in_any_group(&GroupTally::stranded_in_table)),
      stranded_at_servers_(in_any_group(&GroupTally::stranded_at_servers)) {}

Intervals Timing::in_any_group(Intervals GroupTally::*which) const {
  std::vector<Interval> all;
  for (uint32_t group = 0; group < geometry_.groups; ++group) {
    std::ranges::copy(without(tallies_[group].*which, left_out_[group]), std::back_inserter(all));
  }
  return merged(std::move(all));
}

const GroupTally::Receipt* Timing::received(uint32_t group, Epoch epoch) const {
  const auto& receipts = tallies_[group].received;
  const size_t offset = epoch - geometry_.first_epoch;
  return offset < receipts.size() ? &receipts[offset] : nullptr;
}

EpochTiming Timing::of(Epoch epoch) const {
  const Instant tick = geometry_.tick_of(epoch);
  EpochTiming timing{.epoch = epoch};
  for (uint32_t group = 0; group < geometry_.groups; ++group) {
    const GroupTally::Receipt* receipt = received(group, epoch);
    const Instant at = receipt ? receipt->at : end_;
    if (receipt) {
      timing.shards_failed_over += receipt->failovers;
      timing.shards_without_primary += receipt->without_primary;
      timing.shards_received += geometry_.shards_in(group);
      timing.last_received = std::max(timing.last_received, at);
    }
    // A majority that is lost only after the epoch has come in, or was missed, excuses nothing.
    const Instant owed_until = std::clamp(at, tick, tick + geometry_.epoch);
    if (overlaps(left_out_[group], tick, owed_until)) {
      timing.shards_left_out += geometry_.shards_in(group);
      continue;
    }
    if (!timing.settle) timing.settle.emplace();
    timing.settle->time = std::max(timing.settle->time, at - tick);
    timing.settle->finished &= receipt != nullptr;
  }
  timing.missed =
      timing.settle && (timing.settle->time > geometry_.epoch || !timing.settle->finished);
  return timing;
}

std::optional<Elapsed> Timing::failover(const Strike& strike) const {
  return until_served(geometry_.has_table ? stranded_in_table_ : stranded_, strike);
}

std::optional<Elapsed> Timing::failover_by_watch(const Strike& strike) const {
  return until_served(stranded_, strike);
}

std::optional<Elapsed> Timing::failover_at_servers(const Strike& strike) const {
  return geometry_.has_server_watchers ? until_served(stranded_at_servers_, strike) : std::nullopt;
}

std::optional<Elapsed> Timing::failover_at_tick(const Strike& strike) const {
  return until_served(stranded_at_tick_, strike);
}

std::optional<Elapsed> Timing::until_served(const Intervals& stranded, const Strike& strike) const {
  if (!strike.fault.stops() || !strike.fault.hits_primary() || strike.servers.empty()) {
    return std::nullopt;
  }
  const Instant done = first_gap(stranded, strike.at);
  return Elapsed{.time = std::min(done, end_) - strike.at, .finished = done <= end_};
}

bool Timing::all_primaries_live() const {
  return !overlaps(stranded_, end_, end_) && !overlaps(stranded_in_table_, end_, end_) &&
         !overlaps(stranded_at_servers_, end_, end_);
}

bool Timing::received_through(Epoch epoch) const {
  for (uint32_t group = 0; group < geometry_.groups; ++group) {
    if (overlaps(left_out_[group], end_, end_)) continue;
    if (!received(group, epoch)) return false;
  }
  return true;
}

}  // namespace tenure::bench
