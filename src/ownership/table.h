#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "ownership/copy_index.h"
#include "ownership/drained_copies.h"
#include "ownership/group_draw.h"
#include "ownership/hops.h"
#include "ownership/moves.h"
#include "ownership/operator_changes.h"
#include "ownership/records.h"
#include "ownership/refused.h"
#include "ownership/registry.h"
#include "ownership/resigners.h"
#include "ownership/rows.h"
#include "ownership/set_news.h"
#include "ownership/snapshot.h"

namespace tenure::ownership {

// The values of one group's shards: in its last settled epoch, in every epoch since the table was
// restored, and ahead of their seals.
class Table {
 public:
  using InForce = Hops::Hop;
  // What it was last restored from.
  enum class Start : uint8_t { kNothing, kCheckpointBeforeFormat4, kCheckpoint };

  // With as many shards as the group was formatted with.
  explicit Table(uint32_t shards, GroupDraw draw = {})
      : first_shards_(shards), draw_(std::move(draw)) {
    rows_.grow(shards);
  }

  uint32_t first_shards() const { return first_shards_; }
  const GroupDraw& draw() const { return draw_; }
  // The same group's, before its first record.
  Table blank() const { return Table(first_shards_, draw_); }
  // It has no rows until it is restored, so it costs nothing to make.
  static Table unrestored(uint32_t first_shards, GroupDraw draw);
  Start start() const { return start_; }
  Epoch settled() const { return settled_; }
  // Whether values() is that epoch's decision. It is not before the first seal, or after a loss.
  bool is_decision() const { return is_decision_; }
  uint32_t size() const { return rows_.size(); }
  // How many of the rows the pod was formatted with, or its map has added.
  uint32_t announced() const { return size() - unannounced_; }
  const Registry& registry() const { return registry_; }
  // Such a row is no shard. It has no primary in force, and only a birth gives it one.
  bool is_vacant(uint32_t index) const { return registry_.is_vacant(index); }
  bool has_shard(uint32_t index) const { return index < size() && !is_vacant(index); }
  bool is_deleted(uint32_t index) const { return is_vacant(index) && chosen_.has_set(index); }
  uint32_t shard_count() const { return size() - registry_.vacancies(); }
  // 0 unless a request created the shard that the row has now.
  Epoch born(uint32_t index) const {
    return registry_.created() == 0 ? Epoch() : registry_.origin_of(index).born;
  }
  // The `born` of a shard that the next record would create in this row, which may be a new one.
  Epoch next_birth_in(uint32_t index) const;
  // Each shard's value in that epoch, by index.
  const Rows& values() const { return rows_; }

  // Whether it has settled this epoch since it was restored. The look-ups by epoch need that.
  bool knows(Epoch epoch) const { return epoch > restored_at_ && epoch <= settled_; }
  Value value_in(Epoch epoch, uint32_t index) const;
  // As Rows::primaries(), in that epoch.
  std::vector<uint16_t> primaries_in(Epoch epoch) const;
  std::vector<Move> moves_in(Epoch epoch) const;
  // Calls visit(index, from, to) for each of those, except the first `skipped`.
  void for_each_move_in(Epoch epoch, auto visit, uint32_t skipped = 0) const {
    moves_.for_each_in(epoch, rows_, visit, skipped);
  }
  // So many of the epoch's first moves only repeat the first `failovers` of those that the table
  // had while that epoch was the next to settle.
  uint32_t moves_repeating(Epoch epoch, uint64_t failovers) const;
  bool has_moved_in(Epoch epoch, uint32_t index) const {
    return moves_.value_in(epoch - 1, index, rows_) != value_in(epoch, index);
  }
  uint32_t move_count() const { return moves_.count(); }
  uint32_t move_count_in(Epoch epoch) const { return knows(epoch) ? moves_.count_in(epoch) : 0; }
  // What all such look-ups have cost so far. Each undoes every later move of its shard.
  uint64_t moves_undone() const { return moves_.undone(); }
  // The shards that were given anew to the primary that they had in the epoch before, rising.
  std::vector<uint32_t> renewals_in(Epoch epoch) const;
  // The first and the end of the indexes by which the group grew just before that epoch.
  std::pair<uint32_t, uint32_t> additions_in(Epoch epoch) const {
    const auto found = additions_.find(epoch);
    return found == additions_.end() ? std::pair(0U, 0U) : found->second;
  }
  // Whether some are due to a new run of a storage daemon. It then takes a pass to find them.
  bool has_new_runs_in(Epoch epoch) const;
  // The first from this one on that may have a move, a renewal, an addition or news of sets, or has
  // not settled.
  Epoch first_news_from(Epoch epoch) const;
  // From now on it knows only the epochs that are still to settle.
  void forget_moves() { forget_moves_through(settled_); }
  // From now on it knows only later epochs than this one, which has settled.
  void forget_moves_through(Epoch epoch);
  // From now on it does what a table would that has been restored from its snapshot().
  void note_checkpoint();
  void stay_ready_for_views() { hops_.stay_ready(rows_); }
  // Likewise. Page faults would take a third of the time of a view that excuses.
  void stay_ready_for_excusals() { chosen_.stay_ready_for(size()); }
  // Frees what only serves to apply further changes.
  void shrink();
  // How many rows its changes have looked at since this was last asked, beside those that they name
  // or move. Whatever a change does for more rows than those must be counted here, or a short log
  // could take any time to replay. The test ReplayCost holds every kind of change to that.
  uint64_t take_rows_visited() {
    return std::exchange(rows_visited_, 0) + copy_index_.take_rows_visited();
  }

