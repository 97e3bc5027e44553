#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "base/lock.h"
#include "pod/core/clock.h"
#include "pod/health.h"
#include "pod/liveness/longest_stall.h"
#include "pod/liveness/slot.h"

namespace tenure::pod {

// Proves that a process lives, apart from its work. It is the mind of the pulse thread, and the
// only part of a Node that two threads call. It does no I/O, and every call takes a moment.
//
// At each heartbeat it writes a pulse into one memory of the cell, the *watched* one, and reads the
// board there. The other memories get pulses in turn, just often enough that none shows a living
// process as a suspect. It wakes the main loop only if the watched board shows other things than it
// did a pulse ago. So a loop that has seen everyone pulsing may sleep until it is woken.
//
// It also keeps the time in which the process counts silence. That time stands still while the
// process is kept from pulsing, or its loop from stepping, so neither makes it accuse anybody.
class Pulser {
 public:
  using Places = std::bitset<memory::kPlaces>;

  // What the thread is to do.
  struct Turn {
    // No host is to be woken for these. One at most wants a reply. It is best applied half a
    // heartbeat from now, when the others have pulsed too, and on_reply() is due just before the
    // next step.
    std::vector<std::pair<ServerId, memory::Request>> requests;
    bool wakes_loop = false;
    Instant due;
  };
  // The watched memory's board. Its times are those of Clock::now().
  struct Reading {
    ServerId memory;
    Instant posted;
    Bytes board;
    std::array<Instant, memory::kPlaces> not_before{};  // Each pulse landed after this.
  };
  // What a step of the loop begins with.
  struct Outlook {
    Clock::Pauses pauses;
    std::optional<Reading> reading;  // The newest, unless the loop has had it.
    Places pulsing;                  // On the watched memory, as of the last pulse.
    Duration stuck_after{};          // How late another's loop must be, to count as stuck.
    Duration lateness{};             // The worst of this process's own loop, fading.
  };

  // For a network that does not keep its replies apart from the loop's.
  static bool awaits(const memory::Reply& reply) {
    return !reply.completions.empty() && reply.completions.front().id >= kFirstReadId;
  }

  // Every `now` is on the monotonic clock.
  Pulser(const Pace& pace, Now now);
  // Before a second thread calls it. The lock must outlive every call.
  void share_under(Lock& lock) { lock_ = &lock; }

  // For the pulse thread.
  Turn step(Instant now);
  void on_reply(ServerId memory, memory::Reply reply);
  // The message that answers a probe, unless the loop has been stuck for too long.
  std::optional<Bytes> answer_probe(Instant now);
  void note_real_time(bool is_real_time);

  // For the main loop.
  Outlook begin_step(Instant now);
  // `offset`: by how much the pod's time is ahead of the monotonic clock.
  void end_step(Instant due, Duration offset);
  // What pulses and answers to probes are to carry. `beat` is from encode_beat().
  void set_beat(Bytes beat, const Sign& sign);
  // The memories on which this process has a place. The watched one is among them.
  void set_memories(std::vector<ServerId> memories, std::optional<ServerId> watched);
  // For a pulse that the loop writes itself, with a stamp of at least `least`.
  Pulse issue(WallTime least);

  // For any thread.
  Duration longest_stall() const;
  bool is_real_time() const;

 private:
  // Its reads have ids from here on, and no operation of the loop's has.
  static constexpr memory::OpId kFirstReadId{uint64_t{0xff} << 56};

  struct Seen {
    WallTime stamp;
    Instant not_before = kLongAgo;
    uint64_t gist = 0;  // Of all that the loop acts on, but for the stamp.
  };

  void pass_time(Instant now);
  void look_at(Reading& reading);
  Duration loop_late() const { return now_ > loop_due_ ? now_ - loop_due_ : 0ns; }
  void note_lateness() { lateness_ = std::max(lateness_, loop_late()); }
  // A loop that is late itself would lead no better. To depose another would only make more work.
  Duration stuck_after(Duration lateness) const { return std::max(pace_.stuck, lateness * 3); }
  Duration stuck_after() const { return stuck_after(lateness_); }
  WallTime time() const { return WallTime(now_.time_since_epoch() + offset_); }
  WallTime next_stamp() { return stamp_ = std::max(stamp_ + 1ns, time()); }

  const Pace pace_;
  Lock* lock_ = nullptr;  // Guards all that follows.

  Instant now_;
  Duration offset_;
  Clock::Pauses pauses_;
  Instant loop_due_;                    // During a step: when that began.
  bool has_woken_loop_ = false;         // Since its last step began.
  Duration lateness_{};                 // The worst of its own loop's, fading.
  Duration unfit_after_ = pace_.stuck;  // By the lateness of its last step alone.
  Instant pulsed_at_ = kNever;
  LongestStall longest_stall_;
  bool is_real_time_ = false;

  Bytes beat_;
  Sign sign_;
  WallTime stamp_ = WallTime::min();
  std::vector<ServerId> memories_;
  size_t pulsed_in_turn_ = 0;  // So far.

  std::optional<ServerId> watched_;
  memory::OpId read_id_ = kFirstReadId;  // Of the last read, whose reply alone counts.
  Instant read_posted_ = kLongAgo;
  Instant last_answered_ = kLongAgo;  // When the last read that was answered had been posted.
  std::array<Seen, memory::kPlaces> seen_{};
  std::optional<Reading> reading_;
  Places pulsing_;
  bool is_answered_ = false;
  bool has_news_ = false;
};

}  // namespace tenure::pod
