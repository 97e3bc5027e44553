#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>

#include "consensus/leader.h"
#include "ownership/ledger.h"
#include "pod/deciding/assigner.h"
#include "pod/deciding/copy_mover.h"
#include "pod/deciding/fair_queue.h"
#include "pod/deciding/history_reader.h"
#include "pod/deciding/publisher.h"
#include "pod/deciding/referee.h"
#include "pod/deciding/rulings.h"
#include "pod/deciding/seal_hold.h"
#include "pod/deciding/services.h"
#include "pod/deciding/ticks.h"

namespace tenure::pod {

// A leader's requests from clients. It holds each until it can be answered, and decides which
// record the group writes next: a seal that is due, then failovers, housekeeping, operators'
// changes, births and deaths, changes of sets, proposals at once and refusals. Whatever it still
// holds when the leader falls is asked again of the next.
class RequestQueue {
 public:
  RequestQueue(const Context& context, const LeaderServices& services, GroupId group,
               consensus::Leader& leader, ownership::Ledger& ledger, Assigner& assigner,
               uint64_t& effort);

  void take(Incoming incoming);
  // Call only while leading or read-only. Returns when to call again, if nothing else happens.
  Instant advance();

  Duration log_ahead() const { return ticks_.log_ahead(); }
  Duration log_behind() const { return ticks_.log_behind(); }
  std::optional<WallTime> ticks_time() const { return ticks_.time(); }
  Duration settle_time() const { return settle_time_; }
  // Of the pod map by which it sealed the last settled epoch. 0 if it was not this leader that did.
  // It is below the ticket of any homes that no seal has followed yet.
  uint64_t map_version() const { return settled_by_map_; }
  uint64_t shards_failed_over() const { return shards_failed_over_; }
  ShardCounts shard_counts() const {
    return {table_.size(), table_.shard_count(), shards_created_, shards_deleted_,
            table_.withholds_all() ? table_.last_loss()->lost_through : Epoch()};
  }
  std::optional<CopyMoves> copy_moves() const { return copy_mover_.moves(); }
  TenureCounts tenure_counts() const {
    const HandOvers& hand_overs = assigner_.hand_overs();
    return {out_of_sync_decided_, hand_overs.shards_handed_over(), hand_overs.releases_overdue()};
  }

 private:
  Duration admit(const Incoming& incoming);
  Duration admit_by_quota(const Request& request);
  void note_progress();
  void note_failovers();
  void note_roster();
  bool awaits_roster(const Request& request) const;
  void await_seal(Incoming incoming);
  FairQueue& queue_for(const Incoming& incoming);
  FairQueue& queue_for_news(const WatchRequest& watch);
  // Returns when to call again.
  Instant answer_long_listings();
  void answer_some(FairQueue& queue);
  void share_new_pages();
  void answer_some_confirmed();
  void release_reads();
  void judge_some();
  void sort(Incoming incoming);
  void sort_proposal(Incoming incoming);
  void sort_at_once(Incoming incoming);
  void await_confirmation(Incoming incoming);
  void answer_confirmed(Incoming incoming);
  void respond(const Incoming& incoming, Reply reply);

  // In request_queue_shards.cc.
  void sort_shard_request(Incoming incoming);
  void answer_shard_request(Incoming incoming);
  // Writes births or deaths. Returns whether there was need of a record.
  bool turn_over();

  // In request_queue_records.cc.
  Instant write_next_record();
  // When a seal that is due may be written, as far as can be told now.
  void write_for_clients();
  bool write_between_seals();
  void append(const ownership::Change& change);
  // It may run on another thread, beside that of other groups.
  void write_page_for_daemons();
  Epoch due_epoch() const;
  bool keep_house();
  consensus::Leader::Checkpoints checkpoints_to_write() const;
  void move_towards(Epoch epoch);
  // The first epoch from this one on for which it holds a proposal.
  Epoch first_proposed(Epoch from, Epoch at_most) const;
  std::vector<ownership::Early> take_earlies(Epoch next_seal);
  bool may_go_into_seal(const std::vector<ownership::Early>& earlies, Epoch epoch) const;
  void seal(Epoch epoch, std::vector<ownership::Early> earlies = {});
  std::vector<ServerId> begin_runs(Epoch epoch);
  // These return whether there was need of a record.
  // Empty once the log has all that this process's map asks of it. Otherwise, when to look again.
  std::optional<Instant> follow_map(bool gives_way);
  Instant write_by_roster();
  bool fail_over();
  bool rule();
  bool move_copies();
  bool change_sets();
  bool refuse();
  ownership::Refusals take_refusals();
  ownership::Refusals refusals_through(Epoch epoch) const;
  Assigner::Proposals proposals_for(Epoch epoch);