  // Of an instance that has not settled: whatever was decided, whether or not it is in force.
  std::optional<Value> early_value(Epoch epoch, uint32_t index) const;
  // Calls visit(epoch, index, value) for each of those up to this epoch, with epochs rising. One
  // that was decided at once and then put in force comes twice.
  template <typename Visit>
  void for_each_early(Epoch through, Visit visit) const;
  // Likewise, for only those that were decided at once.
  void for_each_at_once(Epoch through, auto visit) const {
    for (auto next = early_.begin(); next != early_.end() && next->first <= through; ++next) {
      for (const auto& [index, value] : next->second) visit(next->first, index, value);
    }
  }
  // The shard's last decided instance up to this epoch, which is the settled one or later.
  InForce carried_into(Epoch epoch, uint32_t index) const {
    if (early_.empty() && hops_.count_of(index) == 0) return {settled_, rows_[index]};
    return last_decided(epoch, index);
  }
  // The epochs that have any, rising.
  std::vector<Epoch> early_epochs() const;
  // Not counting failovers.
  size_t early_count() const;

  // The epochs of those that have not settled, in the order of the log. Until the next seal the
  // list only grows. Every instance of a shard before the last of its failovers is decided.
  std::span<const Epoch> failovers() const { return hops_.epochs(); }
  // Calls visit(index, value) for each move of the failover with that number, with indexes rising.
  void for_each_in_failover(uint32_t number, auto visit) const { hops_.for_each(number, visit); }
  Early failover(uint32_t number) const;
  // How many moves they all have.
  size_t hop_count() const { return hops_.count(); }
  size_t hops_between_servers() const { return hops_.count_between_servers(); }
  // How many shards the seals that it has applied have moved from one server to another by their
  // views, apart from those of drained servers.
  uint64_t orphans_moved_by_seals() const { return orphans_moved_by_seals_; }
  // Begins to fetch what a look-up of the shard's tenure and set reads.
  void prefetch(uint32_t index) const {
    rows_.prefetch_tenure(index);
    hops_.prefetch(index);
    chosen_.prefetch(index);
    homes_.prefetch(index);
  }
  // The same for all that is read or written when its set is changed. Any index may be given.
  void prefetch_for_change(uint32_t index) const {
    if (index >= size()) return;
    prefetch(index);
    rows_.prefetch(index);
    chosen_.prefetch_author(index);
  }
  // A shard's last failover, or else its value in the last settled epoch.
  InForce in_force(uint32_t index) const {
    return hops_.count_of(index) > 0 ? hops_.last_of(index) : InForce{settled_, rows_[index]};
  }
  int32_t primary_in_force(uint32_t index) const {
    return hops_.count_of(index) > 0 ? hops_.last_of(index).value.primary
                                     : static_cast<int16_t>(rows_.primaries()[index]);
  }
  // Whether a birth, a death or a reset may decide the row's next instance now.
  bool may_hop(uint32_t index) const;
  // How many shards have this primary in force. It may be kNoPrimary.
  uint32_t held_in_force(int32_t primary) const {
    return rows_.held_by(primary) + hops_.gain_of(primary);
  }
  std::vector<Value> values_in_force() const;
  // The highest in which any shard's value is in force.
  Epoch furthest_in_force() const;
  // Whether these, which are by server, know of another run of it than the one on record.
  bool is_new_incarnation(ServerId server, std::span<const uint32_t> incarnations) const;
  // Whether the server has a shard in force that was given to a run before the one on record.
  bool has_ended_tenure(int32_t primary) const;
  std::vector<bool> servers_with_ended_tenures() const;  // The same for all, by server.
  bool has_ended_tenures() const { return !ended_.empty(); }
  // How many runs the server's storage daemon has begun, up to 2. It is 2 where a checkpoint of an
  // earlier format leaves that unknown, and 0 for kNoPrimary.
  uint8_t daemon_runs_of(int32_t primary) const;
  bool knows_daemon_runs() const { return daemon_runs_.has_value(); }
  bool has_had_daemon() const { return !daemon_runs_ || !daemon_runs_->empty(); }  // Any server's.
  // The one on record, if the server's process has run since the first seal. Otherwise 0.
  uint32_t incarnation_of_first_process(ServerId server) const;
  // Whether the view, as the next record, would move any shard. It looks no further than the first.
  bool would_fail_over(const View& view) const;
  // Whether the view's excusal would change a set under the primaries that are in force now.
  bool would_excuse(const View& view) const;
  // False only if the seal, as the next record, would do the same without its view.
  bool may_place_orphans(const Seal& seal) const;
  // All that a Rule reads of a shard.
  Row row_at(uint32_t index) const;
  Shard shard_at(uint32_t index) const;

