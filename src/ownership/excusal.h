// The part of a view that takes servers which have just died out of the sets. It "excuses" them. As
// with a failover, every reader of the log works out which sets change, so this rule is part of the
// stored format. docs/protocol.md states it.
#pragma once

#include "base/codec.h"

namespace tenure::ownership {

struct Excusal {
  uint32_t min_copies = 1;
  std::vector<ServerId> dead;  // Rising. The view says that each is gone.
  // The servers whose storage daemons have not said that they keep their sets, rising. Such a
  // daemon may not know that a copy can leave a set before any primary has compared it with the
  // others.
  std::vector<ServerId> unaware;
  friend bool operator==(const Excusal&, const Excusal&) = default;
  TENURE_FIELDS(min_copies, dead, unaware)
};

}  // namespace tenure::ownership
