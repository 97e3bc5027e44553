#include "fabric/inbox.h"

namespace tenure::fabric {

bool Inbox::push(Instant due, Arrival arrival) {
  if (heap_.size() >= kMaxFrames || bytes_ >= kMaxBytes) return false;
  Instant& last = last_due_.try_emplace(arrival.from, due).first->second;
  last = std::max(last, due);
  bytes_ += arrival.frame.payload.size();
  heap_.push_back({last, pushed_++, std::move(arrival)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater());
  return true;
}

std::optional<Arrival> Inbox::pop(Instant now) {
  if (heap_.empty() || heap_.front().due > now) return std::nullopt;
  std::pop_heap(heap_.begin(), heap_.end(), std::greater());
  Arrival arrival = std::move(heap_.back().arrival);
  heap_.pop_back();
  bytes_ -= arrival.frame.payload.size();
  return arrival;
}

}  // namespace tenure::fabric