  // The epoch in which the primary that is in force was given the shard, or given it anew.
  Epoch tenure_began(uint32_t index) const {
    return hops_.count_of(index) > 0 ? hops_.last_of(index).epoch : rows_.began(index);
  }
  // The tenure that may change the shard's set now: its primary's, or else its interim primary's.
  Author present_tenure(uint32_t index) const;
  // Whether a client chose its value in the last settled epoch. Otherwise the pod did.
  bool is_clients(uint32_t index) const { return rows_.is_clients(index); }
  // Those that were decided at once, and have yet to settle, but for the one in force. Those that a
  // failover has passed over are among them, since their seals will still name their primaries.
  std::vector<Value> values_ahead(uint32_t index) const;

  // Its set, or else its operator's list, or else those that were drawn. Empty: any server,
  // unless the row is vacant.
  Candidates::List candidates_of(uint32_t index) const;
  bool allows(Assignment assignment) const;
  // As CopyIndex::rows_of(). Unlike any other look-up, it is only for the thread that applies
  // changes.
  std::vector<std::vector<uint32_t>> rows_named_by(std::span<const OutOfSync> entries) const {
    return copy_index_.rows_of(entries, *this);
  }
  // False if every value that is in force, or decided ahead, is known to name a candidate.
  bool may_name_outsiders() const { return !with_outsiders_.empty(); }
  const CandidateStore& chosen() const { return chosen_; }
  // Since the last loss.
  const OperatorChanges& operator_changes() const { return operator_changes_; }
  const Homes& homes() const { return homes_; }
  // Where its copies belong, in order of preference. Empty if it has no homes, or is vacant.
  ServerList homes_of(uint32_t index) const;
  // Whether homes with this ticket, as the next record, would become the row's.
  bool takes_homes(uint32_t index, uint64_t ticket) const;
  // Whether its primary has made a set, which has fewer homes than this list from format 2 names.
  bool lacks_homes_of(uint32_t index, std::span<const ServerId> list) const;
  // Whether they would also become its set. They do only while no copy of it is known to be in use.
  bool set_follows_homes(uint32_t index, uint64_t ticket) const;
  // The first of its homes that stays in the pod, if that is in its set. Without homes it is the
  // first of its set.
  std::optional<ServerId> preferred_primary(uint32_t index) const;
  // It leaves out what an OutOfSync does, since only a primary asks for that.
  const SetNews& set_news() const { return set_news_; }
  const Roster& roster() const { return roster_; }
  const DrainedCopies& drained_copies() const { return drained_copies_; }
  // Its candidates, from whichever source, and their version.
  CandidateSet set_of(uint32_t index) const;
  // Whether no primary has set them, though their version is above 0.
  bool is_new(uint32_t index) const {
    if (chosen_.source_of(index) != CandidateStore::Source::kSet)
      return chosen_.version_of(index) > 0;
    return born(index) != Epoch() &&
           registry_.origin_of(index).first_version == chosen_.version_of(index);
  }
  bool is_primarys(uint32_t index) const { return chosen_.version_of(index) > 0 && !is_new(index); }
  // The servers whose resignations of the shard still count, rising.
  ServerList resigners_of(uint32_t index) const {
    return resigners_.empty() ? ServerList() : resigners_.of(index, chosen_);
  }
  // It keeps a tenure that a failover has ended until the next seal.
  const Interims& interims() const { return interims_; }
  // Whether the shard's set has the server, and another that stays. A set that is in doubt is left
  // alone, since a change would end the doubt.
  bool would_evict(uint32_t index, ServerId server) const;

