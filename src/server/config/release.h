#pragma once

#include <cstdint>

namespace tenure::server {

// The numbers by which an upgrade tells releases apart.
struct Release {
  uint16_t protocol = 0;  // Between processes.
  uint32_t format = 0;    // Of all that a process stores.
  friend bool operator==(Release, Release) = default;
};

Release this_release();

}  // namespace tenure::server
