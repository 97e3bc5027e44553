#pragma once

#include "base/time.h"

namespace tenure::cli {

// Once one has been made, Ctrl-C, SIGTERM, a hang-up and a closed output no longer end the program
// but are noted, so that it can tidy up first.
class Interrupt {
 public:
  Interrupt();

  bool came() const;
  // False if it was cut short.
  bool sleep_until(WallTime time) const;
};

}  // namespace tenure::cli
