#pragma once

#include <optional>

#include "lab/sim/harness.h"
#include "pod/map/release_wait.h"

namespace tenure::sim {

class Pod;

// What `tenure-server` does before it makes its Node: it is the program that is installed, and
// waits until the pod has that program's protocol. All releases here have the same code.
class Launcher {
 public:
  Launcher(Pod& pod, ServerId id);

  // Of the program that was last launched.
  uint16_t protocol() const { return protocol_; }
  void install(uint16_t protocol) { installed_ = protocol; }

  // Calls `run` when the wait is over, which is usually at once.
  void launch(const pod::Layout& layout, pod::Generation handed_on,
              std::function<void(pod::Generation)> run);
  void abandon() { wait_.reset(); }
  bool is_waiting() const { return wait_.has_value(); }
  bool has_waited_for(Duration length) const { return wait_ && harness_.now() >= since_ + length; }
  uint16_t awaited_protocol() const { return wait_->pods_protocol(); }
  // As `tenure-server --take-back`, for a process that waits.
  void take_back();
  void receive(const memory::Reply& reply);

 private:
  void look(uint64_t launch);

  Pod& pod_;
  Harness& harness_;
  ServerId id_;
  uint16_t installed_;
  uint16_t protocol_ = installed_;
  std::optional<pod::ReleaseWait> wait_;
  std::optional<pod::Layout> layout_;
  std::function<void(pod::Generation)> run_;
  uint64_t launches_ = 0;
  Instant since_;
};

}  // namespace tenure::sim
