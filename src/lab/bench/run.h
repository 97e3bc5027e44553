#pragma once

#include "lab/bench/report/report.h"

namespace tenure::bench {

struct RunOptions {
  // How many clients propose and read, and how many share the measured watch. 0: chosen to suit the
  // load. There are never fewer callers than contenders.
  uint32_t callers = 0;
  uint32_t watchers = 0;
  // For a pod that the bench did not start: a file that says which faults were done to it. It is
  // read when the run is over.
  std::string fault_record;
  // For such a pod: what its stand-in daemons were told. It is called after that file has been
  // read.
  std::function<std::vector<TenureNotes>()> tenure_notes;
  // False for a stand-in that only measures the bench, and is not asked for old epochs.
  bool keeps_history = true;
  // When the pod's programs were started, if the bench did that.
  std::optional<Instant> started_at;
  // Runs about once a second, on the calling thread.
  std::function<void(const Progress&)> on_progress;
  // Once it says so, the run ends early with an error.
  std::function<bool()> interrupted;
};

// Puts the scenario's load and faults on a running system, checks every answer, and measures. At
// the end it halts the system, if it has its internals, and reads the decisions back. Of [pod] it
// uses only `durability` and `replace_after_ms`: the rest comes from the system's geometry.
Result<Report> run(const scenario::Scenario& scenario, System& system, const RunOptions& options);

}  // namespace tenure::bench
