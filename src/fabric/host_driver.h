#pragma once

#include <memory>

#include "fabric/config.h"
#include "fabric/gauges.h"

namespace tenure::memory {
class Host;
}

namespace tenure::fabric {

// Runs a memory host on the real fabric. It only ever answers.
class HostDriver {
 public:
  // Listens. Call it before opening the host's files: a second copy of the program fails here.
  static Result<std::unique_ptr<HostDriver>> open(const Config& config);
  ~HostDriver();

  // Serves on this thread until stop(), and then stops the host cleanly.
  void run(memory::Host& host);

  // From any thread, and safe in a signal handler.
  void stop();
  const Gauges& gauges() const;

 private:
  class Parts;
  explicit HostDriver(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tenure::fabric
