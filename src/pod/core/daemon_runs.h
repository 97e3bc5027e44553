#pragma once

#include <map>

#include "pod/calls.h"

namespace tenure::pod {

// The runs of this server's storage daemon, in the order in which they began. Each is known by a
// random number, its life, which may differ between its watch and its KeepAlive. A run that hung
// may wake after its successor has started, and must not be taken for a new one. So the list
// outlasts the process: `keep` is given it for the next.
class DaemonRuns {
 public:
  enum class Age { kNew, kCurrent, kOld };

  using Keep = std::function<void(const std::vector<DaemonRun>&)>;

  explicit DaemonRuns(Keep keep = [](const auto&) {}) : keep_(std::move(keep)) {}
  void recall(std::vector<DaemonRun> runs) { runs_ = std::move(runs); }

  // One that is new is the current one from now on.
  Age meet(DaemonRun run);
  // For a watch that resumes after this epoch. One that is not on the list began before the list
  // was lost. It is new unless a run with later epochs has been met, but it has yet to begin.
  Age meet_again(uint64_t life, Epoch reached);

 private:
  Age age_on_list(DaemonRun run) const;
  // Whether no watch that is missing from the list has come further.
  bool is_furthest(Epoch reached);

  Keep keep_;
  std::vector<DaemonRun> runs_;         // The newest last.
  std::map<uint64_t, Epoch> returned_;  // How far each had come that is missing from the list.
  Epoch furthest_;
};

inline constexpr char kOldRunMessage[] =
    "a newer run of this server's daemon has called; this one must stop";

}  // namespace tenure::pod
