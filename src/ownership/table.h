#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "ownership/candidate_set.h"
#include "ownership/candidate_store.h"
#include "ownership/old_records.h"
#include "ownership/roster.h"
#include "ownership/value.h"

namespace tenure::ownership {

// From now on, whatever this server holds was given to this run of it.
struct ServerIncarnation {
  ServerId server;
  uint32_t incarnation = 0;
  friend bool operator==(ServerIncarnation, ServerIncarnation) = default;
  TENURE_FIELDS(server, incarnation)
};

// Settles every epoch up to this one. Those before it are unchanged, but for values decided early.
struct Seal {
  static constexpr size_t kFirstFields = 2;

  Epoch epoch;
  std::vector<Assignment> changes;
  std::vector<ServerIncarnation> incarnations;
  // The shards whose values in this epoch are a client's, though no tag shows it.
  std::vector<uint32_t> untagged;
  // Servers whose storage has a new run, rising. What they hold in this epoch is given them anew.
  std::vector<ServerId> new_runs;
  TENURE_FIELDS(epoch, changes, incarnations, untagged, new_runs)
};

// Values decided ahead of their epoch's seal: at once, or by a leader that is too late for one.
struct Early {
  Epoch epoch;
  std::vector<Assignment> values;
  TENURE_FIELDS(epoch, values)
};

// A group's checkpoint must fit in one write.
inline constexpr uint32_t kMaxShardsPerGroup = 1 << 20;

// The group has this many shards from now on. The new ones had no primary in any earlier epoch.
struct Growth {
  uint32_t shards = 0;
  TENURE_FIELDS(shards)
};

// Values that are in force from now on, ahead of their epochs' seals. This record decides them,
// unless they were decided at once. Within an epoch the indexes rise.
struct Failovers {
  std::vector<Early> moves;
  std::vector<ServerIncarnation> incarnations;
  TENURE_FIELDS(moves, incarnations)
};

// Operators' lists, by index. A list for a shard that has yet to be added waits for it.
struct NewLists {
  uint64_t ticket = 0;  // A version of the pod map, which puts changes of lists in order.
  Lists lists;
  TENURE_FIELDS(ticket, lists)

  bool is_sound() const { return ticket > 0 && lists.is_sound(kMaxShardsPerGroup, kMaxServers); }
};

// These servers are leaving, and every shard can do without them. So that this stays true until
// the next roster, no set may come to rely on them.
struct Retirement {
  std::vector<ServerId> servers;
  TENURE_FIELDS(servers)
};

// The server leaves every set for which Table::would_evict() holds.
struct Eviction {
  ServerId server;
  TENURE_FIELDS(server)
};

// From now on no proposal of these values wins.
struct Refusals {
  std::vector<Early> proposals;
  TENURE_FIELDS(proposals)
};

// An operator's word that the last loss took no change of these shards' candidates.
struct EndedDoubts {
  std::vector<uint32_t> indexes;
  TENURE_FIELDS(indexes)
};

// What one record of a group's log says.
using Change =
    std::variant<Seal, std::vector<Early>, Growth, Failovers, std::vector<NewSet>, OldMapRecord,
                 Refusals, EndedDoubts, Roster, NewLists, Retirement, Eviction>;

// A shard whose value differs from that of the epoch before.
struct Move {
  uint32_t index = 0;
  Value from;
  Value to;
};

// Epochs that a recovery has written off: those after the first, through the second.
struct Loss {
  Epoch known_through;
  Epoch lost_through;
  TENURE_FIELDS(known_through, lost_through)
};

// What a checkpoint holds.
struct Snapshot {
  static constexpr size_t kFirstFields = 5;

  Epoch settled;
  bool is_decision = false;
  std::vector<Value> values;
  std::vector<Early> earlies;
  std::optional<Loss> last_loss;
  Failovers failovers;  // Those that have not settled, in order, and every incarnation on record.
  std::vector<Epoch> tenures_began;    // By index.
  std::vector<uint32_t> untagged;      // As in a seal.
  std::vector<CandidateSet> old_sets;  // By index. Only formats 1 and 2 have them here.
  // By index: whether the doubt that the last loss left has ended. Empty until one has.
  std::vector<uint8_t> doubt_ended;
  uint64_t old_map_version = 0;  // Of the last OldMapRecord, until a roster has followed.
  Refusals refusals;             // For epochs that have not settled.
  std::optional<OldMapRecord::Extract> old_extract;  // It is passed over.
  bool withholds_all = false;  // Otherwise the last loss withholds only shards that have sets.
  CandidateStore chosen;
  Roster roster;
  TENURE_FIELDS(settled, is_decision, values, earlies, last_loss, failovers, tenures_began,
                untagged, old_sets, doubt_ended, old_map_version, refusals, old_extract,
                withholds_all, chosen, roster)
};

// The values of one group's shards: in its last settled epoch, in every epoch since the table was
// restored, and ahead of their seals.
class Table {
 public:
  struct InForce {
    Epoch epoch;
    Value value;
    friend bool operator==(InForce, InForce) = default;
  };

