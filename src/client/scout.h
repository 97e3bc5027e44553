#pragma once

#include <optional>

#include "base/random.h"
#include "client/search.h"

namespace tenure::client {

// A link is in a hurry, and settles for a poor server if no standby is better. The scout then goes
// through all the others at leisure, and makes a standby of the first good one, for the next
// search.
class Scout {
 public:
  Scout(Servers& servers, uint64_t seed) : servers_(servers), random_(seed) {}

  // Looks for a server that is good by that plan, unless it has been out too lately.
  void send(Search::Plan plan);
  // How many good ones it has found.
  uint64_t finds() const { return finds_; }
  void rest() { search_.reset(); }

  // Returns when it is next due.
  Instant poll(Instant now);

 private:
  Servers& servers_;
  Random random_;
  std::optional<Search> search_;
  Instant rests_until_ = kLongAgo;
  Duration pause_{};
  uint64_t finds_ = 0;
};

}  // namespace tenure::client
