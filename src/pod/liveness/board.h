#pragma once

#include "pod/core/membership.h"
#include "pod/core/memories.h"
#include "pod/liveness/beat.h"
#include "pod/liveness/mail.h"
#include "pod/liveness/pulser.h"

namespace tenure::pod {

// Heartbeats through memory. The processes attached to a cell pulse into its memories in turn, and
// read each other's pulses there, whatever has happened to messages. So any one memory shows all
// who live and can reach it, and any two processes that could both lead a group see each other.
//
// In its own cell a process leaves that to its Pulser, for as long as the watched memory shows
// everyone pulsing. Otherwise, and in any other cell, its loop reads for itself. Silence counts
// only up to read_at(), so before anyone is suspected, every memory has been asked.
class Board {
 public:
  struct Presence {
    Beat beat;
    Instant heard = kLongAgo;
    bool is_undated = false;  // The beat may be much older than `heard`.
    bool is_stuck = false;    // It pulses, but its loop does not step.
    Duration longest_stall{};
    ServerId seen_on;  // The memory that has shown its newest pulse.
  };

  // A sign of life that was read here, and how old it is at most.
  struct Sighting {
    Report report;
    Instant heard;
  };

  Board(const Context& context, const Membership& membership, Memories& memories, Pulser& pulser,
        PacketScheduler& scheduler, CellId cell, Mail& mail);
  ~Board();

  // Follows the context's layout, in which the cell had these groups before.
  void rearrange(std::span<const GroupId> groups_before);
  // At the start of each step, in its own cell.
  void take(const Pulser::Outlook& outlook);
  void beat();
  // What its beat is to say.
  void note_claims(const std::vector<uint64_t>& rounds, uint64_t stalled, uint64_t unproven,
                   bool is_blind);
  // Writes a beat that has changed, and makes sure that read_at() reaches `read_due`. Returns when
  // to call again.
  Instant advance(Instant read_due);

  // A calm board is not read. This brings a new sign of every memory and process that lives.
  void read_all() {
    for (View& view : views_) read(view);
  }

  std::vector<Sighting> take_sightings() { return std::exchange(sightings_, {}); }
  bool take_news() { return std::exchange(news_, false); }
  // When all memories were last asked, if a majority has answered and the rest have had time to.
  Instant read_at() const { return read_at_; }
  // Whether every memory has been read at least once.
  bool has_read_all() const { return !std::ranges::count(views_, kLongAgo, &View::read_at); }
  // Whether a process that has shown no pulse since then may be pulsing on a memory which this
  // process has had no room to ask.
  bool may_have_missed_pulses(Instant heard) const;
  // Whether the Pulser sees that process pulsing, and will wake the loop when it stops.
  bool is_watched(ServerId process) const;
  // While it holds, a cell-mate that ranks above this process is pulsing, and judges the cell.
  void note_better_judge(bool has_one) { has_better_judge_ = has_one; }
  // Whether this process leaves it to that cell-mate to find out why a member is not watched. It
  // does so until the cell-mate's verdict is overdue.
  bool is_left_to_judge(ServerId process) const;
  // Whether the loop may leave this board to the Pulser.
  bool is_calm() const;
  // By how quickly enough memories answer to be a group's majority.
  Fitness fitness() const;
  // How many memories answer within the timeout.
  size_t answering() const;
  // Whether a majority answers at all, if only to say that it has no place for this process.
  bool is_in_reach() const;
  // Whether another outsider holds the spare places.
  bool is_crowded_out() const;
  // Those who are waiting for them. It is up to date only for an outsider without claims.
  std::vector<ServerId> turned_away() const;
  // The others that have been seen here.
  const std::map<ServerId, Presence>& presences() const { return presences_; }
  // Of this process, or of one of those.
  const Beat& beat_of(ServerId process) const {
    return process == context_.self ? own_ : presences_.at(process).beat;
  }
  Instant heard(ServerId process) const;
  // When it counts as gone from here, unless it is heard again.
  Instant absent_at(const Presence& presence) const;
  // Of this process, or of another by its own account.
  Duration longest_stall(ServerId process) const;
  bool lacks_real_time(ServerId process) const;
  // The highest version of the pod map that a beat has named since this was last asked, and whose.
  std::pair<uint64_t, ServerId> take_newest_map() { return std::exchange(newest_map_, {}); }

 private:
  struct Seen {
    WallTime stamp;
    uint64_t beat_checksum = 0;
    uint64_t mail = 0;
    std::optional<ServerId> process;
  };
  struct View {
    ServerId memory;
    Instant asked_at = kLongAgo;     // Since this process last got a place there.
    Instant read_at = kLongAgo;      // When the last read that was answered had been posted.
    Instant left_out_at = kLongAgo;  // When a read last had to wait for the scheduler.
    std::array<Seen, memory::kPlaces> slots{};
  };

  bool is_home() const { return cell_ == context_.home; }
  bool is_onlooker() const;
  bool has_place(const View& view) const;
  bool lacks_member(bool counts_dead) const;
  bool is_wanted(const View& view, bool has_turn) const;
  void tend_places();
  void follow_places();
  void compose_beat();
  memory::Write next_pulse();
  void pulse_everywhere();
  bool may_read(View& view, bool has_turn);
  bool may_read_all(bool is_repeat);
  void read(View& view);
  void take(View& view, Instant posted, ByteView board, std::span<const Instant> not_before);
  void take(View& view, uint32_t place, const Slot& slot, Instant not_before);
  void take(Presence seen);
  Instant count_answers();
  bool is_majority(const std::function<bool(const View&)>& holds) const;

  const Context& context_;
  const Membership& membership_;
  Memories& memories_;
  Pulser& pulser_;
  PacketScheduler& scheduler_;
  CellId cell_;
  Mail& mail_;
  std::vector<View> views_;
  Beat own_;
  Bytes encoded_beat_;
  bool has_changed_ = true;  // Its beat, since that was written.
  Instant pulsed_at_ = kLongAgo;
  std::optional<ServerId> watched_;
  Pulser::Places pulsing_;
  Duration stuck_after_ = context_.pace.stuck;
  Duration own_lateness_{};
  std::vector<ServerId> watched_processes_;
  std::map<ServerId, Presence> presences_;
  std::vector<Sighting> sightings_;
  size_t turn_ = 0;
  Instant all_asked_at_ = kLongAgo;
  // When a majority had answered for that moment, which read_at() is to reach next.
  Instant majority_answered_at_ = kNever;
  Instant majority_read_at_ = kLongAgo;
  Instant read_at_ = kLongAgo;
  bool news_ = false;
  bool has_better_judge_ = false;
  std::pair<uint64_t, ServerId> newest_map_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