  // With as many shards as the group was formatted with.
  explicit Table(uint32_t shards) : first_shards_(shards) { grow(shards); }

  uint32_t first_shards() const { return first_shards_; }
  Epoch settled() const { return settled_; }
  // Whether values() is that epoch's decision. It is not before the first seal, or after a loss.
  bool is_decision() const { return is_decision_; }
  std::span<const Value> values() const { return values_; }

  // Whether it has settled this epoch since it was restored. The next five need that.
  bool knows(Epoch epoch) const { return epoch > restored_at_ && epoch <= settled_; }
  Value value_in(Epoch epoch, uint32_t index) const;
  std::vector<Move> moves_in(Epoch epoch) const;
  bool has_moved_in(Epoch epoch, uint32_t index) const {
    return undo_from(first_undo_after(epoch - 1), index) != value_in(epoch, index);
  }
  // What all such look-ups have cost so far. Each undoes every later move of its shard.
  uint64_t moves_undone() const { return moves_undone_; }
  // The shards that were given anew to the primary that they had in the epoch before, rising.
  std::span<const uint32_t> renewals_in(Epoch epoch) const;
  // The first from this one on that has a move or a renewal, or has not settled.
  Epoch first_news_from(Epoch epoch) const;

  // Of an instance that has not settled: whatever was decided, whether or not it is in force.
  std::optional<Value> early_value(Epoch epoch, uint32_t index) const;
  // Calls visit(epoch, index, value) for each of those up to this epoch, with epochs rising. One
  // that was decided at once and then put in force comes twice.
  template <typename Visit>
  void for_each_early(Epoch through, Visit visit) const;
  // The epochs that have any, rising.
  std::vector<Epoch> early_epochs() const;
  // Not counting failovers.
  size_t early_count() const;

  // Those that have not settled, in the order of the log. Until the next seal the list only grows.
  // Every instance of a shard before the last of its failovers is decided.
  std::span<const Early> failovers() const { return failovers_; }
  // A shard's last failover, or else its value in the last settled epoch.
  InForce in_force(uint32_t index) const {
    const bool is_ahead = index < last_failover_.size() && last_failover_[index].epoch > settled_;
    return is_ahead ? last_failover_[index] : InForce{settled_, values_[index]};
  }
  std::vector<Value> values_in_force() const;
  // The highest in which any shard's value is in force.
  Epoch furthest_in_force() const;
  // Whether these, which are by server, know of another run of it than the one on record.
  bool is_new_incarnation(ServerId server, std::span<const uint32_t> incarnations) const;

  // The epoch in which the primary that is in force was given the shard, or given it anew.
  Epoch tenure_began(uint32_t index) const { return tenures_began_[index]; }
  // Whether a client chose its value in the last settled epoch. Otherwise the pod did.
  bool is_clients(uint32_t index) const { return values_[index].tag != 0 || untagged_[index]; }
  // Those that were decided at once, and have yet to settle, but for the one in force. Those that a
  // failover has passed over are among them, since their seals will still name their primaries.
  std::vector<Value> values_ahead(uint32_t index) const;

  // With the pod's seed, these two say who may be given each shard. See candidates_of().
  const CandidateStore& chosen() const { return chosen_; }
  const Roster& roster() const { return roster_; }
  // It is empty, and has version 0, unless the shard has a set.
  CandidateSet set_of(uint32_t index) const;
  // Whether the shard's set has the server, and another that stays. A set that is in doubt is left
  // alone, since a change would end the doubt.
  bool would_evict(uint32_t index, ServerId server) const;

  // Whether a loss may have taken changes of the shard's set, and nobody has set or confirmed it
  // since.
  bool is_in_doubt(uint32_t index) const {
    return last_loss_ && (index >= doubt_ended_.size() || !doubt_ended_[index]);
  }

  // A loss leaves shards without primaries, since any of their candidates may have been dropped.
  // The pod gives such a shard none until a client that knows of the loss has proposed one, or the
  // doubt has ended. That goes for shards that are added meanwhile too: they may have existed.
  bool is_withheld(uint32_t index) const {
    return is_in_doubt(index) && (withholds_all_ || chosen_.version_of(index) > 0) &&
           values_[index].primary == kNoPrimary &&
           tenures_began_[index] <= last_loss_->lost_through + 1 &&
           in_force(index).epoch == settled_;
  }

