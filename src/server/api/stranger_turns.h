#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/api/rpc_loop.h"

namespace tenure::server {

// The order in which connections that have proved no role get the loop's time for strangers. Their
// sources take turns. Within a source every other turn is a newcomer's, and the first to come goes
// first, so a client waits once for its handshake and first call, and not for each flight.
class StrangerTurns {
 public:
  // `defer` runs a task later, in the time for strangers. It is given one at a time.
  explicit StrangerTurns(std::function<void(RpcLoop::Task)> defer) : defer_(std::move(defer)) {}

  void add_newcomer(uint64_t source, Instant came_at, RpcLoop::Task turn);
  void add_other(uint64_t source, RpcLoop::Task turn);

 private:
  struct Source {
    std::multimap<Instant, RpcLoop::Task> newcomers;
    std::deque<RpcLoop::Task> others;
    bool newcomer_was_last = false;
  };

  Source& enter(uint64_t source);
  void run_next();

  std::function<void(RpcLoop::Task)> defer_;
  absl::flat_hash_map<uint64_t, Source> sources_;  // Those that wait.
  std::deque<uint64_t> order_;  // Of those. While there are any, run_next is deferred.
};

}  // namespace tenure::server
