#include "pod/core/daemon_runs.h"

#include <algorithm>

namespace tenure::pod {
namespace {

using Call = DaemonRun::Call;

// Hours of a daemon that restarts every second.
constexpr size_t kMostRunsRemembered = 1 << 15;
constexpr size_t kMostMarksRemembered = 128;
// A run that has never been served is newer than all that have.
constexpr uint64_t kBeyondAllMarks = UINT64_MAX;

}  // namespace

// A run on Serve makes both calls under one life.
void DaemonRuns::recall(std::vector<DaemonRun> runs) {
  runs_ = std::move(runs);
  const auto last = std::ranges::find(runs_.rbegin(), runs_.rend(), Call::kWatch, &DaemonRun::call);
  if (last != runs_.rend()) note_watch(age_in_call({Call::kKeepAlive, last->life}) != Age::kNew);
}

DaemonRuns::Age DaemonRuns::meet(DaemonRun run) {
  if (const Age age = age_of(run); age != Age::kNew) return age;
  if (!marks_.contains(run)) latest_[run.call] = kBeyondAllMarks;
  if (runs_.size() >= kMostRunsRemembered) runs_.erase(runs_.begin());
  runs_.push_back(run);
  keep_(runs_);
  return Age::kNew;
}

// No two runs are served at one time, so their marks put them in order too.
DaemonRuns::Age DaemonRuns::meet_again(DaemonRun run, uint64_t mark) {
  if (age_on_list(run) == Age::kOld) return Age::kOld;
  // What a run does after it has come back says nothing of those that have yet to.
  if (!marks_.contains(run)) {
    if (marks_.size() == kMostMarksRemembered) marks_.erase(marks_.begin());
    marks_.emplace(run, mark);
    latest_[run.call] = std::max(latest_[run.call], mark);
  }
  return age_of(run);
}

bool DaemonRuns::would_displace(DaemonRun run) const {
  return age_of(run) == Age::kNew && !marks_.contains(run) &&
         std::ranges::count(runs_, run.call, &DaemonRun::call) > 0;
}

DaemonRuns::Age DaemonRuns::age_of(DaemonRun run) const {
  if (const Age age = age_on_list(run); age != Age::kNew) return age;
  // It hung between its two calls, and was replaced.
  if (age_in_call({Call::kWatch, run.life}) == Age::kOld) return Age::kOld;
  // The marks of the two calls may disagree, so the first that is judged speaks for the run.
  // Otherwise two runs could end each other.
  if (has_displaced_keep_alive(run.life)) return Age::kNew;
  const DaemonRun calling{Call::kKeepAlive, run.life};
  const bool is_refused = has_old_mark(calling) && age_in_call(calling) == Age::kNew;
  return has_old_mark(run) || is_refused ? Age::kOld : Age::kNew;
}

bool DaemonRuns::has_old_mark(DaemonRun run) const {
  const auto mark = marks_.find(run);
  return mark != marks_.end() && mark->second < latest_.at(run.call);
}

// Whether the run's watch has ended that of the run whose KeepAlive is the current one.
bool DaemonRuns::has_displaced_keep_alive(uint64_t life) const {
  const auto last =
      std::ranges::find(runs_.rbegin(), runs_.rend(), Call::kKeepAlive, &DaemonRun::call);
  return last != runs_.rend() && age_in_call({Call::kWatch, last->life}) == Age::kOld &&
         age_in_call({Call::kWatch, life}) == Age::kCurrent;
}

DaemonRuns::Age DaemonRuns::age_on_list(DaemonRun run) const {
  return age_in_call({Call::kKeepAlive, run.life}) == Age::kOld ? Age::kOld : age_in_call(run);
}

bool DaemonRuns::has_only_one() const {
  return std::ranges::adjacent_find(runs_, std::not_equal_to(), &DaemonRun::life) == runs_.end();
}

DaemonRuns::Age DaemonRuns::age_in_call(DaemonRun run) const {
  Age age = Age::kCurrent;
  for (auto listed = runs_.rbegin(); listed != runs_.rend(); ++listed) {
    if (listed->call != run.call) continue;
    if (listed->life == run.life) return age;
    age = Age::kOld;
  }
  return Age::kNew;
}

}  // namespace tenure::pod
