#pragma once

#include "fabric/gauges/gauges.h"
#include "fabric/link/backlog.h"
#include "fabric/link/framing.h"

namespace tenure::fabric {

// The frames on their way out of one link, whatever carries them.
class Outflow {
 public:
  // Returns how many of the bytes there was room for, or nothing if the carrier has failed.
  using Write = absl::FunctionRef<std::optional<size_t>(ByteView)>;

  // Worth waking the peer for, which can take the waker tens of microseconds.
  static bool is_heavy(const Frame& frame) { return frame.payload.size() > kHeavyFrameBytes; }

  explicit Outflow(Gauges& gauges)
      : gauges_(gauges), backlog_(kStaleAfter, gauges.frames_dropped) {}

  void encrypt_with(std::optional<SecretKey> key) { writer_ = FrameWriter(key); }
  // Says whether a flush is worth trying now. If not, it is due when there is room.
  bool push(Frame frame, Instant now);
  // Returns how many bytes left, or nothing if a write failed.
  std::optional<size_t> flush(Write write);
  // Whether bytes are waiting.
  bool blocked() const { return !stream_.empty(); }
  void drop_all();

 private:
  static constexpr size_t kHeavyFrameBytes = 40 << 10;

  Gauges& gauges_;
  Backlog backlog_;
  FrameWriter writer_;
  Bytes stream_;  // Frames that are on their way out, of which the first sent_ bytes have left.
  size_t sent_ = 0;
};

}  // namespace tenure::fabric
