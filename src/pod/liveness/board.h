#pragma once

#include "pod/liveness/attendance.h"
#include "pod/liveness/mail.h"

namespace tenure::pod {

// Liveness through memory. The processes attached to a cell beat into its memories and read each
// other's beats there, whatever has happened to messages.
//
// A process uses the cell's memories in order, until it has two that answer and on which it finds
// everyone it knows to be alive. That is nearly always the first two. It visits the others in turn,
// so any two processes that could both lead a group come to see each other.
class Board {
 public:
  // A newcomer calls nobody dead until it has watched for `warm_up`.
  Board(Context& context, CellId cell, Duration warm_up, Mail& mail);
  ~Board();

  // Follows the context's layout, in which the cell had these groups before.
  void rearrange(std::span<const GroupId> groups_before);
  // Once a period.
  void beat();
  // Between beats, while something is amiss: beats where this period's has not arrived, and looks
  // further afield for whoever is missing.
  void look_again();
  // At every pulse: whether this process must show life at the next one too.
  void pulse(bool awake);
  std::optional<Instant> awake_since() const { return awake_since_; }
  // Whether it does not rest between beats. Of itself, this process says so only once the others
  // have had time to say the same.
  bool is_awake(ServerId process) const;
  // Beats out of turn if the claims have changed, or mail has been sent.
  void announce(const std::vector<uint64_t>& rounds);
  // For one who must know promptly: reads again while some live process's beat is not yet seen.
  // One who may be waiting for its leader never slackens. Returns when to call again.
  Instant listen(bool for_leader);
  // For a newcomer: reads each memory as soon as it has a place there, and again once it has warmed
  // up, without waiting for a beat. Returns when to call again.
  Instant hurry();

  bool take_news() { return std::exchange(news_, false); }
  // Whether this process reaches enough of the memories, fast enough, to lead.
  bool is_fit() const;
  // No memory answers, and so it sees no one; but that may be its own fault, and pass.
  bool has_just_gone_blind() const;
  const Attendance& attendance() const { return attendance_; }
  // Every beat before this moment has been seen. Empty while warming up.
  std::optional<Instant> as_of() const;
  // Likewise, but it stands still for a moment when the memory that carried the beats falls
  // silent. Beats may have been lost with it, and take that long to be written elsewhere.
  std::optional<Instant> sure_as_of() const;
  // Whether this period's beat has been answered, and nothing here calls for another look.
  bool is_calm() const;
  // Less than that: it has warmed up, and no mail waits for a look.
  bool can_be_left() const { return as_of() && !mail_.is_in_use(); }
  // The highest version of the pod map that a beat has named since this was last asked, and whose.
  std::pair<uint64_t, ServerId> take_newest_map() { return std::exchange(newest_map_, {}); }

 private:
  struct Slot {
    uint64_t checksum = 0;
    ServerId process;
    Instant heard = kLongAgo;
  };
  struct View {
    ServerId memory;
    Instant written_at = kLongAgo;
    Instant asked_at = kLongAgo;
    Instant read_at = kLongAgo;
    Instant answered_at = kLongAgo;
    int reads_in_flight = 0;
    bool in_use = false;
    std::array<Slot, memory::kPlaces> slots{};
  };

  void choose_views(Instant answered_since);
  void stamp();
  void write(View& view);
  void read(View& view);
  void take(View& view, Instant posted, ByteView slots);
  bool shows_everyone(const View& view) const;

  Context& context_;
  CellId cell_;
  Duration warm_up_;
  Mail& mail_;
  std::vector<View> views_;
  Beat own_;
  Attendance attendance_;

  Instant answered_;
  Instant warm_at_;
  Instant looked_at_ = kLongAgo;
  Instant listen_at_ = kNever;

  size_t next_view_ = 0;
  uint64_t turn_ = 0;
  bool awaited_ = false;  // Whether others wait to hear who has beaten in this period.
  std::optional<Instant> awake_since_;
  bool news_ = false;
  std::pair<uint64_t, ServerId> newest_map_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
