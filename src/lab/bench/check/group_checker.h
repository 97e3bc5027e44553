#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "lab/bench/check/history.h"
#include "lab/bench/check/violations.h"
#include "lab/bench/exemptions.h"

namespace tenure::bench {

inline constexpr uint32_t kMostUnsettledFailovers = 2;

// Checks all that clients send to one group and hear from it, in the order in which it happened.
// Watches fill the history. What is said of a later epoch is kept until a watch gets there.
class GroupChecker {
 public:
  // A decision that was told for an epoch which no watch has reached.
  struct Unwatched {
    Epoch epoch;
    uint32_t index;
    Value value;
  };

  // What an answer says of its instance. A read that names its epoch says the least.
  enum class Claim { kRead, kDecided, kInForce, kSettled };

  GroupChecker(const Geometry& geometry, GroupId group, const Exemptions& exemptions, Spill& spill,
               Violations& violations);

  void on_conditions(const Conditions& conditions, Instant at);
  void on_resharding(const Resharding& resharding) { resharding_ = resharding; }
  void on_offer(Epoch epoch, uint32_t index, Value value, bool at_once, Instant at);
  void on_refusal(Epoch epoch, uint32_t index, Value value);
  void on_decision(Epoch epoch, uint32_t index, Value value, Claim claim, Instant at);
  // The rule is broken unless a failover decided this instance, ahead of its seal. No watcher need
  // have heard of that failover, so this is judged once the epoch is known.
  void demand_failover(Epoch epoch, uint32_t index, Rule rule);
  // These two must be well formed.
  void on_failover(const Failover& failover, Instant at);
  void on_watched(uint32_t watcher, const pod::Settled& settled, Instant at);
  // Judges what can be judged of the decisions that no watch has reached.
  void finish();

  // By what clients have been told so far.
  bool known_decided(Epoch epoch, uint32_t index) const;
  Epoch known_settled(uint32_t index) const;
  Epoch known_in_force(uint32_t index) const;

  GroupId group() const { return group_; }
  uint32_t shard_at(uint32_t index) const { return index * geometry_.groups + group_.value; }
  const History& history() const { return history_; }
  // In order of epoch and then of index, and each instance once.
  std::vector<Unwatched> unwatched() const;

 private:
  // What has been said of an epoch that no watch has reached. It is only listed here, and is held
  // against the whole table once that is known: a look-up for each entry would miss the cache.
  struct OpenEpoch {
    struct Early {
      absl::InlinedVector<std::pair<Value, Instant>, 1> offers;  // With when they were sent.
      bool told = false;
    };
    std::vector<Assignment> offered;
    std::vector<Assignment> refused;
    std::vector<Assignment> told;
    absl::flat_hash_map<uint32_t, Early> early;  // By index: where a proposal was at once.
    absl::flat_hash_set<uint32_t> failed_over;   // Indexes that a Failover has listed.
    absl::flat_hash_set<uint32_t> read_ahead;    // Indexes whose winning proposal a read has shown.
    std::vector<std::pair<uint32_t, Rule>> demands;
  };
  struct Stream {
    Epoch next;
    std::vector<Value> values;
  };

  std::vector<Unwatched> all_unwatched() const;
  static std::optional<Instant> note_early(OpenEpoch& open, uint32_t index, Value value);
  bool before_tick(Epoch epoch, Instant at) const;
  bool ticked_in_outage(Epoch epoch) const;
  void check_seal_time(Epoch epoch, Instant at);
  void check_time_in_force(Epoch epoch, uint32_t index, Instant at);
  bool check_reach_in_outage(Epoch epoch, uint32_t index);
  void check_hops(uint32_t index, Instant at);
  void note_deposed(Epoch epoch, const OpenEpoch& open, std::span<const Assignment> changes);
  void judge_demand(Epoch epoch, uint32_t index, Rule rule);
  void check_agreement(Epoch epoch, uint32_t index, Value earlier, Value later);
  void check_failover(Epoch epoch, uint32_t index, Value value, Epoch decided_in);
  bool may_hold(Epoch epoch, uint32_t index, int32_t primary) const;
  void check_new_candidates(Epoch epoch, const OpenEpoch& open);
  std::vector<Assignment> advance(Stream& stream, const pod::Settled& settled);
  void compare_with_history(Epoch epoch, std::span<const Assignment> changes, Stream& stream);
  void extend_history(std::span<const Assignment> changes, std::vector<uint32_t> renewals);

  const Geometry& geometry_;
  GroupId group_;
  const Exemptions& exemptions_;
  Violations& violations_;
  History history_;
  std::map<Epoch, OpenEpoch> open_;
  std::map<uint32_t, Stream> streams_;   // By watcher.
  std::vector<Epoch> answered_settled_;  // By index: the newest that an answer showed settled.
  std::vector<Epoch> told_in_force_;     // Likewise, settled or failed over.
  // The servers from which the pod itself was seen to take shards in an epoch.
  absl::flat_hash_set<std::pair<uint64_t, int32_t>> deposed_;
  std::optional<Instant> outage_since_;
  Duration clock_lead_;
  Resharding resharding_;
  std::map<uint32_t, std::span<const uint16_t>> new_candidates_;  // By index.
};

}  // namespace tenure::bench
