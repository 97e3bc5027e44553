#pragma once

#include <condition_variable>

#include "server/api/peer.h"
#include "server/api/rpc_loop.h"

namespace tenure::server {

// Does what would hold the RpcLoop's thread for too long, one piece at a time. Callers take
// Turns, in which each connection is a line. The thread starts when it is first needed, and like
// the loop's it never ends.
class SideThread {
 public:
  // It touches nothing of the loop's, and returns what the loop is then to do.
  using Work = absl::AnyInvocable<RpcLoop::Task()>;
  // Runs on the loop when its turn has come. Null if the work is no longer wanted.
  using Start = absl::AnyInvocable<Work()>;

  explicit SideThread(RpcLoop& loop) : loop_(loop) {}

  void add(const Peer& peer, Start start);

 private:
  void start_next();
  // False if the machine has none to spare.
  bool has_thread();
  [[noreturn]] void run();
  void perform(Work work);

  RpcLoop& loop_;
  Turns<Start> waiting_;
  bool is_busy_ = false;
  bool has_thread_ = false;

  std::mutex mutex_;
  std::condition_variable handed_over_;
  Work next_;
};

}  // namespace tenure::server
