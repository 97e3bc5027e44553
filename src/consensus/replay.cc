#include "consensus/replay.h"

#include <memory>

namespace tenure::consensus {
namespace {

// The logs of dozens of groups may arrive in one step.
constexpr size_t kBytesAtOnce = kBytesInSlice / 4;
constexpr Duration kLongestAtOnce = kLongestSlice / 4;

class Replay : public std::enable_shared_from_this<Replay> {
 public:
  Replay(Environment& environment, Position from, ByteView entries, std::span<const Run> beyond,
         Machine& machine, Index& index, Lifetime::Watch caller, std::function<void(bool)> done)
      : environment_(environment),
        position_(from),
        rest_(entries),
        beyond_(beyond),
        machine_(machine),
        index_(index),
        caller_(std::move(caller)),
        done_(std::move(done)),
        bytes_left_(entries.size()) {
    for (const Run& run : beyond) bytes_left_ += run.entries.size();
  }

  void start() {
    if (bytes_left_ <= kBytesAtOnce) apply_slice(kLongestAtOnce);
    go_on();
  }

 private:
  void go_on() {
    if (!makes_sense_ || bytes_left_ == 0) return done_(makes_sense_);
    const auto self = shared_from_this();
    environment_.defer(
        caller_, [self] { self->apply_slice(kLongestSlice); }, [self] { self->go_on(); });
  }

  void apply_slice(Duration longest) {
    const Instant end = environment_.stopwatch() + longest;
    const uint64_t enough_work = machine_.work_in_bytes() + kBytesInSlice;
    for (const size_t before = bytes_left_; bytes_left_ > 0;) {
      makes_sense_ = apply_entry();
      if (!makes_sense_ || before - bytes_left_ >= kBytesInSlice ||
          machine_.work_in_bytes() >= enough_work || environment_.stopwatch() >= end) {
        return;
      }
    }
  }

  bool apply_entry() {
    for (; rest_.empty(); beyond_ = beyond_.subspan(1)) {
      rest_ = beyond_.front().entries;
      is_after_hole_ = true;
    }
    const ByteView bytes = rest_.substr(0, claimed_entry_size(rest_));
    const Entry entry = pop_entry(rest_);
    bytes_left_ -= bytes.size();
    if (!is_after_hole_)
      return replay(std::exchange(position_, position_ + bytes.size()), bytes, machine_, index_);
    if (entry.kind == EntryKind::kChange) machine_.apply_after_hole(entry.payload);
    return true;
  }

  Environment& environment_;
  Position position_;  // Of the next entry, until a hole.
  ByteView rest_;      // Of the run that it is in.
  std::span<const Run> beyond_;
  Machine& machine_;
  Index& index_;
  Lifetime::Watch caller_;
  std::function<void(bool)> done_;
  size_t bytes_left_;
  bool is_after_hole_ = false;
  bool makes_sense_ = true;
};

}  // namespace

bool replay(Position from, ByteView entries, Machine& machine, Index& index) {
  const Position end = from + entries.size();
  while (!entries.empty()) {
    const Position position = end - entries.size();
    const Entry entry = pop_entry(entries);
    if (entry.kind == EntryKind::kCheckpoint) {
      auto checkpoint = parse_checkpoint_at(position, entry);
      if (!checkpoint || !machine.restore(checkpoint->state)) return false;
      index = std::move(checkpoint->index);
    } else if (entry.kind == EntryKind::kChange && !machine.apply(entry.payload)) {
      return false;
    }
  }
  return true;
}

void replay_in_slices(Environment& environment, Position from, ByteView entries,
                      std::span<const Run> beyond, Machine& machine, Index& index,
                      const Lifetime::Watch& caller, std::function<void(bool)> done) {
  std::make_shared<Replay>(environment, from, entries, beyond, machine, index, caller,
                           std::move(done))
      ->start();
}

}  // namespace tenure::consensus