  // Whether a loss may have taken changes of the shard's set, and nobody has set or confirmed it
  // since.
  bool is_in_doubt(uint32_t index) const {
    return last_loss_ && (index >= doubt_ended_.size() || !doubt_ended_[index]) &&
           !is_vacant(index);
  }
  bool has_shard_in_doubt() const { return last_loss_ && first_in_doubt() < size(); }

  // A loss leaves shards without primaries, since any of their candidates may have been dropped.
  // The pod gives such a shard none until a client that knows of the loss has proposed one, or the
  // doubt has ended. That goes for shards that are added meanwhile too: they may have existed.
  bool is_withheld(uint32_t index) const {
    if (index >= size()) return withholds_all_;
    return is_in_doubt(index) && (withholds_all_ || chosen_.has_set(index)) &&
           rows_[index].primary == kNoPrimary &&
           rows_.began(index) <= last_loss_->lost_through + 1 && in_force(index).epoch == settled_;
  }

  // The newest version of the pod map that the log has followed. It is the roster's, unless the log
  // has had no roster since it was of format 2.
  uint64_t map_version() const { return std::max(roster_.map_version, old_map_version_); }

  // For the settled epoch, for those that it knows, and for those to come.
  const Refused& refused() const { return refused_; }

  bool can_follow(const Change& change) const;
  // Empty unless the bytes are a change that can follow this state.
  std::optional<Change> parse(ByteView bytes) const;
  void apply(const Change& change);
  bool apply(ByteView bytes);
  // Takes what a change says outright, though some before it are lost. No epoch is known from it.
  void apply_after_hole(ByteView bytes);
  // The version of the map that it had followed at the first hole, until that is written off.
  std::optional<uint64_t> map_before_hole() const {
    return before_hole_ ? std::optional(before_hole_->map_version) : std::nullopt;
  }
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
  class Pass;
  class ExcusalPass;
  // The renewals of one epoch. Those of a new run are worked out only for somebody who asks.
  struct Renewals {
    std::vector<uint32_t> indexes;
    std::vector<ServerId> new_runs;  // Also every shard of these, but for the spared. Both rise.
    std::vector<uint32_t> spared;
  };

