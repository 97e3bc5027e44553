#include "lab/bench/measure/repairs.h"

#include <algorithm>

#include "base/clock.h"
#include "lab/bench/sleep.h"

namespace tenure::bench {
namespace {

constexpr Duration kLookEvery = 20ms;
constexpr Duration kMembershipPause = 500ms;
// For so long after a memory has gone, "whole" may be what its leader believed before.
constexpr Duration kStaleFor = 250ms;

bool has_returned(const Absence& absence) {
  return absence.restarted && absence.away.until != kNever;
}

}  // namespace

std::vector<Elapsed> repair_times(const FaultLog& log, const Mended& mended, Instant end) {
  std::vector<Elapsed> times;
  for (size_t i = 0; i < log.absences.size(); ++i) {
    if (!has_returned(log.absences[i])) continue;
    const auto whole = mended.find(i);
    const bool finished = whole != mended.end();
    times.push_back({(finished ? whole->second : end) - log.absences[i].away.until, finished});
  }
  return times;
}

std::vector<ServerId> still_lacking(const FaultLog& log, const Mended& mended) {
  std::vector<ServerId> memories;
  for (size_t i = 0; i < log.absences.size(); ++i) {
    const Absence& absence = log.absences[i];
    if (absence.restarted && absence.loss == Loss::kData && !mended.contains(i)) {
      memories.push_back(absence.memory);
    }
  }
  return memories;
}

RepairWatch::RepairWatch(Internals& internals, std::function<FaultLog()> log,
                         Duration replace_after)
    : internals_(internals),
      log_(std::move(log)),
      replace_after_(replace_after),
      thread_([this](std::stop_token stop) {
        while (sleep_until(clock_now() + kLookEvery, stop)) look();
      }) {}

Mended RepairWatch::mended() {
  const std::lock_guard lock(mutex_);
  return mended_;
}

void RepairWatch::look() {
  const FaultLog log = log_();
  const Instant start = clock_now();
  std::vector<size_t> awaited;
  for (size_t i = 0; i < log.absences.size(); ++i) {
    const Absence& absence = log.absences[i];
    if (has_returned(absence) && absence.away.from + kStaleFor <= start && !mended_.contains(i)) {
      awaited.push_back(i);
    }
  }
  const bool may_have_moved = !log.strikes.empty() &&
                              log.strikes.front().at + replace_after_ <= start &&
                              last_asked_ + kMembershipPause <= start;
  if (awaited.empty() && !may_have_moved) return;

  last_asked_ = start;
  const std::optional<std::vector<bool>> whole = internals_.whole_memories();
  if (!whole) return;
  const std::lock_guard lock(mutex_);
  for (const size_t i : awaited) {
    if ((*whole)[log.absences[i].memory.value]) mended_[i] = clock_now();
  }
}

}  // namespace tenure::bench
