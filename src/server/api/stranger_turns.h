#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/api/rpc_loop.h"

namespace tenure::server {

// The order in which connections that have proved no role get the loop's time for strangers. Their
// sources take turns. Within a source every other turn is a newcomer's, and a handshake that has
// begun goes before one that has not. So a client waits once, and not for each flight.
class StrangerTurns {
 public:
  // Once a first turn has been awaited this long, the last to come goes first (adaptive LIFO).
  // Otherwise each would get its turn only after it had given up.
  static constexpr Duration kLongestWait = 1s;

  // `defer` runs a task later, in the time for strangers. It is given one at a time.
  StrangerTurns(std::function<void(RpcLoop::Task)> defer, std::function<void()> on_late)
      : defer_(std::move(defer)), on_late_(std::move(on_late)) {}

  // Connections are numbered as they come.
  void add_first(uint64_t source, uint64_t connection, Instant since, RpcLoop::Task turn);
  void add_newcomers(uint64_t source, RpcLoop::Task turn);
  void add_other(uint64_t source, RpcLoop::Task turn);
  // A first turn may wait for ever, so it must go with its connection.
  void forget(uint64_t source, uint64_t connection);

 private:
  struct First {
    Instant since;
    RpcLoop::Task turn;
  };
  struct Source {
    bool is_empty() const { return firsts.empty() && newcomers.empty() && others.empty(); }

    std::map<uint64_t, First> firsts;
    std::deque<RpcLoop::Task> newcomers;
    std::deque<RpcLoop::Task> others;
    bool others_are_due = false;
  };

  Source& enter(uint64_t source);
  RpcLoop::Task take_from(Source& source);
  void run_next();

  std::function<void(RpcLoop::Task)> defer_;
  std::function<void()> on_late_;
  absl::flat_hash_map<uint64_t, Source> sources_;  // Those that wait.
  std::deque<uint64_t> order_;  // Of those. While there are any, run_next is deferred.
};

}  // namespace tenure::server
