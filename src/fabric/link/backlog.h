#pragma once

#include <deque>
#include <optional>

#include "fabric/frame.h"
#include "fabric/gauges/counter.h"

namespace tenure::fabric {

// Frames that wait to be sent to one peer. It drops what is too much or too old.
class Backlog {
 public:
  static constexpr size_t kMaxFrames = 1 << 14;
  // A frame of any size is taken while there is less than this.
  static constexpr size_t kMaxBytes = 32 << 20;

  Backlog(Duration longest_wait, Counter& dropped)
      : longest_wait_(longest_wait), dropped_(dropped) {}

  void push(Frame frame, Instant now);
  std::optional<Frame> pop(Instant now);
  void drop_old(Instant now);
  void drop_all() { drop_old(kNever); }
  bool empty() const { return entries_.empty(); }

 private:
  struct Entry {
    Instant expires;
    Frame frame;
  };

  Frame take_first();

  Duration longest_wait_;
  Counter& dropped_;
  std::deque<Entry> entries_;
  size_t bytes_ = 0;
};

}  // namespace tenure::fabric
