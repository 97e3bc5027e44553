#pragma once

#include "consensus/membership.h"
#include "consensus/pre_vote.h"

namespace tenure::consensus {

// One write must hold it, and its record's head or the entries that a copy has fetched before it.
inline constexpr uint64_t kMostPayloadBytes = memory::kMaxOpBytes - (1 << 20) - kEntryHeaderBytes;

// One ballot of one group: takes the permissions, finishes the past, then decides one record at a
// time until it is deposed or loses its majority. Every decided record goes to the machine.
class Leader {
 public:
  // Why it no longer leads, and what the next takeover should know.
  struct Ending {
    enum class Log { kNoTrouble, kNotLoaded, kUnreadable };

    std::string reason;
    Ballot ballot;
    Ballot outbid_by;
    std::vector<ServerId> exclude;
    // kUnreadable: its checksums are right, but this version cannot follow it.
    Log log = Log::kNoTrouble;
  };

  Leader(Environment& environment, Machine& machine, TakeoverPlan plan);

  // Acts on what has arrived.
  void advance();
  // Posts what advance() and the calls since have made due.
  void flush();

  Ballot ballot() const { return plan_.ballot; }
  // Whether the past is finished. Until then nothing below may be used, nor the machine trusted.
  bool leading() const { return phase_ == Phase::kLeading; }
  // Whether the machine has been given only part of the log.
  bool is_replaying() const { return is_replaying_; }
  // Whether it is still asking the memories for the log that it will replay.
  bool awaits_log() const {
    return phase_ == Phase::kTaking || (phase_ == Phase::kLoading && !is_replaying_);
  }
  const std::optional<Ending>& ending() const { return ending_; }
  // Set while the takeover looks in vain for entries that a lagging memory needs.
  std::optional<Starvation> starvation() const;

  // Whether full or failing disks keep it from deciding or confirming anything. Leading or not, its
  // machine, log and archive then hold decided history, though perhaps not the last of it.
  bool is_read_only() const;
  static constexpr std::string_view kReadOnly =
      "too many of its disks are full or failing, so only old epochs can be read";
  // How far its log is known to be decided. A reader's tail may have a checkpoint beyond that.
  Position decided_end() const;
  // For one that is read-only: asks the memories afresh what may have been reported beyond that
  // end. Yields the one decided entry, or no bytes; or nothing, if they cannot show it.
  void find_rest(std::function<void(std::optional<Bytes>)> done);

  // Set while too few of its members work to make a quorum. A member that gives no grant or takes
  // no write is absent, whatever it answers to a read.
  std::optional<Missing> holdup() const;
  // The two sets of which it needs quorums.
  std::array<Members, 2> members_at_stake() const;
  // Whether those that work would be a quorum for a ballot that took this much on trust.
  bool has_working_quorum(const Trust& trust) const;
  // The heirs that would end the holdup, if an operator vouched for them. Empty if they would not.
  std::vector<ServerId> awaiting_vouch() const;
  std::string explain_holdup() const;
  // What to do, if a fork has long waited for some of its memories and not for all. Otherwise "".
  std::string explain_stalled_fork() const;
  // To replace its own fork by one that leaves out the disks that have failed since, once it has
  // waited long enough for them.
  std::optional<TakeoverPlan> plan_to_fork_again() const;
  void give_way(std::string reason) { end(std::move(reason)); }

  bool idle() const { return leading() && !in_flight_; }
  // When to write a checkpoint: once it is due, only if it is long overdue, or not now.
  enum class Checkpoints { kIfDue, kIfOverdue, kNone };
  // These three need idle(). A change beyond kMostPayloadBytes is written nowhere, and ends the
  // ballot with all that was held for it.
  void append(ByteView change);
  // For a change that is much work, and that other logs get at the same time. Once a majority has
  // it, the machine is given it as in Environment::defer, and `afterwards` is part of that work.
  void append_heavy(ByteView change, std::function<void()> afterwards);
  // Changes members or writes a checkpoint, if either is due.
  bool keep_house(Checkpoints checkpoints = Checkpoints::kIfDue);
  // Whether such a heavy change is in flight, and has yet to reach a majority.
  bool awaits_heavy_change() const { return after_heavy_change_ != nullptr; }
  // Whether a checkpoint is due that does not fit in one write. The state should then grow no more.
  bool is_state_too_large() const { return too_large_at_.has_value(); }

  // Once a read index is confirmed, the machine has all that anyone had reported when it was drawn.
  uint64_t request_read_index() { return wanted_round_ = round_ + 1; }
  bool is_confirmed(uint64_t read_index) const { return confirmed_round_ >= read_index; }