  // In request_queue_tenures.cc. The first three need the leader to be idle.
  void answer_primaries();
  bool drop_copies();
  bool hand_over();
  void answer_kept_resignations();
  void ask_for_releases();
  void ask_by_detours();
  void renew_released(ownership::Seal& seal);

  const Context& context_;
  Admission& admission_;
  Batcher& batcher_;
  Eligibility& eligibility_;
  const CopyReports& copy_reports_;
  Observer& observer_;
  Watermarks& watermarks_;
  SealHold seal_hold_;
  GroupId group_;
  consensus::Leader& leader_;
  const ownership::Table& table_;
  Assigner& assigner_;
  uint64_t& effort_;
  Ticks ticks_;
  const Referee referee_{context_.layout, table_, ticks_};
  const Rulings rulings_{context_.layout, context_.tuning, group_, table_};
  CopyMover copy_mover_{context_.layout, context_.tuning, table_, effort_};
  Publisher publisher_{context_, group_, leader_, table_, effort_};
  std::pair<uint64_t, uint32_t> roster_noted_;  // Its version, and the rows that were announced.
  Epoch settled_;
  Duration settle_time_{};
  uint64_t settled_by_map_ = 0;
  std::optional<Epoch> seal_waiting_;        // For the record of early values that went before it.
  std::optional<size_t> moves_before_view_;  // Of the table, while a view is in flight.
  std::optional<uint64_t> moves_before_seal_;
  uint64_t shards_failed_over_ = 0;
  uint64_t shards_created_ = 0;
  uint64_t shards_deleted_ = 0;
  Instant next_hand_over_at_ = kLongAgo;
  Instant detours_at_ = kNever;  // Releases that are still awaited then are asked for again.
  uint64_t out_of_sync_decided_ = 0;
  Instant long_listings_since_ = kNever;
  Instant reads_held_until_ = kNever;
  uint64_t pages_shared_ = 0;
  uint64_t seals_in_a_row_ = 0;
  uint64_t turns_between_seals_ = 0;
  bool followed_last_ = false;
  bool ruled_last_ = false;
  bool turned_over_last_ = false;
  bool created_last_ = false;
  bool changed_sets_last_ = false;
  bool refused_last_ = false;
  // The most that any map has given the group. A restart of the map may forget some, and requests
  // for those may be held here.
  uint32_t shards_ = 0;

  // These name rows that the map does not announce, and came before the table had been loaded.
  std::vector<Incoming> before_table_;
  size_t weight_before_table_ = 0;

  // A request is in exactly one of these until it is answered.
  std::vector<Incoming> reads_;  // A rescuer's, until its other groups have decided.
  std::vector<Incoming> unsorted_;
  FairQueue unjudged_;               // These take a pass over their entries to sort.
  std::vector<Incoming> too_early_;  // These are sorted again after the next seal.
  std::vector<Incoming> awaiting_roster_;
  std::map<Epoch, std::vector<Incoming>> awaiting_seal_;
  // There is an answer for those in these five. They are answered a slice at a time, in this order.
  FairQueue watchers_;              // Of the newest epoch's changes, or of failovers.
  FairQueue long_listings_;         // The same, if they want thousands of moves spelt out.
  FairQueue sealed_;                // Proposals that waited for the seal.
  FairQueue readers_;               // And proposals that came after it.
  FairQueue whole_tables_;          // And watchers that are behind.
  std::vector<Incoming> new_runs_;  // Watches, each with the first epoch that it may begin at.
  FairQueue at_once_;
  FairQueue changing_sets_;
  FairQueue awaiting_ruling_;
  FairQueue turning_over_;
  FairQueue refusing_;
  std::vector<Incoming> in_record_;
  std::vector<Incoming> dropping_;
  std::vector<Incoming> dropping_in_record_;
  std::vector<Incoming> released_;
  std::deque<std::pair<uint64_t, Incoming>> awaiting_confirmation_;
  FairQueue confirmed_;
  HistoryReader history_;
  std::array<size_t, std::variant_size_v<Request>> weight_held_{};  // By kind.
  // By id and way back, so that asking again costs little and is answered once.
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> held_;
};

}  // namespace tenure::pod
