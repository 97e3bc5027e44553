#pragma once

#include "consensus/grant.h"
#include "consensus/inspect.h"
#include "consensus/log.h"

namespace tenure::consensus {

// As many whole entries as fit in so many bytes, and at least one.
ByteView first_entries(ByteView entries, uint64_t most_bytes);

// One memory under one grant: takes the permission, reads what is there, and then keeps the memory
// up with the log. A memory gets a record only after every entry before it, so what it has once
// accepted and helped to decide is in its log before it leaves its buffers.
class Replica {
 public:
  Replica(Environment& environment, ServerId memory, Incarnation incarnation, memory::Key key);

  Incarnation incarnation() const { return grant_.incarnation(); }
  const std::optional<Answer>& failure() const { return grant_.failure(); }
  bool was_flushed() const { return grant_.was_flushed(); }
  // What the memory held when the permission was taken. Null until it has been read.
  const Finding* finding() const { return finding_ ? &*finding_ : nullptr; }
  // The position of the last record that it acknowledged under this grant.
  std::optional<Position> accepted() const { return accepted_; }
  // Now, unless a write waits for it: then when it last answered one, or when the wait began.
  Instant kept_up_until() const { return writes_in_flight_ > 0 ? moved_at_ : environment_.now(); }
  // The last round in which it showed that the grant still held.
  uint64_t confirmed() const { return confirmed_; }
  // Old entries that it lacks, and that are still looked for.
  Range gap() const { return gap_; }
  // It has all that the memories in reach can give; and nor is one that is away waited for.
  bool has_all_in_reach() const { return accepted_ && gap_.empty(); }
  bool has_given_up_any() const { return !given_up_.empty(); }
  bool lacks_nothing_known() const {
    return (has_all_in_reach() || is_retrying_) && !awaits_member_;
  }
  // And it can read that, and all that its host has found to be gone has been taken into account.
  bool whole() const {
    return lacks_nothing_known() && !fails_reads_ && inventory_ == latest_inventory();
  }
  // Whether the scrub's last read of its log failed. To write those bytes again proves nothing.
  bool fails_reads() const { return fails_reads_; }
  void set_fails_reads(bool fails) { fails_reads_ = fails; }
  // As in HostInfo.
  uint64_t latest_inventory() const { return environment_.last_info(finding_->memory).inventory; }
  void account_for(uint64_t inventory) { inventory_ = inventory; }
  // It lags, and the last search for the entries that it needs found none.
  bool starved() const { return fetch_after_ != kLongAgo; }

  // Writes what the memory lacks, up to the newest record. With `may_skip`, entries that no
  // memory in reach has become part of its gap, instead of holding it back for ever.
  void feed(const Log& log, bool may_skip);
  // Whether it has now been asked in this round, or has answered.
  bool confirm(uint64_t round);

  // It starts as the memory's last record had it, and goes to the memory with each new one.
  ScrubProgress& scrubbed() { return scrubbed_; }

  void widen_gap(Range range);
  // Likewise, for a range that starts at a hole which it has given up. Every round of the scrub
  // meets that again, and the memory is no less filled meanwhile.
  void retry_hole(Range range);
  void shrink_gap(Position from) { gap_.from = std::max(gap_.from, from); }
  // Stops looking for the start of the gap. The memory's records go on saying that it lacks that,
  // so that the next leader looks again.
  void give_up_until(Position end, bool awaits_member);
  void look_again();
  void write_log(Position position, Bytes entries, std::function<void()> done = {});

 private:
  void find_place(const Log& log);
  void write_run(const Run& run);
  FetchRequest request_from(Position from, const Log& log, uint64_t enough_bytes) const;
  void save_own_entry(const Log& log);
  void fetch_missing(const Log& log, bool may_skip);
  void write_record(const Log& log);
  WallTime its_time() const;
  void write(memory::Address to, Bytes data, std::function<void()> done);

  Environment& environment_;
  Ballot ballot_;
  Grant grant_;
  std::optional<Finding> finding_;
  Instant found_at_;

  std::optional<Position> log_end_;  // Like the next two, once all that is posted has landed.
  std::optional<Position> posted_;
  Range gap_;
  // After a fork all history is copied again, but its records go on claiming what it had before.
  // They confess to the gap only within this.
  Range unclaimed_;
  // That copy is also the first reading of what a recovery has kept, so its records say how far it
  // has come, and the next leader goes on with it.
  bool is_unread_since_fork_ = false;
  Range given_up_;
  ScrubProgress scrubbed_;
  bool awaits_member_ = false;  // One that is away may have some of that.
  bool is_retrying_ = false;    // Its gap, if it has one, is only such a hole.
  bool unsaved_ = false;        // The entry of its own record lies in its gap.
  bool fails_reads_ = false;
  uint64_t inventory_ = 0;
  std::optional<Position> accepted_;
  size_t writes_in_flight_ = 0;
  Instant moved_at_;
  bool fetching_ = false;
  Instant fetch_after_ = kLongAgo;

  uint64_t asked_ = 0;
  uint64_t confirmed_ = 0;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
