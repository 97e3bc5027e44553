#pragma once

#include <absl/container/btree_map.h>

#include "base/check.h"
#include "base/ids.h"

namespace tenure::pod {

// What the daemon has last said of a tenure. One that is over counts as served.
enum class Service : uint8_t { kServed, kAwaited, kResigned };

// How many of one group's tenures are not served. It is kept as they change, since a pass over them
// could fall into a failover. All gains of one failover have one token, and so share one count.
class ServiceCounts {
 public:
  // Gives a tenure with this token its next state.
  void change(Service& service, Service next, Epoch token) {
    if (service == Service::kResigned) --resigned_;
    if (service == Service::kAwaited) {
      const auto count = awaited_.find(token);
      TENURE_CHECK(count != awaited_.end());
      if (--count->second == 0) awaited_.erase(count);
    }
    service = next;
    if (next == Service::kResigned) ++resigned_;
    if (next == Service::kAwaited) ++awaited_[token];
  }

  uint32_t resigned() const { return resigned_; }
  uint32_t awaited_before(Epoch epoch) const {
    uint32_t sum = 0;
    for (auto next = awaited_.begin(); next != awaited_.end() && next->first < epoch; ++next)
      sum += next->second;
    return sum;
  }

 private:
  absl::btree_map<Epoch, uint32_t> awaited_;  // By token. No count is 0.
  uint32_t resigned_ = 0;
};

}  // namespace tenure::pod
