#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "ownership/moves.h"
#include "ownership/records.h"
#include "ownership/rows.h"
#include "ownership/snapshot.h"

namespace tenure::ownership {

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
  uint32_t size() const { return rows_.size(); }
  // Each shard's value in that epoch, by index.
  const Rows& values() const { return rows_; }

  // Whether it has settled this epoch since it was restored. The next five need that.
  bool knows(Epoch epoch) const { return epoch > restored_at_ && epoch <= settled_; }
  Value value_in(Epoch epoch, uint32_t index) const;
  std::vector<Move> moves_in(Epoch epoch) const;
  bool has_moved_in(Epoch epoch, uint32_t index) const {
    return moves_.value_in(epoch - 1, index, rows_) != value_in(epoch, index);
  }
  // What all such look-ups have cost so far. Each undoes every later move of its shard.
  uint64_t moves_undone() const { return moves_.undone(); }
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
    return is_ahead ? last_failover_[index] : InForce{settled_, rows_[index]};
  }
  std::vector<Value> values_in_force() const;
  // The highest in which any shard's value is in force.
  Epoch furthest_in_force() const;
  // Whether these, which are by server, know of another run of it than the one on record.
  bool is_new_incarnation(ServerId server, std::span<const uint32_t> incarnations) const;

  // The epoch in which the primary that is in force was given the shard, or given it anew.
  Epoch tenure_began(uint32_t index) const { return rows_.began(index); }
  // Whether a client chose its value in the last settled epoch. Otherwise the pod did.
  bool is_clients(uint32_t index) const { return rows_.is_clients(index); }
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
           rows_[index].primary == kNoPrimary &&
           rows_.began(index) <= last_loss_->lost_through + 1 && in_force(index).epoch == settled_;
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
  using Refusal = std::tuple<Epoch, uint32_t, int32_t, uint32_t>;

  static Refusal refusal_of(Epoch epoch, Assignment proposal) {
    return {epoch, proposal.index, proposal.value.primary, proposal.value.tag};
  }

  void grow(size_t shards);
  void settle(const Seal& seal);
  void set(Epoch epoch, uint32_t index, Value value);
  void note_renewals(const Seal& seal);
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
  Rows rows_;
  std::optional<Loss> last_loss_;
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
  Moves moves_;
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