  // The newest version of the pod map that the log has followed. It is the roster's, unless the log
  // has had no roster since it was of format 2.
  uint64_t map_version() const { return std::max(roster_.map_version, old_map_version_); }

  // Of an instance that has not settled.
  bool is_refused(Epoch epoch, Assignment proposal) const {
    return !refusals_.empty() && refusals_.contains(refusal_of(epoch, proposal));
  }
  Refusals refusals() const;
  size_t refusal_count() const { return refusals_.size(); }

  bool can_follow(const Change& change) const;
  // Empty unless the bytes are a change that can follow this state.
  std::optional<Change> parse(ByteView bytes) const;
  void apply(const Change& change);
  bool apply(ByteView bytes);
  // Takes what a change says outright, though some before it are lost. No epoch is known from it.
  void apply_after_hole(ByteView bytes);
  // Gives up on every epoch through this one. Shards that have sets are withheld. So are all others
  // if `withholds_all`, as they must be wherever the lost records may have held a first set.
  void write_off(Epoch through, bool withholds_all);
  // Of the last loss, until an operator has ended every doubt.
  bool withholds_all() const { return withholds_all_; }
  const std::optional<Loss>& last_loss() const { return last_loss_; }

  Bytes snapshot() const;
  // No bytes stand for the state before the first seal.
  bool restore(ByteView bytes);
  bool restore(Snapshot snapshot);

 private:
  // One shard's move, and the number of its move before.
  struct Undo {
    uint32_t index;
    uint32_t previous;
    Value from;
  };
  struct Start {
    Epoch epoch;
    uint32_t undo;
  };

  using Refusal = std::tuple<Epoch, uint32_t, int32_t, uint32_t>;

  static Refusal refusal_of(Epoch epoch, Assignment proposal) {
    return {epoch, proposal.index, proposal.value.primary, proposal.value.tag};
  }

  void grow(size_t shards);
  void settle(const Seal& seal);
  void set(Epoch epoch, uint32_t index, Value value);
  void note_renewals(const Seal& seal);
  uint32_t first_undo_after(Epoch epoch) const;
  Value undo_from(uint32_t first, uint32_t index) const;
  void decide_early(const std::vector<Early>& earlies);
  void fail_over(const Failovers& failovers);
  void record(std::span<const ServerIncarnation> incarnations);
  void change_sets(const std::vector<NewSet>& sets);
  void end_doubts(const EndedDoubts& ended);
  void change_lists(const NewLists& lists);
  void evict(ServerId server);
  void refuse(const Refusals& refusals);
  void forget_settled_refusals();
  bool are_shards(std::span<const uint32_t> indexes) const;
  bool fits(const Failovers& failovers) const;
  bool fits(Epoch epoch, std::span<const Assignment> assignments) const;
  bool fits(const std::vector<Early>& earlies) const;

  uint32_t first_shards_;
  Epoch settled_;
  bool is_decision_ = false;
  std::vector<Value> values_;
  std::optional<Loss> last_loss_;
  std::vector<Epoch> tenures_began_;
  std::vector<bool> untagged_;
  CandidateStore chosen_;
  Roster roster_;
  std::vector<uint8_t> doubt_ended_;
  bool withholds_all_ = false;
  uint64_t old_map_version_ = 0;
  absl::btree_set<Refusal> refusals_;

  std::map<Epoch, absl::btree_map<uint32_t, Value>> early_;
  std::vector<Early> failovers_;
  std::vector<InForce> last_failover_;  // By index, settled or not. Empty until there is one.
  std::vector<uint32_t> incarnations_;  // By server. 0: none.

  Epoch restored_at_;
  std::vector<Undo> undo_{1};  // Number 0 stands for none.
  std::vector<Start> starts_;  // Of each epoch that has moves.
  std::vector<uint32_t> last_undo_;
  mutable uint64_t moves_undone_ = 0;
  std::map<Epoch, std::vector<uint32_t>> renewals_;
};

template <typename Visit>
void Table::for_each_early(Epoch through, Visit visit) const {
  for (const Epoch epoch : early_epochs()) {
    if (epoch > through) return;
    if (const auto at_once = early_.find(epoch); at_once != early_.end()) {
      for (const auto& [index, value] : at_once->second) visit(epoch, index, value);
    }
    for (const Early& failover : failovers_) {
      if (failover.epoch != epoch) continue;
      for (const auto& [index, value] : failover.values) visit(epoch, index, value);
    }
  }
}

}  // namespace tenure::ownership
