#pragma once

#include <deque>

#include "lab/bench/check/checker.h"
#include "lab/bench/measure/timing.h"
#include "lab/bench/recorder.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// The checkers and the meters of a run, behind the recorder that feeds them.
class Evaluators {
 public:
  // With `faults_come_later`, all that the meters heed is kept until the run ends.
  Evaluators(const Geometry& geometry, uint32_t threads, bool faults_come_later);

  Recorder& recorder() { return recorder_; }
  void set_window(const Window& window);

  // These cover all that was recorded before the call.
  void look(const FaultLog& faults, const std::function<void(const Timing&)>& at);
  Violations violations();

  // By group. 0 before the first.
  std::vector<Epoch> newest_received();

  // What follows is for after the last event.
  void finish();
  // Makes the tallies anew, as if these conditions had been recorded at their times.
  void measure_again(const Window& window, std::span<const Event> conditions);
  const std::vector<GroupTally>& tallies() const { return tallies_; }
  uint64_t entries_checked() const;
  const History& history_of(GroupId group) const { return checker_of(group).history(); }
  // Compares the halted system's memories with what clients were told. A memory in `lacking` may
  // have lost its copy to a fault. Returns how many copies of a group's epoch it found to agree.
  uint64_t read_back(System& system, std::span<const ServerId> lacking);

 private:
  struct Lane {
    Lane(const Geometry& geometry, std::span<GroupTally> tallies, Share share)
        : checker(geometry, share), meter(geometry, tallies, share) {}
    Checker checker;
    Meter meter;
  };

  std::vector<Recorder::Listener> make_lanes(uint32_t count, bool keep);
  const GroupChecker& checker_of(GroupId group) const {
    return lanes_[group.value % lanes_.size()]->checker.group(group);
  }

  const Geometry& geometry_;
  std::vector<GroupTally> tallies_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  std::deque<Event> kept_;
  Violations at_memories_;
  Recorder recorder_;
};

}  // namespace tenure::bench
