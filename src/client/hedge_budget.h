#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure::client {

// How many more hedged requests may be sent. An overloaded pod answers UNAVAILABLE too, and asking
// twice would double its load; so those that help are paid back, and the rest soon run out.
class HedgeBudget {
 public:
  static constexpr int kMost = 256;
  static constexpr Duration kEarnOneEvery = 100ms;

  bool take(Instant now) {
    const Instant full_at = std::max(full_at_, now) + kEarnOneEvery;
    if (full_at - now > kEarnOneEvery * kMost) return false;
    full_at_ = full_at;
    return true;
  }

  // Twice what it cost, so that a budget that has run out grows back as soon as they help.
  void reward() { full_at_ -= kEarnOneEvery * 2; }

 private:
  Instant full_at_ = kLongAgo;
};

}  // namespace tenure::client
