#pragma once

#include <condition_variable>

#include "server/api/rpc_loop.h"

namespace tenure::server {

// Does what would hold the RpcLoop's thread for too long, one piece at a time. Connections take
// turns. The thread starts when it is first needed, and like the loop's it never ends.
class SideThread {
 public:
  // It touches nothing of the loop's, and returns what the loop is then to do.
  using Work = absl::AnyInvocable<RpcLoop::Task()>;
  // Runs on the loop when its turn has come. Null if the work is no longer wanted.
  using Start = absl::AnyInvocable<Work()>;
  // A connection has at most one turn in each.
  using Round = uint64_t;

  explicit SideThread(RpcLoop& loop) : loop_(loop) {}

  // `last` is that of the connection's last turn.
  void add(Round& last, Start start);

 private:
  void start_next();
  // False if the machine has none to spare.
  bool has_thread();
  [[noreturn]] void run();
  void perform(Work work);

  RpcLoop& loop_;
  std::multimap<Round, Start> waiting_;
  Round round_ = 0;
  bool is_busy_ = false;
  bool has_thread_ = false;

  std::mutex mutex_;
  std::condition_variable handed_over_;
  Work next_;
};

}  // namespace tenure::server
