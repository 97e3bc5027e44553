#include "lab/bench/measure/stalls.h"

#include "lab/bench/measure/held.h"
#include "lab/bench/measure/left_out.h"

namespace tenure::bench {
namespace {

// The first victims of a strike may be serving again before the last has been started, so all count
// as back from when the undoing began.
Instant return_of(const Strike& strike) {
  if (!strike.undone) return kNever;
  return strike.fault.lasts ? std::min(*strike.undone, strike.at + *strike.fault.lasts)
                            : *strike.undone;
}

class StallReplay {
 public:
  StallReplay(const Geometry& geometry, const FaultLog& faults)
      : geometry_(geometry),
        faults_(faults),
        stopped_(left_out(faults, geometry.groups)),
        shards_(geometry.shards),
        is_down_(geometry.servers()),
        results_(faults.strikes.size()) {
    for (size_t number = 0; number < faults.strikes.size(); ++number) {
      const Strike& strike = faults.strikes[number];
      if (!stops_primaries(strike)) continue;
      results_[number].emplace();
      turns_.emplace(strike.at, Turn{number, false});
      turns_.emplace(return_of(strike), Turn{number, true});
    }
  }

  void take(const TenureNotes& told) {
    const Instant at(told.at);
    advance_to(at);
    for (const TenureNotes::Note& note : told.notes) {
      if (shards_.at(note.shard).held.take(told.server, note) && newest_strike_)
        judge(note.shard, at);
    }
    note_full_sets(at);
  }

  std::vector<std::optional<Stalls>> conclude(Instant end) {
    advance_to(end);
    for (uint32_t shard = 0; shard < shards_.size(); ++shard) end_stall(shard, end, false);
    end_refills(end, false);
    return std::move(results_);
  }

 private:
  struct Turn {
    size_t strike = 0;
    bool is_return = false;
  };
  struct Shard {
    Held held;
    Instant stalled_since = kNever;
    uint32_t stalled_under = 0;  // The newest strike at that time.
    bool has_lacked_copy = false;
    bool is_short = false;
  };

  void advance_to(Instant time) {
    while (!turns_.empty() && turns_.begin()->first <= time) {
      const auto turn = turns_.extract(turns_.begin());
      apply(turn.mapped(), turn.key());
    }
  }

  void apply(Turn turn, Instant at) {
    is_down_.assign(is_down_.size(), false);
    for (const Strike& strike : faults_.strikes) {
      if (!stops_primaries(strike) || at < strike.at || at >= return_of(strike)) continue;
      for (const ServerId server : strike.servers) is_down_[server.value] = true;
    }
    if (turn.is_return) {
      refilling_.push_back(turn.strike);
    } else {
      newest_strike_ = turn.strike;
    }
    // A server that was killed serves again only under a new token.
    const Strike& strike = faults_.strikes[turn.strike];
    std::vector<bool> is_killed(is_down_.size());
    for (const ServerId server : strike.servers)
      is_killed[server.value] = !turn.is_return && strike.fault.kills();
    for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
      std::optional<ServerId>& primary = shards_[shard].held.by;
      if (primary && is_killed[primary->value]) primary.reset();
      judge(shard, at);
    }
    note_full_sets(at);
  }

  void judge(uint32_t number, Instant at) {
    Shard& shard = shards_[number];
    const Held& held = shard.held;
    const bool has_live_copy = held.has_live_copy(is_down_);
    const bool is_short = has_live_copy && lacks_live_home(number);
    short_sets_ += is_short - std::exchange(shard.is_short, is_short);
    if (held.has_primary(is_down_) && !held.has_dead_copy(is_down_))
      return end_stall(number, at, true);
    if (shard.stalled_since == kNever) {
      shard.stalled_since = at;
      shard.stalled_under = *newest_strike_;
    }
    shard.has_lacked_copy |= !has_live_copy;
  }

  bool lacks_live_home(uint32_t shard) const {
    const ownership::ServerList& set = shards_[shard].held.set;
    return std::ranges::any_of(geometry_.candidates_of(shard), [&](uint16_t home) {
      return !is_down_[home] && std::ranges::count(set, ServerId(home)) == 0;
    });
  }

  void end_stall(uint32_t number, Instant at, bool finished) {
    Shard& shard = shards_[number];
    const Instant since = std::exchange(shard.stalled_since, kNever);
    if (since == kNever) return;
    const Elapsed stall{at - since, finished};
    if (std::exchange(shard.has_lacked_copy, false) ||
        overlaps(stopped_[number % geometry_.groups], since, at)) {
      std::optional<Elapsed>& longest = results_[shard.stalled_under]->longest_skipped;
      if (!longest || stall.time > longest->time) longest = stall;
    } else if (Elapsed& longest = results_[*newest_strike_]->longest; stall.time > longest.time) {
      longest = stall;
    }
  }

  void note_full_sets(Instant at) {
    if (short_sets_ == 0) end_refills(at, true);
  }

  void end_refills(Instant at, bool finished) {
    for (const size_t strike : std::exchange(refilling_, {}))
      results_[strike]->sets_full = {at - return_of(faults_.strikes[strike]), finished};
  }

  const Geometry& geometry_;
  const FaultLog& faults_;
  const std::vector<Intervals> stopped_;  // By group.
  std::multimap<Instant, Turn> turns_;    // Those yet to come.
  std::vector<Shard> shards_;
  std::vector<bool> is_down_;
  std::optional<size_t> newest_strike_;  // Nothing is judged before the first.
  int64_t short_sets_ = 0;
  std::vector<size_t> refilling_;  // Strikes that were undone since every set was last full.
  std::vector<std::optional<Stalls>> results_;
};

}  // namespace

std::vector<std::optional<Stalls>> find_stalls(const Geometry& geometry,
                                               std::span<const TenureNotes> told,
                                               const FaultLog& faults, Instant end) {
  StallReplay replay(geometry, faults);
  for (const TenureNotes& notes : told) {
    if (Instant(notes.at) <= end) replay.take(notes);
  }
  return replay.conclude(end);
}

}  // namespace tenure::bench
