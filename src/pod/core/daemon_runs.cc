#include "pod/core/daemon_runs.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// Hours of a daemon that restarts every second.
constexpr size_t kMostRunsRemembered = 1 << 15;
constexpr size_t kMostReturnsRemembered = 64;
// A run that has never been told of any epoch is newer than all that have.
constexpr Epoch kBeyondAllEpochs(UINT64_MAX);

}  // namespace

DaemonRuns::Age DaemonRuns::meet(DaemonRun run) {
  if (const Age age = age_on_list(run); age != Age::kNew) return age;
  if (run.call == DaemonRun::Call::kWatch) {
    const auto returned = returned_.find(run.life);
    if (!is_furthest(returned == returned_.end() ? kBeyondAllEpochs : returned->second))
      return Age::kOld;
  }
  if (runs_.size() >= kMostRunsRemembered) runs_.erase(runs_.begin());
  runs_.push_back(run);
  keep_(runs_);
  return Age::kNew;
}

// No two runs are told of one epoch, so the epochs that they have had put them in order too.
DaemonRuns::Age DaemonRuns::meet_again(uint64_t life, Epoch reached) {
  const Age age = age_on_list({DaemonRun::Call::kWatch, life});
  if (age != Age::kNew) return age;
  if (returned_.size() < kMostReturnsRemembered) returned_.emplace(life, reached);
  return is_furthest(reached) ? Age::kNew : Age::kOld;
}

DaemonRuns::Age DaemonRuns::age_on_list(DaemonRun run) const {
  Age age = Age::kCurrent;
  for (auto listed = runs_.rbegin(); listed != runs_.rend(); ++listed) {
    if (listed->call != run.call) continue;
    if (listed->life == run.life) return age;
    age = Age::kOld;
  }
  return Age::kNew;
}

bool DaemonRuns::is_furthest(Epoch reached) {
  furthest_ = std::max(furthest_, reached);
  return reached == furthest_;
}

}  // namespace tenure::pod
