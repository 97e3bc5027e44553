#pragma once

#include <optional>
#include <set>
#include <span>

#include "pod/witnesses.h"
#include "tenure.pb.h"

namespace tenure::cli {

// A status shows a daemon as up for a while after it has stopped, and on a busy machine no wait is
// sure to outlast that. So a command believes only signs of life that follow its first status.
class StatusLag {
 public:
  // Takes each status in turn. Once every process and memory of these servers has been heard or
  // shows as down, it yields the epoch by which the leaders of other cells know as much.
  std::optional<uint64_t> first_epoch_past(const v1::StatusResponse& status,
                                           std::span<const uint32_t> servers);
  bool is_past(const v1::StatusResponse& status, std::span<const uint32_t> servers);

 private:
  pod::Witnesses witnesses_;
  std::set<uint32_t> processes_;
  std::set<uint32_t> memories_;
  std::optional<uint64_t> epoch_;
};

}  // namespace tenure::cli
