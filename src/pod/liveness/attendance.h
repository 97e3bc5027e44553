#pragma once

#include "pod/core/context.h"
#include "pod/liveness/beat.h"

namespace tenure::pod {

// Who has been seen on a cell's board, and up to when it has been read. What it is shown, it
// passes on to the roster and the clock.
class Attendance {
 public:
  struct Presence {
    Beat beat;
    Instant heard = kLongAgo;
    // The last pulse at which it did what was expected of it, which may be to rest.
    Instant dutiful_at = kLongAgo;
  };

  Attendance(Context& context, CellId cell) : context_(context), cell_(cell) {}

  // These follow the context's layout, in which the cell had those groups before.
  void rearrange(std::span<const GroupId> groups_before);
  std::vector<uint64_t> reordered(std::span<const uint64_t> rounds,
                                  std::span<const GroupId> groups_before) const;
  // The claims of a process with another map may be on other groups. Until one of us has caught
  // up, its last ones stand.
  void keep_claims(Beat& beat, size_t groups);

  void begin_period(Instant beaten_at) { beaten_at_ = beaten_at; }
  // These two return whether that was news.
  bool take(const Beat& beat, Duration ago, Duration pulsed_ago);
  bool note_read(ServerId memory, Instant posted);
  // Beats may have been lost with this memory, unless it answers again.
  void suspect_loss(ServerId memory);

  Instant beaten_at() const { return beaten_at_; }
  // When the last read that was answered had been posted.
  Instant as_of() const { return as_of_; }
  bool is_mending_loss() const { return as_of_ < loss_.mended_by; }
  // That moment, but held back until beats that were lost can have been written elsewhere.
  Instant unless_lost(Instant as_of) const;
  // Meanwhile: those who may be resting in the belief that their beat has been seen.
  std::vector<ServerId> unaware_of_loss() const;

  // The others that have been seen here.
  const std::map<ServerId, Presence>& presences() const { return presences_; }
  // Whether it has beaten in this period, and had missed no pulse that it owed when last seen.
  bool is_punctual(ServerId process) const;
  // Whether every process that is not dead has been seen to beat in this period.
  bool is_complete() const;
  bool is_dead(const Presence& presence) const;
  // When a read could first find one dead of those who have not beaten in this period.
  Instant next_timeout() const;
  // Whether some process has missed the last period's beat too, and is not dead yet.
  bool has_straggler() const;

 private:
  // Of the memory that carried the beats.
  struct Loss {
    ServerId memory;
    Instant as_of = kLongAgo;  // Its last read.
    Instant mended_by = kLongAgo;
  };

  bool has_beaten(const Presence& presence) const;
  bool is_awaited(const Presence& presence) const {
    return !has_beaten(presence) && !is_dead(presence);
  }

  Context& context_;
  CellId cell_;
  std::map<ServerId, Presence> presences_;
  Instant beaten_at_ = kLongAgo;
  Instant as_of_ = kLongAgo;
  Loss loss_;
};

}  // namespace tenure::pod
