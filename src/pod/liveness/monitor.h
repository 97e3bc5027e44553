#pragma once

#include "pod/core/membership.h"
#include "pod/core/memories.h"
#include "pod/liveness/board.h"
#include "pod/liveness/failure_detector.h"
#include "pod/liveness/prober.h"

namespace tenure::pod {

// Watches the processes of one cell: gathers evidence from the board, from probes and from their
// memory hosts, and puts it to the failure detector.
// Every process does so for its own cell all the time, so that timeouts never add up.
class Monitor {
 public:
  // Graver than what the membership view has.
  struct Finding {
    ServerId process;
    Health health;
  };

  // One of the cell's own servers, by this board and this process's probes alone.
  struct Member {
    ServerId server;
    uint32_t run = 0;  // Its process's incarnation. 0: it has never been seen.
    Health health{};
    bool is_stuck = false;  // It pulses, but its loop does not step.
    DaemonSign daemon;
    Instant heard = kLongAgo;
  };

  Monitor(const Context& context, const Membership& membership, Memories& memories, Prober& prober,
          CellId cell, Board& board);

  void begin_step() { detector_.note_pause(context_.clock.pause(), context_.now()); }
  // A connection to one of them has closed. That proves nothing, but their hosts may know more.
  void look_for_exits();
  // After any news, and when advance() says. `is_well`: this process is prompt in some cell.
  std::vector<Finding> review(bool is_well);
  // Returns when to call again.
  Instant advance();
  bool is_due() const { return context_.now() >= review_at_; }

  std::optional<Instant> as_of() const {
    return may_miss_members_ ? std::nullopt : detector_.as_of();
  }
  // In the cell's order, as of the last review. They include this process, in its own cell.
  const std::vector<Member>& members() const { return members_; }
  // Rises whenever anything of a member changes but when it was heard.
  uint64_t version() const { return version_; }
  // The pod's time by which every member that is called alive had been heard.
  WallTime alive_as_of() const;
  // Whether it is on the board, and neither suspected there nor known to have exited.
  bool is_present(const Board::Presence& presence) const;

 private:
  Member assess(const Member& before);
  Health judge(ServerId process);
  bool has_exited(ServerId process, uint32_t incarnation) const;

  const Context& context_;
  const Membership& membership_;
  Memories& memories_;
  Prober& prober_;
  const CellId cell_;
  Board& board_;
  FailureDetector detector_;
  std::vector<Member> members_;
  uint64_t version_ = 0;
  bool may_miss_members_ = false;
  Instant read_due_ = kNever;
  Instant review_at_ = kNever;
  Instant exits_likely_until_ = kLongAgo;
  Instant next_look_at_ = kLongAgo;
};

}  // namespace tenure::pod
