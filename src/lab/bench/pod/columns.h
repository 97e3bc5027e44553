#pragma once

#include "lab/bench/system.h"

namespace tenure::bench {

// From a v1::Settled or a v1::Failover.
template <typename Message>
void copy_columns(const Message& from, pod::Settled& to) {
  to.group = GroupId(from.group());
  to.epoch = Epoch(from.epoch());
  to.shards.assign(from.shards().begin(), from.shards().end());
  to.primaries.assign(from.primaries().begin(), from.primaries().end());
  to.tags.assign(from.tags().begin(), from.tags().end());
  if constexpr (requires { from.renewed(); })
    to.renewed.assign(from.renewed().begin(), from.renewed().end());
}

}  // namespace tenure::bench
