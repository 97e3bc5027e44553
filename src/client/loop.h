#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>

#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"

namespace tenure::client {

// The client's one thread. It runs gRPC completions and posted tasks, and polls after each.
class Loop {
 public:
  // `poll` returns when it is next due, if nothing happens first.
  void start(std::function<Instant()> poll);
  // Runs `last`, polls no more, and returns when every task and completion has run.
  void stop(std::function<void()> last);

  // From any thread. Tasks run in order.
  void post(std::function<void()> task);
  bool is_current() const { return std::this_thread::get_id() == thread_.get_id(); }

  // The rest is for the loop's own thread.
  grpc::CompletionQueue* queue() { return &queue_; }
  // A tag for one operation on queue().
  void* on_completion(std::function<void(bool ok)> completion);

 private:
  void run();
  void run_posted();
  bool finished();

  grpc::CompletionQueue queue_;
  std::function<Instant()> poll_;
  size_t operations_ = 0;
  std::thread thread_;

  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
  std::unique_ptr<grpc::Alarm> wake_up_;  // Set while posted_ is not empty.
};

}  // namespace tenure::client
