#pragma once

#include <optional>

#include "consensus/environment.h"

namespace tenure::consensus {

// Holds a copy of old history back while its memory is short of room. The disk would fill before
// its archive could take the bytes on, and the memory would lose its vote in all its groups.
class Throttle {
 public:
  Throttle(Environment& environment, ServerId memory)
      : environment_(environment), memory_(memory) {}

  // Whether one more piece may be copied now, of these many bytes that the memory lacks.
  bool admits(uint64_t lacking_bytes);
  bool is_holding_back() const { return is_holding_back_; }

 private:
  void ask();

  Environment& environment_;
  ServerId memory_;
  std::optional<memory::HostInfo> unused_;  // Each answer is good for one piece.
  Instant ask_after_ = kLongAgo;
  bool is_holding_back_ = false;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
