#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <set>

#include "fabric/address_book.h"
#include "fabric/broken_path.h"
#include "fabric/config.h"
#include "fabric/gauges/gauges.h"
#include "pod/node.h"

namespace tenure::fabric {

// Runs a Node on the real fabric and the real clocks.
class ProcessDriver {
 public:
  using Task = absl::AnyInvocable<void(pod::Node&)>;
  static constexpr size_t kMaxWaitingTasks = 1 << 17;

  // Listens and makes the Node. The observer must outlive the driver. The observer
  // hears every event, on the thread that calls run().
  static Result<std::unique_ptr<ProcessDriver>> open(const Config& config,
                                                     const pod::Layout& layout,
                                                     const pod::Tuning& tuning,
                                                     pod::Observer& observer);
  ~ProcessDriver();

  // Steps the Node on this thread until stop(), or until a peer dismisses it. Every task that was
  // accepted has run by the end.
  void run();
  // Only after that.
  const std::optional<Dismissal>& dismissal() const;

  // Only from the observer: for a server that the pod map has added or moved, in order of id.
  void set_endpoints(ServerId server, const ServerEndpoints& endpoints);
  // Likewise, for each map in which this process has a place.
  void set_directory(Directory directory);

  // The rest may be called from any thread, and from a task or one of the Node's callbacks.

  // Runs the task inside a later step, in order. Returns false, and drops the task, if too many are
  // waiting or run() has ended.
  bool submit(Task task);
  // Likewise, but ahead of all those. For tasks that take only a moment.
  bool submit_ahead(Task task);
  // Likewise, but it wakes nobody. It runs in the next step that is due.
  bool leave_ahead(Task task);
  // Submits a task that begins PathTrials.
  bool try_paths(std::set<ServerId> servers, OnPathsTried done);
  // Safe in a signal handler too.
  void stop();
  const Gauges& gauges() const;
  AddressBook& addresses() const;
  // By how much a `slow` fault delays all that this process sends.
  Duration injected_lateness() const;

 private:
  class Parts;
  explicit ProcessDriver(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tenure::fabric
