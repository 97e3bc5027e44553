#pragma once

#include <map>
#include <set>

#include "consensus/archive.h"
#include "consensus/replica.h"
#include "consensus/throttle.h"

namespace tenure::consensus {

// Makes one memory whole and keeps it so: fills its gap as fast as it has room, and otherwise reads
// its log round and round, as slowly as Settings::scrub_round allows. Damage that it finds becomes
// a gap, and so do sectors that cannot be read, and what the host says that it has lost.
class Scrub {
 public:
  // A memory that has just come back is the likeliest to be damaged, so it is checked at once.
  Scrub(Environment& environment, Replica& replica, ServerId memory, bool just_back);

  void advance(const Log& log, Archive& archive);
  // The latest entry that it could get from no member. Every round tries again.
  std::optional<Position> lost() const { return lost_; }
  // The former memories that could not read, at the last try, something that it has given up.
  std::set<ServerId> unread_former() const;
  bool waits_for_room() const { return !replica_.gap().empty() && throttle_.is_holding_back(); }

 private:
  enum class State {
    kIdle,
    kBusy,
    kFoundDamage,
    kFoundLoss,
    kFoundOutOfReach,
    kToldOfLoss,
    kPlacedLoss
  };
  // While these stay the same, there is no more to find, nor to conclude.
  struct Reachability {
    std::vector<Incarnation> reach;
    std::vector<ServerId> gone;
    std::vector<ServerId> departing;
    std::vector<ServerId> former;
    friend bool operator==(const Reachability&, const Reachability&) = default;
  };

  void pass_hole(const Log& log, Archive& archive);
  void give_up_until(Position end);
  void pass_over_history(const Log& log);
  Reachability reachability_now(const Log& log) const;
  void note_reachability(const Log& log);
  void look_again_if_possible();
  void ask_for_loss();
  void take_loss(const Answer& answer);
  void make_gap_of_loss(const Log& log, Archive& archive);
  bool is_check_due();
  void check(const Log& log);
  void fill(const Log& log);
  void write(Position position, Bytes entries);
  void forget_loss_in(Range sound);
  std::optional<Position> end_of_segment(Position position, const Log& log, Archive& archive);

  Environment& environment_;
  Replica& replica_;
  ServerId memory_;
  Throttle throttle_;
  State state_ = State::kIdle;
  ScrubProgress& progress_;
  uint64_t hurry_bytes_;  // To be checked without a pause.
  Instant checked_at_;
  double share_of_pause_;  // That must pass before the next check.
  Instant fill_after_ = kLongAgo;
  std::optional<Position> lost_;
  std::map<Position, std::vector<ServerId>> unread_;  // Who could not read what was given up there.
  std::optional<Reachability> given_up_with_;
  bool has_reachability_changed_ = false;  // Since then.
  uint64_t inventory_ = 0;                 // Whose losses it is going through.
  Range loss_;                             // The last of those.
  Instant ask_after_ = kLongAgo;
  bool mending_ = false;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
