#pragma once

#include "pod/core/membership.h"
#include "pod/core/memories.h"
#include "pod/liveness/beat.h"
#include "pod/liveness/longest_stall.h"
#include "pod/liveness/mail.h"

namespace tenure::pod {

// Heartbeats through memory. The processes attached to a cell beat into its memories and read each
// other's beats there, whatever has happened to messages.
//
// A process uses the cell's memories in order, until it has two that answer and on which it finds
// everyone that it sees at all. That is nearly always the first two. While a member is missing it
// visits the others in turn, so any two processes that could both lead a group come to see each
// other.
//
// A process that leads nothing here, and has no place on the first two, is astray: where it reads,
// the members may never beat. If it is an outsider, or has been away, it must not take that for
// silence until they have had time to come to it.
class Board {
 public:
  struct Presence {
    Beat beat;
    Instant heard = kLongAgo;
    bool is_undated = false;  // The beat may be much older than `heard`.
  };

  // A sign of life that was read here, and how old it is at most.
  struct Sighting {
    Report report;
    Instant heard;
  };

  Board(const Context& context, const Membership& membership, Memories& memories, CellId cell,
        Mail& mail);
  ~Board();

  // Follows the context's layout, in which the cell had these groups before.
  void rearrange(std::span<const GroupId> groups_before);
  // Writes this process's newest sign of life, and reads the others'.
  void beat();
  // What the next beat is to say. Returns whether that cannot wait, since any of it has changed or
  // mail has been sent.
  bool note_claims(const std::vector<uint64_t>& rounds, uint64_t stalled, bool is_blind);
  // The others take notice only of a new sign of life.
  void beat_out_of_turn();
  // Makes sure of one read at that moment or later. Returns when to call again.
  Instant read_at_or_after(Instant due);

  std::vector<Sighting> take_sightings() { return std::exchange(sightings_, {}); }
  bool take_news() { return std::exchange(news_, false); }
  // When the last read that was answered had been posted.
  Instant read_at() const { return read_at_; }
  // Of the quickest memory, in the last read. 0 if none has been answered for a timeout.
  Duration round_trip() const;
  // By how quickly a majority answers.
  Fitness fitness() const;
  // Whether a majority answers at all, if only to say that it has no place for this process.
  bool is_in_reach() const;
  // Whether it reads a board on which members that live may not beat.
  bool may_miss_members() const;
  // The others that have been seen here.
  const std::map<ServerId, Presence>& presences() const { return presences_; }
  Instant heard(ServerId process) const;
  // Of this process, or of another as far as this one was watching.
  Duration longest_stall(ServerId process) const;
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
    bool in_use = false;
    std::array<Slot, memory::kPlaces> slots{};
  };

  bool is_worth_visit(const View& view) const;
  bool has_place(const View& view) const;
  bool is_astray() const;
  bool is_crowded_out() const;
  void tend_places();
  void choose_views();
  bool is_place_due(const View& view) const;
  void write(View& view);
  void read(View& view);
  void take(View& view, Instant posted, ByteView slots);
  void take(Beat beat, Instant heard, bool undated);
  bool is_undated(const Beat& beat, const View& view) const;
  bool is_beside_the_beats(const View& view) const;
  bool shows_everyone(const View& view) const;
  bool shows_members(const View& view) const;
  bool misses(const View& view, ServerId process, Instant heard) const;
  bool is_majority(const std::function<bool(ServerId memory)>& holds) const;

  const Context& context_;
  const Membership& membership_;
  Memories& memories_;
  CellId cell_;
  Mail& mail_;
  std::vector<View> views_;
  Beat own_;
  std::map<ServerId, Presence> presences_;
  std::vector<Sighting> sightings_;
  std::map<ServerId, LongestStall> stalls_;
  const Instant began_ = context_.now();
  Instant last_beat_ = context_.clock.monotonic();  // On a clock that goes on in a pause.
  Instant astray_since_ = began_;                   // With places on a majority.
  Instant beaten_at_ = kLongAgo;
  Instant asked_at_ = kLongAgo;
  Instant read_at_ = kLongAgo;
  Duration round_trip_{};
  Instant round_trip_lapses_ = kLongAgo;  // On the monotonic clock, which it does not slow.
  bool news_ = false;
  std::pair<uint64_t, ServerId> newest_map_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
