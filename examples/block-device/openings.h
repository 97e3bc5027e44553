// The openings of one volume, as a primary's daemon sees them. writing.md has the rules.
#pragma once

#include <algorithm>
#include <chrono>

#include "wire.h"

namespace block {

class Openings {
 public:
  using Clock = std::chrono::steady_clock;

  uint64_t count() const { return count_; }
  void add() {
    ++count_;
    last_at_ = Clock::now();
  }

  // Whether an opening has come since the write's gateway got its ticket.
  bool have_overtaken(const Header& write) const {
    return write.has_ticket() && write.ticket.openings != count_;
  }
  void describe_in(Header& reply) const {
    reply.openings = count_;
    reply.opened_us_ago = (Clock::now() - last_at_) / std::chrono::microseconds(1);
  }

  // A write is to come again with the new ticket. Openings wait for it, or readers could starve the
  // writer. No promise rests on this time, which only ends the wait for a gateway that has died.
  void await_write() { write_due_by_ = Clock::now() + kLongestWait; }
  void note_write() { write_due_by_ = {}; }
  bool must_wait() const { return Clock::now() < write_due_by_; }

  // Whether a write that comes now may be the first that the copies see after an opening.
  bool is_any_untold() const { return count_ > told_; }
  // Every copy has had a write that came when the count was this.
  void note_told(uint64_t count) { told_ = std::max(told_, count); }

 private:
  static constexpr std::chrono::seconds kLongestWait{1};

  // It begins at random, so that a ticket from another daemon is refused before it costs a sync.
  uint64_t count_ = draw_id() / 2;
  uint64_t told_ = count_;
  Clock::time_point last_at_;
  Clock::time_point write_due_by_;
};

}  // namespace block
