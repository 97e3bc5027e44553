#pragma once

#include "pod/core/pace.h"
#include "pod/leading/succession.h"

namespace tenure::pod {

// How much longer than usual a cell bears with a leader that is late or slow.
//
// A leader is replaced on mere suspicion because that is cheap. But whatever made it late, be it a
// crowded machine or a bad link, may do the same to the next, and takeovers then only add to the
// load. So they are judged by their outcome. One was needless if the former leader turns out to be
// there, and as fit as its successor. Each such doubles the wait, until the cell has been calm for
// a while. Everyone on the board sees the same takeovers, and so waits alike.
class Grace {
 public:
  explicit Grace(const Pace& pace) : pace_(pace) {}

  // After each look at the board. `sync_time`: what a group's majority may need for one sync.
  void review(std::span<const Contender> present, Duration sync_time, Instant now);

  // This delays a real failover too, so it is at most a few timeouts.
  Duration for_absent() const { return std::max(if_absent_.length, for_disks_); }
  // For one that is on the board, and no longer comes first.
  Duration for_outranked() const { return std::max(if_outranked_.length, for_disks_); }

 private:
  struct Run {
    ServerId process;
    uint32_t incarnation;
    friend bool operator==(const Run&, const Run&) = default;
  };
  struct BackOff {
    Duration length{};
    Instant troubled_at = kLongAgo;
  };

  static Run run_of(const Contender& any) { return {any.process, any.incarnation}; }
  void note(BackOff& back_off, bool is_troubled, Instant now) const;
  void lengthen(BackOff& back_off, int most_timeouts, Instant now) const;

  const Pace pace_;
  std::optional<Run> leader_;  // The last, unless that was only standing in.
  std::optional<Run> former_;  // Until it is known whether its replacement was needless.
  Instant replaced_at_ = kLongAgo;
  BackOff if_absent_;
  BackOff if_outranked_;
  Duration for_disks_{};
};

}  // namespace tenure::pod
