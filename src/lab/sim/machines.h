#pragma once

#include <deque>
#include <queue>

#include "lab/sim/harness.h"

namespace tenure::sim {

// The cores that the servers' programs share. Work waits its turn for one, first come first
// served, so a program that does more for being late makes its neighbours late too.
class Machines {
 public:
  // Runs once it has a core, and returns for how long it keeps it.
  using Work = absl::AnyInvocable<Duration()>;

  explicit Machines(Harness& harness) : harness_(harness), cpu_(harness.plan.cpu) {}

  // Whether work takes any time in this run.
  bool charge() const { return cpu_.cores > 0; }
  // What it takes to wake a program that sleeps, and to handle something of this size.
  Duration waking() const { return cpu_.waking * slowdown_; }
  Duration handling(size_t bytes) const { return (cpu_.item + cpu_.byte * bytes) * slowdown_; }

  void run(ServerId server, Work work);
  // Those that share this server's machine, itself included.
  std::vector<ServerId> neighbours(ServerId server) const;
  // From now on all work takes this many times as long, as if other programs had the cores.
  void slow_down(uint32_t times) { slowdown_ = times; }
  // Of all cores together, so far.
  Duration used() const { return used_; }

 private:
  struct Machine {
    std::priority_queue<Instant, std::vector<Instant>, std::greater<>> busy_until;  // By core.
    std::deque<Work> waiting;
  };

  void dispatch(Machine& machine);

  Harness& harness_;
  const Cpu& cpu_;
  std::deque<Machine> machines_;
  uint32_t slowdown_ = 1;
  Duration used_{};
};

}  // namespace tenure::sim
