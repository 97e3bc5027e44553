#pragma once

#include "pod/asking/router.h"

namespace tenure::pod {

// Finds out how far other groups have come, for a leader whose own clocks hold it back. See Ticks.
// It asks one after another, and only for as long as that lasts.
class TimeCheck {
 public:
  // The clocks of a majority of some group's memories have reached this time.
  using OnTime = std::function<void(WallTime)>;

  TimeCheck(const Context& context, Router& router, OnTime on_time)
      : context_(context), router_(router), on_time_(std::move(on_time)) {}

  void beat(bool is_held_back);

 private:
  const Context& context_;
  Router& router_;
  const OnTime on_time_;
  GroupId asked_;
  std::optional<QueryId> open_;
  Instant ask_at_ = kLongAgo;
};

}  // namespace tenure::pod
