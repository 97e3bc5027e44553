// The one thread on which a process does all of its gRPC work: a completion queue, with timers and
// a way in for other threads. journal/grpc-threads.md says why it is not gRPC's callback API.
#pragma once

#include <absl/functional/any_invocable.h>
#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/arrears.h"

namespace tenure::server {

class RpcLoop {
 public:
  using Task = absl::AnyInvocable<void()>;
  // Every tag on the queue but the bell points to one of these, which is emptied as it runs.
  using Completion = absl::AnyInvocable<void(bool ok)>;

  // Thousands of answers fall due at one tick, and watches and pings must not wait behind them.
  enum class Haste { kAtOnce, kInTurn };

  explicit RpcLoop(std::unique_ptr<grpc::ServerCompletionQueue> queue) : queue_(std::move(queue)) {}

  [[noreturn]] void run();

  // From any thread. What may be waiting is bounded by the Backend's budgets.
  void post(Task task, Haste haste = Haste::kAtOnce);
  // From the loop's own thread.
  void at(Instant due, Task task) { timers_.emplace(due, std::move(task)); }

  // For how long it has not been without work.
  Duration arrears() const { return arrears_.length(); }

  grpc::ServerCompletionQueue* queue() { return queue_.get(); }

 private:
  void run_posted();
  void run_some_in_turn();
  // Returns when the next one is due.
  gpr_timespec run_timers();

  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::multimap<Instant, Task> timers_;
  std::deque<Task> in_turn_;
  Arrears arrears_;

  std::mutex mutex_;
  std::vector<std::pair<Task, Haste>> posted_;
  // Set while `posted_` is not empty, so a burst of tasks costs one wake-up.
  grpc::Alarm bell_;
};

}  // namespace tenure::server
