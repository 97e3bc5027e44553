#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "memory/verbs.h"

namespace tenure::fabric {

// Processes that differ in this cannot talk. Any change of a message between them needs a new one.
inline constexpr uint16_t kWireVersion = 9;
// Of every link with a memory host, and of every call back: the frames, the introductions and
// memory/verbs.h. Those only gain fields, so this stays, and hosts serve processes of any release.
inline constexpr uint16_t kHostProtocol = 1001;

// Both buffers of a group fit in one, and so does the largest page of tenures.
inline constexpr size_t kMaxFrameBytes = 160 << 20;
static_assert(kMaxFrameBytes > memory::kMaxReplyBytes + (1 << 20));
// Room for this much saves most frames from growing piece by piece.
inline constexpr size_t kUsualFrameBytes = 500;
// By then the sender has long given up, and sent something newer.
inline constexpr Duration kStaleAfter = 1s;

// One request, reply or message.
struct Frame {
  // Numbered as on the wire.
  enum class Kind : uint32_t {
    kPlain,
    kHeld,       // A request that the `hold` fault has caught.
    kUnhurried,  // It does not wake its receiver, if it goes by rings or on a quiet link.
    // The last three are the link's own.
    kIntroduction,
    kDismissal,  // The answer to that, if the dialer has been replaced or removed.
    kExit,       // From a memory host: its server's process has exited.
  };

  // When it was sent, on the sender's clock. A reply carries the stamp of its request.
  Instant stamp;
  Kind kind = Kind::kPlain;
  Bytes payload;
  // Only for its sender: another follows on the same link at once, and the two may share a packet.
  bool is_followed = false;
};

// A stamp from the wire, made safe to subtract from.
inline Instant stamp_from(int64_t ns) {
  return Instant(Duration(std::clamp<int64_t>(ns, 0, Codec<Duration>::kMostNs)));
}

// Tells which of one sender's frames lay in a buffer for long, as they do while the receiver is
// paused. It needs no common clock: it compares each frame's journey with the quickest of late.
//
// Journeys also seem long once the sender's clock has lost time, as in a suspended machine. But a
// backlog is read much faster than it was written, so what keeps coming at its own pace is fresh.
class Freshness {
 public:
  static constexpr Duration kLongestDoubt = 100ms;

  bool stale(Instant stamp, size_t bytes, Instant now) {
    const Duration journey = now - stamp;
    const Duration drift = std::max(stamp - std::exchange(last_stamp_, stamp), 0ns) / kDrift;
    quickest_ = std::min(quickest_ + drift, journey);
    const bool is_late = journey - quickest_ > kStaleAfter + kPerByte * static_cast<int64_t>(bytes);
    if (is_late && !keeps_pace(stamp, now)) return true;
    if (is_late) quickest_ = journey;
    doubt_.reset();
    return false;
  }

 private:
  // A time daemon may slew a clock by almost one part in this many.
  static constexpr int kDrift = 10;
  static constexpr Duration kPerByte = 250ns;

  struct Doubt {
    Instant stamp;
    Instant since;
  };

  bool keeps_pace(Instant stamp, Instant now) {
    if (!doubt_) doubt_ = {stamp, now};
    if (now - doubt_->since < kLongestDoubt) return false;
    const Doubt last = *std::exchange(doubt_, Doubt{stamp, now});
    return (stamp - last.stamp) / 2 < now - last.since;
  }

  Duration quickest_{Codec<Duration>::kMostNs};
  Instant last_stamp_;
  std::optional<Doubt> doubt_;  // While frames are late.
};

}  // namespace tenure::fabric
