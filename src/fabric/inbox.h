#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "fabric/frame.h"

namespace tenure::fabric {

struct Arrival {
  ServerId from;
  Frame frame;
  bool same_clock = false;  // Whether the frame's stamp can be compared with this machine's time.
  bool is_on_quiet_link = false;
  uint64_t route = 0;  // From a Listener: how to reply.
};

// Frames that have arrived, each kept until it is due. This is where delays are injected: a sleep
// of 2 µs would take ten times that, but a deadline that has passed costs nothing.
class Inbox {
 public:
  static constexpr size_t kMaxFrames = 1 << 16;
  static constexpr size_t kMaxBytes = 256 << 20;

  // A frame never passes an earlier one from the same server. False if there is no room for it.
  bool push(Instant due, Arrival arrival);
  std::optional<Arrival> pop(Instant now);
  Instant next_due() const { return heap_.empty() ? kNever : heap_.front().due; }

 private:
  struct Entry {
    Instant due;
    uint64_t number;
    Arrival arrival;

    bool operator>(const Entry& other) const {
      return std::tie(due, number) > std::tie(other.due, other.number);
    }
  };

  std::vector<Entry> heap_;
  absl::flat_hash_map<ServerId, Instant> last_due_;
  uint64_t pushed_ = 0;
  size_t bytes_ = 0;
};

}  // namespace tenure::fabric
