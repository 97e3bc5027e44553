#include "pod/serving/member_runs.h"

namespace tenure::pod {

std::vector<ServerId> MemberRuns::review() {
  if (std::exchange(reviewed_under_, membership_.version()) == membership_.version()) return {};
  const Instant now = context_.now();
  const uint64_t now_us = context_.clock.time().time_since_epoch() / 1us;
  std::vector<ServerId> begun;
  runs_.resize(context_.layout.servers());
  for (ServerId id; id.value < runs_.size(); ++id) {
    const ownership::RunName name = membership_.report_of(id).sign.daemon.run;
    const bool goes_on = ownership::is_on_serve(name) && !membership_.is_dead(id);
    Run& run = runs_[id.value];
    const bool is_new = ownership::is_on_serve(name) && name != run.name;
    if (run.goes_on && (is_new || !goes_on)) run.seen_until = now;
    if (is_new) {
      // A name from a clock that is ahead must not put every confirmation off.
      const Instant began = now - std::chrono::microseconds(now_us - std::min(name, now_us));
      run = {name, goes_on, began, now, kLongAgo, run.seen_until};
      begun.push_back(id);
    }
    run.goes_on = goes_on;
  }
  return begun;
}

}  // namespace tenure::pod
