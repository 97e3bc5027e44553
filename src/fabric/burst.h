#pragma once

#include "base/time.h"

namespace tenure::fabric {

// The latest requests that were posted one straight after another, as a record's are. Their replies
// come just as close together, and the first is of no use without a majority.
class Burst {
 public:
  // The longest pause within a burst.
  static constexpr Duration kGap = 2us;
  // Replies that take longer come from hosts that were asleep, and so at any time.
  static constexpr Duration kPrompt = 10us;

  void note_post(Instant now) {
    if (last_ < now - kGap) {
      first_ = now;
      posted_ = answered_ = 0;
    }
    last_ = now;
    ++posted_;
  }

  void note_reply(Instant posted_at) { answered_ += posted_at >= first_; }

  // Whether replies have begun to come, and a majority is likely to follow at once.
  bool is_landing(Instant now) const {
    return answered_ > 0 && answered_ <= posted_ / 2 && last_ > now - kPrompt;
  }

 private:
  Instant first_ = kLongAgo;
  Instant last_ = kLongAgo;
  uint32_t posted_ = 0;
  uint32_t answered_ = 0;
};

}  // namespace tenure::fabric
