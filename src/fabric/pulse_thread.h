#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <thread>

#include "base/priority_mutex.h"
#include "fabric/exit_word.h"
#include "fabric/link/dialer.h"
#include "fabric/loop/task_queue.h"
#include "fabric/signal/echo.h"
#include "pod/liveness/pulser.h"

namespace tenure::fabric {

// Runs a Pulser on a thread of real-time priority, if the process may have one.
//
// It shares nothing else with the main loop. It has its own links to the cell's memories, on which
// neither end wakes the other, and its own socket, to which the kernel steers probes. It never
// spins, and a flood of datagrams gets only a small share of each heartbeat.
class PulseThread {
 public:
  // `main` is the main loop's context. It and the pulser must outlive the thread.
  static Result<std::unique_ptr<PulseThread>> open(Context& main, Descriptor probes,
                                                   pod::Pulser& pulser);
  PulseThread(const PulseThread&) = delete;
  PulseThread& operator=(const PulseThread&) = delete;
  ~PulseThread() { stop(); }

  // The thread holds the exit word, since a killed process's other threads may wait milliseconds
  // for a core before they end. This returns once `hold` has run there.
  void start(const std::function<std::unique_ptr<ExitWord>()>& hold);
  // Returns once the thread has ended.
  void stop();
  // From any thread.
  void set_endpoints(ServerId server, const ServerEndpoints& endpoints);
  // Whether it has woken the main loop for a step, since this was last asked.
  bool take_news() { return has_news_.load() && has_news_.exchange(false); }

 private:
  PulseThread(std::unique_ptr<Context> context, Context& main, Descriptor probes,
              pod::Pulser& pulser);

  void run();
  // Returns when the next is due.
  Instant pulse(Instant now);
  void follow_endpoints();
  void on_reply(Arrival reply, Instant now);
  void answer_probes();

  const std::unique_ptr<Context> context_;
  pod::Pulser& pulser_;
  PriorityMutex mutex_;  // The Pulser takes it.
  Histogram& gaps_;
  Loop& main_loop_;
  const ServerId self_ = context_->config.self;
  const Echo echo_;
  Descriptor probes_;
  Poller::Watch probe_watch_{context_->loop.poller(), [this] { answer_probes(); }};
  Duration time_for_probes_{};  // What is left of it, until the next pulse.
  std::map<ServerId, std::unique_ptr<Dialer>> dialers_;
  std::optional<ServerId> awaited_;  // The memory that was last asked for a reply.
  Instant pulsed_at_ = kNever;
  TaskQueue<std::pair<ServerId, ServerEndpoints>> new_endpoints_{SIZE_MAX};
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace tenure::fabric
