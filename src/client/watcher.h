#pragma once

#include <grpcpp/support/status.h>

#include <functional>

#include "tenure.pb.h"

namespace tenure::client {

struct Watcher {
  // Within a group, each epoch follows the last, whichever servers they came from. Only a
  // request with `skip_unchanged` gets several in one.
  std::function<void(const v1::Settled&)> settled;
  // Optional. The watch cannot go on: a bad request or token, or history that is lost for good.
  std::function<void(grpc::Status)> ended;
  // For a request with `early`. It may repeat, and may come before or after any Settled of its
  // group: for each shard the highest epoch wins. Primaries keeps to that rule for you.
  std::function<void(const v1::Failover&)> failover;
  // Optional. Some group is overdue by Options::stale_after, so what the caller has is not current.
  // The status says why. The watch keeps trying, and calls this with OK once epochs come again.
  std::function<void(grpc::Status)> stalled;
  // Optional. With it, lost history does not end the watch. It begins again from the newest epoch,
  // so that each group's next Settled lists all its shards.
  std::function<void()> restarted;
};

}  // namespace tenure::client
