#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "tenure.pb.h"

namespace tenure::client {

// How a watcher takes the records of groups' logs in place of lists of shards. A mass failover is
// then a few bytes for each group.
//
// The watch turns into a plain one, for good, if a server has records of another format or one of
// them is unreadable. Each group's next Settled then follows the last epoch that records brought.
struct Folding {
  enum class Verdict { kTaken, kGap, kUnreadable };
  struct Folded {
    Verdict verdict = Verdict::kUnreadable;
    uint32_t group = 0;
    uint64_t settled = 0;  // The last epoch that the stream has brought of that group. 0: none.
  };

  // Where the group is to resume.
  std::function<Bytes(uint32_t group)> cursor;
  // Each is an encoded ownership::Records, and gets one result.
  std::function<std::vector<Folded>(const v1::Draw&, std::span<const Bytes>)> take;
};

}  // namespace tenure::client