  InForce last_decided(Epoch epoch, uint32_t index) const;
  bool names_outsider(uint32_t index) const;
  void look_for_outsider(uint32_t index);
  void review_outsiders();
  uint32_t first_in_doubt() const;
  void add_hop(uint32_t index, Value value);
  void grow(Growth growth);
  void take_births(const Births& births);
  void take_deaths(const Deaths& deaths);
  void begin_set(uint32_t index, std::span<const ServerId> servers);
  // Each value takes its row's next instance, as a hop. The indexes rise.
  void put_in_force(std::vector<Assignment> values);
  void settle(const Seal& seal);
  void set(Epoch epoch, uint32_t index, Value value);
  // None of these shards has that primary yet. Their tags become 0.
  void give(Epoch epoch, std::span<const uint32_t> indexes, std::span<const uint16_t> primaries);
  void settle_failover(uint32_t number);
  void settle_early(Epoch epoch);
  void place_orphans(const Seal& seal);
  void renew(const Seal& seal);
  void begin_runs(const Seal& seal);
  // `hopped` are the rows that had hops before the seal.
  void forget_past_tenures(const Seal& seal, std::span<const uint32_t> hopped);
  void decide_early(const std::vector<Early>& earlies);
  void fail_over(const Failovers& failovers);
  void take_view(const View& view);
  void excuse(const View& view);
  void record(std::span<const ServerIncarnation> incarnations);
  void note_set(uint32_t index) { set_news_.add(settled_ + 1, index); }
  enum class AskedBy : uint8_t { kPrimary, kOutOfSync, kOperator };
  void change_sets(const std::vector<NewSet>& sets, AskedBy asked_by = AskedBy::kPrimary);
  void force_sets(const ForcedSets& sets);
  void change_sets(const OperatorSets& sets);
  void shrink_set(uint32_t index, std::span<const ServerId> servers);
  void note_operators_set(uint32_t index, bool is_reset);
  void change_homes(const NewHomes& change, bool is_after_hole = false);
  void take_succession(Succession succession);
  // These three work out the homes of a log from before format 5. The sets have yet to be changed.
  void follow_old_sets(std::span<const NewSet> sets);
  void follow_old_set(uint32_t index, std::span<const ServerId> set,
                      std::span<const ServerId> earlier, size_t size);
  void restore_old_homes(std::span<const CandidateStore::OldSize> sizes);
  void end_doubt(uint32_t index);
  void end_doubts(const EndedDoubts& ended);
  void change_lists(const NewLists& lists);
  void evict(ServerId server);
  void evict(const Evictions& evictions);
  void evict(uint32_t index, ServerId server, Evictions::Kind kind);
  bool are_shards(std::span<const uint32_t> indexes) const;
  bool fits(const Failovers& failovers) const;
  bool fits(const View& view) const;
  bool fits(const Births& births) const;
  bool fits(const Deaths& deaths) const;
  bool fits(const OperatorSets& sets) const;
  bool fits(Epoch epoch, std::span<const Assignment> assignments) const;
  bool fits(const std::vector<Early>& earlies) const;

  uint32_t first_shards_;
  GroupDraw draw_;
  Start start_ = Start::kNothing;
  Epoch settled_;
  bool is_decision_ = false;
  Rows rows_;
  uint32_t unannounced_ = 0;
  Registry registry_;
  std::optional<Loss> last_loss_;
  CandidateStore chosen_;
  Homes homes_;
  // By index, the size that a set should have, if a record before format 5 has made it larger.
  absl::btree_map<uint32_t, uint8_t> old_sizes_;
  mutable CopyIndex copy_index_;
  absl::btree_set<uint32_t> with_outsiders_;  // Some of them may no longer name one.
  Roster roster_;
  DrainedCopies drained_copies_;
  std::vector<uint8_t> doubt_ended_;
  uint32_t beyond_doubt_ = 0;  // No row before this one is in doubt.
  bool withholds_all_ = false;
  uint64_t old_map_version_ = 0;
  struct BeforeHole {
    uint64_t map_version;
    uint32_t announced;
  };
  std::optional<BeforeHole> before_hole_;
  Refused refused_;

  std::map<Epoch, absl::btree_map<uint32_t, Value>> early_;
  Hops hops_;
  std::vector<uint32_t> incarnations_;                              // By server. 0: none.
  std::optional<std::vector<uint8_t>> daemon_runs_{std::in_place};  // By server.
  std::vector<uint8_t> has_first_process_;                          // By server.
  // By index, when each tenure began that a restart has ended, and whose shard has had to wait.
  absl::btree_map<uint32_t, Epoch> ended_;
  Interims interims_;
  Resigners resigners_;
  OperatorChanges operator_changes_;

  Epoch restored_at_;
  Moves moves_;
  // For an epoch that had failovers when it was next to settle: by failover, how many of its moves
  // that one and the earlier ones have made.
  std::map<Epoch, std::vector<uint32_t>> moves_through_failover_;
  std::map<Epoch, Renewals> renewals_;
  std::map<Epoch, std::pair<uint32_t, uint32_t>> additions_;
  SetNews set_news_;
  uint64_t rows_visited_ = 0;
  uint64_t orphans_moved_by_seals_ = 0;
};

template <typename Visit>
void Table::for_each_early(Epoch through, Visit visit) const {
  for (const Epoch epoch : early_epochs()) {
    if (epoch > through) return;
    if (const auto at_once = early_.find(epoch); at_once != early_.end()) {
      for (const auto& [index, value] : at_once->second) visit(epoch, index, value);
    }
    for (uint32_t number = 0; number < failovers().size(); ++number) {
      if (failovers()[number] != epoch) continue;
      hops_.for_each(number, [&](uint32_t index, Value value) { visit(epoch, index, value); });
    }
  }
}

}  // namespace tenure::ownership
