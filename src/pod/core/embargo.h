#pragma once

#include "pod/core/clock.h"

namespace tenure::pod {

// Holds seals back while the hub gives the others the news that has just come here. Seals that it
// let go would take the cores from the hub, and those told last would be too late.
class Embargo {
 public:
  explicit Embargo(const Clock& clock) : clock_(clock) {}

  // One that holds already is not made longer.
  void impose(Duration length) {
    if (!holds()) ends_ = clock_.now() + length;
  }
  bool holds() const { return clock_.now() < ends_; }
  Instant ends() const { return ends_; }

 private:
  const Clock& clock_;
  Instant ends_ = kLongAgo;
};

}  // namespace tenure::pod
