#pragma once

#include <map>
#include <set>
#include <string>

#include "lab/bench/exemptions.h"
#include "lab/bench/measure/interval.h"
#include "lab/bench/window.h"
#include "ownership/value.h"

namespace tenure::bench {

// A move counts as timely if it was due this long before its tick.
inline constexpr Duration kTimelyMove = 100ms;

// What clients have seen of one group. The counts cover the measured epochs.
struct GroupTally {
  struct Receipt {
    Instant at;
    uint32_t failovers = 0;  // Shards to which the pod itself gave another value.
    uint32_t without_primary = 0;
  };
  std::vector<Receipt> received;  // For each epoch from the geometry's first.
  // While some shard had a live candidate, and a plain watch knew no live primary for it.
  Intervals stranded;
  Intervals stranded_at_tick;     // The same for a client that ignores Failover.
  Intervals stranded_in_table;    // The same for the library's table.
  Intervals stranded_at_servers;  // While no live server had been told that it holds such a shard.
  uint64_t moves = 0;             // Instances that decided a client's value.
  uint64_t timely_moves = 0;      // Instances with a timely move to a server that stayed live.
  uint64_t timely_moves_won = 0;
  uint64_t moves_preempted = 0;  // Proposals whose instances decided a failover's value.
  uint64_t shards_gone_home = 0;
  uint64_t moves_home_called_off = 0;
  uint64_t most_epochs_ahead = 0;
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
  // Whether an event can make any difference to it.
  static bool heeds(const Event& event);
  void on_event(const Event& event);
  // After the last event. Moves for epochs that never settled have lost.
  void finish();

 private:
  struct Move {
    uint32_t index;
    int32_t primary;
    Instant due;
  };
  // What decided an instance.
  enum class Cause : uint8_t { kNothingNew, kMove, kFailover, kGoingHome, kCalledOff };
  // The primaries that one kind of client knows.
  struct View {
    Intervals& stranded;
    std::vector<int32_t> primaries;  // By index.
    uint32_t stranded_shards = 0;
    Instant marked_at = kLongAgo;

    void mark(Instant at);
  };
  struct Group {
    Group(uint32_t id, GroupTally& tally, const Geometry& geometry);

    uint32_t id;
    GroupTally& tally;
    std::vector<uint32_t> tags;  // By index, in the last settled epoch.
    // By index: a client's value began the tenure. One that only names the primary again may come
    // after that has been asked to release the shard.
    std::vector<bool> placed_by_client;
    std::map<uint32_t, Instant> faults_spent_through;  // By index, on moves that were called off.
    View at_tick;
    View early;
    View table;  // These two have no shards unless the geometry has such clients.
    View servers;
    std::vector<Epoch> handed_in;  // By index: the highest epoch in which a server was told of it.
    std::vector<Epoch> failed_over_to;  // By index: the highest epoch of any Failover.
    std::map<Epoch, std::vector<uint32_t>> failovers;  // Indexes, until their epochs settle.
    std::map<Epoch, std::vector<Move>> moves;          // Likewise.
    // The last time that it stood still for longer than a fault's excuse lasts.
    Epoch stopped_in;
    Instant resumed_at = kLongAgo;
  };

  Group* find(GroupId id) const;
  Epoch next_of(const Group& group) const;
  void on_proposing(const Proposing& event);
  void on_failover(const Failover& failover, Instant at);
  void on_settled(const pod::Settled& settled, Instant at);
  void on_table(const TableChange& change);
  void on_handed(const Handed& handed, Instant at);
  void on_conditions(const Conditions& conditions, Instant at);
  void count_changes(Group& group, const pod::Settled& settled, GroupTally::Receipt& receipt);
  uint32_t count_without_primary(const Group& group, Epoch epoch) const;
  bool stranded(uint32_t shard, int32_t primary) const;
  void learn(View& view, uint32_t shard, int32_t primary) const;
  void count_stranded(Instant at);
  std::vector<Cause> hand_overs_in(Group& group, const pod::Settled& settled,
                                   std::span<const uint32_t> moved_early) const;
  bool may_have_been_due(const Group& group, int32_t home, Epoch epoch) const;
  bool spend_fault(Group& group, uint32_t index, Epoch epoch) const;
  std::optional<int32_t> drawn_home_of(uint32_t shard) const;
  bool goes_home(const Group& group, uint32_t shard, int32_t to, Epoch epoch) const;
  void judge_failover(Group& group, uint32_t index, Epoch epoch, Epoch due_in);
  void judge_moves(Group& group, Epoch epoch, std::span<const Cause> causes);

  const Geometry& geometry_;
  Window window_;
  std::vector<std::unique_ptr<Group>> groups_;  // Null outside the share.
  std::vector<Instant> live_since_;             // By server. kNever while it is not live.
  std::vector<Interval> last_lives_;            // By server: the last that has ended.
  std::set<Instant> faults_changed_at_;
  bool any_live_ = true;
  Exemptions exemptions_;
  Resharding resharding_;
};

}  // namespace tenure::bench
