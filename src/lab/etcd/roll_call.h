#pragma once

#include "lab/etcd/letters.h"

namespace tenure::etcd {

// Who is alive, as one settler hears it. etcd's own leases last a second at the least, which is
// five epochs, so this is the rule of a Tenure pod instead, with the same timeout.
class RollCall {
 public:
  RollCall(const Plan& plan, ServerId self, WallTime now);

  void hear(const Beat& beat);
  // Whether each server is live, once all have shown life since the tick or have timed out.
  std::optional<std::vector<bool>> result(WallTime tick, WallTime now) const;

 private:
  Duration timeout_;
  ServerId self_;
  std::vector<WallTime> heard_;
  // A gap in its own beats means that this settler was deaf, not that the others were silent.
  WallTime listening_since_;
};

}  // namespace tenure::etcd
