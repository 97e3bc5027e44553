#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace tenure::pod {

// What the memory hosts' clocks show. Epochs tick by these, and by no process's wall clock.
//
// Each reply bears its host's time, which is carried forward for a short while by the monotonic
// clock. All instants here are on that clock. An estimate errs on the late side.
class HostClocks {
 public:
  // A reading counts for this long.
  explicit HostClocks(Duration shelf_life) : shelf_life_(shelf_life) {}

  // The host read its clock at some moment between these two.
  void note(ServerId host, WallTime time, Instant asked, Instant answered);

  std::optional<WallTime> time_of(ServerId host, Instant now) const;
  // The latest time that a majority of these hosts have reached. Empty if too few have answered.
  std::optional<WallTime> reached_by_majority(std::span<const ServerId> hosts, Instant now) const;
  // The lower median of all that have answered, if they are at least this many.
  std::optional<WallTime> median(size_t at_least, Instant now) const;

 private:
  struct Reading {
    Duration offset{};  // From the monotonic clock to the host's.
    Instant taken = kLongAgo;
  };

  // A leader asks the same many times in a step, so the last answer stands until the next reading.
  struct Majority {
    Instant at = kNever;
    std::vector<ServerId> hosts;
    std::optional<WallTime> time;
  };

  Duration shelf_life_;
  std::map<ServerId, Reading> readings_;
  mutable Majority last_;
};

}  // namespace tenure::pod
