#pragma once

#include <map>

#include "pod/core/membership.h"
#include "pod/core/memories.h"
#include "pod/liveness/board.h"
#include "pod/liveness/failure_detector.h"
#include "pod/liveness/prober.h"

namespace tenure::pod {

// Watches the processes of one cell: gathers evidence from the board, from probes and from their
// memory hosts, and puts it to the failure detector.
// Every process counts the silences in its own cell all the time, so that timeouts never add up.
// But it gathers no further evidence on those that Board::is_left_to_judge() names.
class Monitor {
 public:
  // Graver than what the membership view has.
  struct Finding {
    ServerId process;
    Health health;
  };

  // The best that this process has of any cell's memories.
  struct Reach {
    Fitness fitness = Fitness::kUnfit;
    bool is_late = false;  // It is fit nowhere, but a majority of its own cell's keep answering.
  };

  Monitor(const Context& context, const Membership& membership, Memories& memories, Prober& prober,
          CellId cell, Board& board);

  void begin_step() { detector_.note_pause(context_.clock.pause(), context_.now()); }
  void note_false_alarm() { detector_.note_false_alarm(context_.now()); }
  void note_restart() { detector_.note_restart(context_.now()); }
  // After any news, and when advance() says.
  std::vector<Finding> review(Reach best);
  // Returns when to call again.
  Instant advance();
  bool is_due() const { return context_.now() >= review_at_ || is_rejoining(); }

  std::optional<Instant> as_of() const {
    return is_crowded_out_ ? std::nullopt : detector_.as_of();
  }
  // Whether its findings are worth a row. A suspicion in the dark must go out at once, so that
  // others can refute it before the verdict.
  bool has_view() const {
    return as_of() || unreached_since_ <= context_.now() - context_.pace.suspicion;
  }
  // Whether it is on the board, and is not suspected there, stuck, or known to have exited.
  bool is_present(const Board::Presence& presence) const;
  // Whether this process's pulse was the only one in the last heartbeat, so that it is about to
  // lead.
  bool is_left_alone() const;

 private:
  FailureDetector::Sight look(Reach best);
  bool is_attaching() const { return context_.now() < began_ + context_.pace.suspicion; }
  bool is_rejoining() const { return minority_ && board_.answering() > *minority_; }
  bool has_asked_silent_memories() const;
  void follow_minority();
  Health judge(ServerId process);
  Instant heard_here(ServerId process) const;
  bool lives_behind_cut(ServerId process) const;
  bool has_exited(ServerId process, uint32_t incarnation) const;

  const Context& context_;
  const Membership& membership_;
  Memories& memories_;
  Prober& prober_;
  const CellId cell_;
  Board& board_;
  FailureDetector detector_;
  std::map<ServerId, Instant> first_suspicions_;  // Since this process last heard each.
  const Instant began_ = context_.now();
  std::optional<size_t> minority_;  // How many memories it judges by, if that is half or fewer.
  Instant rejoined_at_ = kLongAgo;
  bool is_crowded_out_ = false;
  bool is_dark_among_late_ = false;
  Instant unreached_since_ = kNever;  // This cell's memories, while those of another answered.
  Instant prompt_or_unreached_at_ = began_;
  Instant read_due_ = kNever;
  Instant review_at_ = kNever;
};

}  // namespace tenure::pod
