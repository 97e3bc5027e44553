#include "pod/liveness/pulser.h"

#include <algorithm>

#include "base/random.h"
#include "pod/core/messages.h"

namespace tenure::pod {
namespace {

// Besides the watched memory, so that a pulse outlasts the loss of that and one more.
constexpr size_t kLeastPulsedInTurn = 2;

}  // namespace

Pulser::Pulser(const Pace& pace, Now now)
    : pace_(pace),
      now_(now.instant),
      offset_(now.wall.time_since_epoch() - now.instant.time_since_epoch()),
      loop_due_(now.instant) {}

// Each thread reads the clock before it takes the lock, so `now` may be a moment old.
void Pulser::pass_time(Instant now) {
  if (now <= now_) return;
  const Instant awake_until = std::min(now, now_ + pace_.pause);
  if (awake_until < now) {
    pauses_.last_began = awake_until;
    pauses_.last_ended = now;
  }
  pauses_.total += now - std::clamp(loop_due_ + pace_.beat, now_, awake_until);
  // A loop is not late for the time in which the whole process stood still.
  if (awake_until < now && loop_due_ < now) {
    loop_due_ = std::min(loop_due_, awake_until) + (now - awake_until);
  }
  now_ = now;
}

Pulser::Turn Pulser::step(Instant now) {
  const LockGuard guard(lock_);
  pass_time(now);
  if (pulsed_at_ != kNever) longest_stall_.note(now_ - pulsed_at_, now_);
  pulsed_at_ = now_;
  lateness_ -= lateness_ / (pace_.forgiving / pace_.beat);
  note_lateness();

  if (!std::exchange(is_answered_, false)) has_news_ |= std::exchange(pulsing_, {}).any();
  Turn turn{.wakes_loop = std::exchange(has_news_, false),
            .due = now_ + (pace_.beat_after(time()) - time())};
  if (turn.wakes_loop) {
    has_woken_loop_ = true;
    loop_due_ = std::min(loop_due_, now_);
  }
  ++read_id_;
  read_posted_ = now_ - pauses_.total;
  if (beat_.empty() || loop_late() >= pace_.hung) return turn;

  const memory::Write write =
      write_of_pulse({next_stamp(), loop_late(), longest_stall_.get()}, beat_);
  turn.requests.reserve(memories_.size() + 1);
  const auto post = [&](ServerId memory, memory::Op op, bool wants_reply) {
    turn.requests.emplace_back(memory, memory::Request{{}, memory::Lane::kBoard, wants_reply})
        .second.ops.push_back(std::move(op));
  };
  const size_t others = memories_.size() - watched_.has_value();
  const size_t beats = pace_.beats_between_pulses;
  const size_t in_turn = std::max((others + beats - 1) / beats, kLeastPulsedInTurn);
  size_t place = pulsed_in_turn_;
  pulsed_in_turn_ += in_turn;
  for (const ServerId memory : memories_) {
    if (memory == watched_ || place++ % others < in_turn) post(memory, {{}, write}, false);
  }
  if (watched_) post(*watched_, {read_id_, read_of_board()}, true);
  return turn;
}

void Pulser::on_reply(ServerId memory, memory::Reply reply) {
  const LockGuard guard(lock_);
  if (memory != watched_ || is_answered_ || reply.completions.empty()) return;
  memory::Completion& read = reply.completions.back();
  if (read.id != read_id_ || read.status != memory::Status::kOk) return;
  is_answered_ = true;
  look_at(reading_.emplace(Reading{memory, read_posted_, std::move(read.data)}));
}

void Pulser::look_at(Reading& reading) {
  Places pulsing;
  for (uint32_t place = 0; place < memory::kPlaces; ++place) {
    Seen& seen = seen_[place];
    if (const std::optional<Slot> slot = parse_slot(reading.board, place)) {
      if (std::exchange(seen.stamp, slot->pulse.stamp) != slot->pulse.stamp) {
        seen.not_before = last_answered_;
        // After a gap between reads, a pulse that is new to the reader may be a last one.
        pulsing[place] = last_answered_ >= reading.posted - pace_.pause;
      }
      const uint64_t gist =
          mix(slot->beat_checksum + (slot->pulse.loop_late >= stuck_after())) + slot->mail;
      has_news_ |= std::exchange(seen.gist, gist) != gist;
    }
    reading.not_before[place] = seen.not_before;
  }
  has_news_ |= std::exchange(pulsing_, pulsing) != pulsing;
  last_answered_ = reading.posted;
}

std::optional<Bytes> Pulser::answer_probe(Instant now) {
  const LockGuard guard(lock_);
  pass_time(now);
  if (beat_.empty() || loop_late() >= pace_.hung) return std::nullopt;
  Sign sign = sign_;
  sign.stamp = next_stamp();
  // Other cells do not read this board. They must come to the rescue if every loop here is stuck.
  if (loop_late() >= unfit_after_) sign.fitness = Fitness::kStuck;
  return encode(Item(ProbeReply{sign}));
}

void Pulser::note_real_time(bool is_real_time) {
  const LockGuard guard(lock_);
  is_real_time_ = is_real_time;
}

Pulser::Outlook Pulser::begin_step(Instant now) {
  const LockGuard guard(lock_);
  pass_time(now);
  note_lateness();
  // A hang is an accident, and says nothing of how late the next step will be.
  if (loop_late() >= pace_.hung) lateness_ = 0ns;
  unfit_after_ = stuck_after(std::min(loop_late(), lateness_));
  loop_due_ = now_;
  has_woken_loop_ = false;
  return {pauses_, std::exchange(reading_, std::nullopt), pulsing_, stuck_after(), lateness_};
}

void Pulser::end_step(Instant due, Duration offset) {
  const LockGuard guard(lock_);
  loop_due_ = has_woken_loop_ ? now_ : std::max(due, now_);
  offset_ = offset;
}

void Pulser::set_beat(Bytes beat, const Sign& sign) {
  const LockGuard guard(lock_);
  beat_ = std::move(beat);
  sign_ = sign;
  stamp_ = std::max(stamp_, sign.stamp);
}

void Pulser::set_memories(std::vector<ServerId> memories, std::optional<ServerId> watched) {
  const LockGuard guard(lock_);
  memories_ = std::move(memories);
  if (std::exchange(watched_, watched) == watched) return;
  seen_ = {};
  pulsing_ = {};
  last_answered_ = kLongAgo;
}

Pulse Pulser::issue(WallTime least) {
  const LockGuard guard(lock_);
  stamp_ = std::max(stamp_ + 1ns, least);
  return {.stamp = stamp_, .longest_stall = longest_stall_.get()};
}

Duration Pulser::longest_stall() const {
  const LockGuard guard(lock_);
  return longest_stall_.get();
}

bool Pulser::is_real_time() const {
  const LockGuard guard(lock_);
  return is_real_time_;
}

}  // namespace tenure::pod
