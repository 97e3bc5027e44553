#pragma once

#include <memory>

#include "fabric/config.h"
#include "fabric/gauges/gauges.h"
#include "memory/host.h"

namespace tenure::fabric {

// Runs a memory host on the real fabric. It dials only to call back.
class HostDriver {
 public:
  // Listens. Call it before opening the host's files: a second copy of the program fails here.
  static Result<std::unique_ptr<HostDriver>> open(const Config& config);
  ~HostDriver();

  // To make the host with.
  memory::Host::OnReply on_reply();
  // Serves on this thread until stop(), or until a peer dismisses it. A host that a `tear` fault
  // has hit kills the program.
  void run(memory::Host& host);
  // Only after that.
  const std::optional<Dismissal>& dismissal() const;

  // These may be called from any thread, and are safe in a signal handler.

  // Has the host advanced soon, as it must be when its store has news.
  void wake();
  void stop();
  // The machine's, unless a fault has skewed it.
  WallTime wall_clock() const;
  // See ExitWord.
  uint32_t exited_process() const;
  const Gauges& gauges() const;
  // What the fault `slow-disk` asks of each sync.
  Duration sync_delay() const;

 private:
  class Parts;
  explicit HostDriver(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tenure::fabric