  Archive& archive() { return archive_; }
  // After the last decided record.
  const Members& members() const { return members_; }
  const Log& log() const { return log_; }
  Health health() const { return assess(environment_, tracker_, members_, log_.id); }
  bool is_replacing_a_member() const { return move_.has_value(); }
  // Whether a takeover might yet find a newest record that names earlier members: the last decided
  // one changed them, or a member that is in working order has none since. Or whether no
  // majority has all the history yet, some of which may lie only on former members.
  bool needs_old_members() const;
  // Whether most members have all the history that is left. After a recovery they may not.
  bool is_filled() const;
  // Whether some member goes without history that it has looked for in vain.
  bool has_lost_history() const;
  // The former memories that may have some of that, but could not read it at the last try.
  std::set<ServerId> unread_former() const;

 private:
  enum class Phase { kTaking, kLoading, kRewriting, kLeading, kReading, kEnded };
  // The memories in reach, and the disks that are full. While they stay, no takeover can succeed.
  using Reachability = std::pair<std::vector<Incarnation>, std::vector<ServerId>>;

  // In takeover.cc.
  void take();
  bool has_missed_a_memory() const;
  void adopt(const Verdict& verdict);
  void fetch_tail();
  void load(Fetched fetched);
  // Gives them to the machine, and goes on unless the ballot has ended.
  void replay_then(Position from, ByteView entries, std::function<void()> then,
                   std::span<const Run> beyond = {});
  void rewrite();
  void take_remains(Remains remains);
  void fork(Log kept);

  // In holdup.cc.
  const Record* record_at_stake() const;
  std::optional<Incarnation> worker_for(const Member& member) const;
  std::vector<ServerId> late_for_fork() const;
  std::vector<ServerId> disks_that_hold_up_fork(const Verdict& verdict) const;
  std::vector<ServerId> few_disks_failing_fork() const;
  std::string explain_wait_for(const std::vector<ServerId>& disks) const;
  bool can_fork_without(const std::vector<ServerId>& late) const;

  // In reading.cc.
  bool lacks_room() const;
  bool should_try_again() const;
  bool may_read() const;
  void begin_reading();
  void load_for_reading(Bytes tail);
  void read_newest();
  void read_fork();
  void read_before_fork();
  void serve_reads();
  std::optional<Bytes> rest_shown_by(Findings findings) const;
  Reachability reachability() const;

  bool has_waits_to_note() const;
  void propose(EntryKind kind, ByteView payload, Members after);
  Bytes next_checkpoint() const;
  template <typename Holds>
  bool is_quorum(const Members& members, Holds holds, Bug trusting) const;
  bool needs_all() const { return in_flight_ && log_.newest.starts_branch(); }
  void ask_to_confirm();
  void count_votes();
  void decide();
  void defer_decision();
  void finish_deciding(bool made_sense);
  bool give_newest_to_machine();
  void note_progress_of_ballots();
  void track_members();
  std::vector<ServerId> departing() const;
  bool has_majority_in_reach() const;
  void end(std::string reason, Ballot outbid_by = {});
  void end_at_unreadable_log();

  Environment& environment_;
  Machine& machine_;
  TakeoverPlan plan_;
  Phase phase_ = Phase::kTaking;
  Instant started_;
  std::optional<Ending> ending_;

  Log log_;
  bool is_replaying_ = false;
  bool in_flight_ = false;
  std::function<void()> after_heavy_change_;
  bool has_deferred_decision_ = false;  // The record counts as in flight until the machine has it.
  Members members_;                     // After the last decided record.
  bool has_just_changed_members_ = false;
  Position members_alone_from_;  // Records from here on name no others.
  Mover mover_;
  std::optional<Move> move_;
  std::optional<uint64_t> too_large_at_;  // The mark at which the last checkpoint was tried.
  Instant plan_after_ = kLongAgo;
  std::vector<ServerId> adopted_from_;
  bool had_quorum_ = false;
  std::optional<Reachability> reading_with_;
  bool ends_in_doubt_ = false;  // It only reads, and its newest record may have lost.
  std::string taken_on_trust_;  // If the takeover gave up waiting for a member.

  uint64_t wanted_round_ = 0;
  uint64_t round_ = 0;
  uint64_t confirmed_round_ = 0;
  bool round_awaits_record_ = false;
  Instant ask_all_at_;

  ProgressTracker tracker_;
  Archive archive_;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
