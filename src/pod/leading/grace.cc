#include "pod/leading/grace.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// A process that is only short of CPU is back well within this many timeouts.
constexpr int kMostTimeoutsIfAbsent = 4;
constexpr int kMostTimeoutsIfOutranked = 32;
// By then a takeover on slow links has finished, and shown how fit the successor is.
constexpr int kTimeoutsToProveNeedless = 8;
constexpr int kCalmTimeoutsToForget = 16;

}  // namespace

void Grace::review(std::span<const Contender> present, Duration sync_time, Instant now) {
  // A takeover takes a few syncs, so on slow disks not even the first is cheap.
  for_disks_ = std::clamp(sync_time - pace_.suspicion, 0ns, pace_.timeout * kMostTimeoutsIfAbsent);

  const Contender* holder = holder_of(present);
  const bool is_any_slow = std::ranges::count(present, Fitness::kSlow, &Contender::fitness) > 0;
  note(if_absent_, !holder, now);
  note(if_outranked_, !holder || is_any_slow, now);
  if (!holder) return;

  if (leader_ && leader_ != run_of(*holder)) {
    former_ = leader_;
    replaced_at_ = now;
  }
  const bool stands_in = holder->outsider || holder->standing != Standing();
  leader_ = stands_in ? std::nullopt : std::optional(run_of(*holder));

  const auto is_back = [&](const Contender& any) {
    return former_ == run_of(any) && any.fitness <= holder->fitness;
  };
  if (now < replaced_at_ + pace_.timeout * kTimeoutsToProveNeedless &&
      std::ranges::any_of(present, is_back)) {
    former_.reset();
    lengthen(if_absent_, kMostTimeoutsIfAbsent, now);
    lengthen(if_outranked_, kMostTimeoutsIfOutranked, now);
  }
}

void Grace::note(BackOff& back_off, bool is_troubled, Instant now) const {
  if (is_troubled) back_off.troubled_at = now;
  if (now >= back_off.troubled_at + pace_.timeout * kCalmTimeoutsToForget) back_off.length = 0ns;
}

void Grace::lengthen(BackOff& back_off, int most_timeouts, Instant now) const {
  back_off = {std::min(back_off.length * 2 + pace_.suspicion, pace_.timeout * most_timeouts), now};
}

}  // namespace tenure::pod
