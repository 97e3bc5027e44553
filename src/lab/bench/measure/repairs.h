#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "lab/bench/measure/timing.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// When each memory that was restarted was seen whole again, by its absence's place in the log.
using Mended = std::map<size_t, Instant>;

// From each restarted memory's return until it was whole.
std::vector<Elapsed> repair_times(const FaultLog& log, const Mended& mended, Instant end);
// The memories that came back with less than they had, and have not been seen whole since.
std::vector<ServerId> still_lacking(const FaultLog& log, const Mended& mended);

// Asks the system which memories are whole, but only while it matters, since asking is load too.
class RepairWatch {
 public:
  // Once a fault is `replace_after` old it also asks now and then, to learn of replaced memories.
  RepairWatch(Internals& internals, std::function<FaultLog()> log, Duration replace_after);

  Mended mended();

 private:
  void look();

  Internals& internals_;
  std::function<FaultLog()> log_;
  Duration replace_after_;
  Instant last_asked_ = kLongAgo;
  std::mutex mutex_;
  Mended mended_;
  std::jthread thread_;
};

}  // namespace tenure::bench
