#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure::pod {

// What is added to a timeout once those whom it gave up on have turned out to be only late. On
// machines that are short of CPU, suspicion would make more work.
class Lenience {
 public:
  Duration extra() const { return extra_; }

  // Goes a share of the way to a lateness that has been measured.
  void approach(Duration late, int steps) { extra_ += (late - extra_) / steps; }
  // After a false alarm, when all that is known is that it was too little.
  void widen(Duration least, Duration most) { extra_ = std::min(extra_ * 2 + least, most); }
  void fade() { extra_ -= extra_ / 16; }

 private:
  Duration extra_{};
};

}  // namespace tenure::pod
