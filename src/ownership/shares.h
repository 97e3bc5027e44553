#pragma once

#include "base/label.h"
#include "base/random.h"

namespace tenure::ownership {

// Divides a group's shards among some servers, in proportion to their weights. Servers of one
// weight always get the same number. Each group rounds in its own way, so that the pod's totals
// come out right even if a group has fewer shards than there are servers.
class Shares {
 public:
  Shares(const Labels& labels, uint32_t group) : labels_(labels), rounding_(mix(group)) {}

  void add_shards(uint32_t count) { shards_ += count; }
  void add_server(size_t server) { weights_ += labels_.of(ServerId(server)).weight; }
  // One that was not added gets what it would at the same rate.
  int64_t of(size_t server) const {
    if (weights_ == 0 || labels_.listed.empty()) return 0;
    const uint64_t weight = labels_.of(ServerId(server)).weight;
    return static_cast<int64_t>((shards_ * weight + rounding_ % weights_) / weights_);
  }

 private:
  const Labels& labels_;
  uint64_t rounding_;
  uint64_t shards_ = 0;
  uint64_t weights_ = 0;
};

}  // namespace tenure::ownership
