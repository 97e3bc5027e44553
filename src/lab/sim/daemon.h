#pragma once

#include "lab/sim/process.h"

namespace tenure::sim {

// A server's storage daemon, as far as the pod sees it: its calls of KeepAlive. Its `ttl` is the
// pod's timeout. In a pod without `keepalive` it does nothing, and always counts as well.
class Daemon {
 public:
  Daemon(Harness& harness, Process& process);

  bool is_well() const { return running_ && hangs_ == 0; }
  bool running() const { return running_; }
  // Changes with each run.
  uint64_t life() const { return life_; }
  Instant started_at() const { return started_at_; }

  // By one of the three troubles of daemons. Hangs nest, and outlast a run.
  void stop(Trouble how);
  void undo(Trouble how);

 private:
  void call_again();
  void call(bool leaving);

  Harness& harness_;
  Process& process_;
  bool running_ = true;
  uint32_t hangs_ = 0;
  uint64_t life_ = 0;
  Instant started_at_ = kLongAgo;
  uint64_t calls_ = 0;
};

}  // namespace tenure::sim
