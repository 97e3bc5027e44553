#pragma once

#include <map>
#include <string>

#include "lab/bench/events.h"
#include "lab/bench/measure/interval.h"
#include "lab/bench/window.h"
#include "ownership/value.h"

namespace tenure::bench {

// A move counts as timely if it was due this long before its tick.
inline constexpr Duration kTimelyMove = 100ms;
// A fault excuses a failover until this long, and one epoch, after it was undone.
inline constexpr Duration kTouchLingers = 1s;

// What clients have seen of one group. The counts cover the measured epochs.
struct GroupTally {
  struct Receipt {
    Instant at;
    uint32_t failovers = 0;  // Shards to which the pod itself gave another primary.
  };
  std::vector<Receipt> received;  // For each epoch from the geometry's first.
  // While some shard had a live candidate, and clients knew no live primary for it.
  Intervals stranded;
  uint64_t moves = 0;         // Instances that decided a client's value.
  uint64_t timely_moves = 0;  // Instances with a timely move to a server that stayed live.
  uint64_t timely_moves_won = 0;
  uint64_t needless_failovers = 0;
  std::string first_needless_failover;
};

// Follows the measured watch of some groups, and keeps their tallies.
class Meter {
 public:
  // There is a tally for every group of the pod. It touches only those of its share.
  Meter(const Geometry& geometry, std::span<GroupTally> tallies, Share share = {});

  // Until this is called, no epoch counts as measured.
  void set_window(const Window& window) { window_ = window; }
  void on_event(const Event& event);
  // After the last event. Moves for epochs that never settled have lost.
  void finish();

 private:
  struct Move {
    uint32_t index;
    int32_t primary;
    Instant due;
  };
  struct Group {
    uint32_t id;
    GroupTally& tally;
    std::vector<ownership::Value> values;  // The newest that clients know.
    uint32_t stranded_shards = 0;
    std::map<Epoch, std::vector<Move>> timely_moves;
  };

  void on_proposing(const Proposing& event);
  void on_settled(const pod::Settled& settled, Instant at);
  void on_conditions(const Conditions& conditions, Instant at);
  void on_resharding(const Resharding& resharding, Instant at);
  bool stranded(uint32_t shard, int32_t primary) const;
  void count_stranded(Group& group, Instant at);
  void judge_failover(Group& group, uint32_t shard, Epoch epoch, int32_t from);
  void judge_moves(Group& group, std::span<const Move> moves, const std::vector<bool>& won);

  const Geometry& geometry_;
  Window window_;
  std::vector<std::unique_ptr<Group>> groups_;  // Null outside the share.
  // By server.
  std::vector<Instant> live_since_;     // kNever while it is not live.
  std::vector<Instant> touched_until_;  // kNever while a fault applies.
  bool any_live_ = true;
  Resharding resharding_;
};

}  // namespace tenure::bench
