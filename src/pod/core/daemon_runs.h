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
  void recall(std::vector<DaemonRun> runs);

  // One that is new is the current one from now on.
  Age meet(DaemonRun run);
  // For a run that has been served before. `mark` says when: the epoch after which its watch
  // resumes, or its KeepAlive's first stamp. One that is not on the list began before the list was
  // lost. It is new unless a run with a later mark has been met, but it has yet to begin.
  Age meet_again(DaemonRun run, uint64_t mark);
  // Whether to meet it would end another run, with nothing to show that it is the newer one.
  bool would_displace(DaemonRun run) const;
  // It meets nobody, so kNew says that the run has not made that call here. A newer run's KeepAlive
  // replaces the last run's watch too, since it brings the server new tokens.
  Age age_on_list(DaemonRun run) const;
  bool has_only_one() const;

  // The current run has begun a watch, which may be that of its Serve stream.
  void note_watch(bool is_for_serve) {
    last_without_stream_ = is_for_serve ? ownership::kAbsentRun : ownership::kRunOnWatch;
  }
  // What a sign of life says of the daemon while no Serve stream is open.
  ownership::RunName last_without_stream() const { return last_without_stream_; }

 private:
  Age age_of(DaemonRun run) const;
  Age age_in_call(DaemonRun run) const;
  bool has_old_mark(DaemonRun run) const;
  bool has_displaced_keep_alive(uint64_t life) const;

  Keep keep_;
  std::vector<DaemonRun> runs_;                 // The newest last.
  std::map<DaemonRun, uint64_t> marks_;         // With which runs have come back.
  std::map<DaemonRun::Call, uint64_t> latest_;  // Of those, and of runs that have begun here.
  ownership::RunName last_without_stream_ = ownership::kNoRun;
};

inline constexpr char kOldRunMessage[] =
    "a newer run of this server's daemon has called; this one must stop";

}  // namespace tenure::pod
