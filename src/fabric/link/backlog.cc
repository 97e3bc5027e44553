#include "fabric/link/backlog.h"

namespace tenure::fabric {

void Backlog::push(Frame frame, Instant now) {
  drop_old(now);
  if (entries_.size() >= kMaxFrames || bytes_ >= kMaxBytes) return dropped_.add();
  bytes_ += frame.payload.size();
  entries_.push_back({now + longest_wait_, std::move(frame)});
}

std::optional<Frame> Backlog::pop(Instant now) {
  drop_old(now);
  if (entries_.empty()) return std::nullopt;
  return take_first();
}

void Backlog::drop_old(Instant now) {
  while (!entries_.empty() && entries_.front().expires < now) {
    take_first();
    dropped_.add();
  }
}

Frame Backlog::take_first() {
  Frame frame = std::move(entries_.front().frame);
  entries_.pop_front();
  bytes_ -= frame.payload.size();
  return frame;
}

}  // namespace tenure::fabric
