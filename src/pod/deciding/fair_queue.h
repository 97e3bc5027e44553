#pragma once

#include <deque>

#include "pod/core/messages.h"

namespace tenure::pod {

// Requests that wait for a leader's time. Those of modest callers take turns with all the others,
// so they never wait for the end of a flood.
class FairQueue {
 public:
  bool empty() const { return modest_.empty() && others_.empty(); }
  void push(Incoming incoming) {
    (incoming.query.is_modest() ? modest_ : others_).push_back(std::move(incoming));
  }
  Incoming pop() {
    was_modest_ = others_.empty() || (!modest_.empty() && !was_modest_);
    std::deque<Incoming>& queue = was_modest_ ? modest_ : others_;
    Incoming first = std::move(queue.front());
    queue.pop_front();
    return first;
  }
  // Offers each to `takes`, and keeps those for which that returns false.
  void offer(auto takes) {
    std::erase_if(modest_, takes);
    std::erase_if(others_, takes);
  }

 private:
  std::deque<Incoming> modest_;
  std::deque<Incoming> others_;
  bool was_modest_ = false;
};

}  // namespace tenure::pod
