#pragma once

#include "client/link.h"

namespace tenure::client {

// A client's two links. Everything goes over `main`. A server can answer pings and yet be cut off
// from some groups, so what it fails to deliver is also asked over `spare`, which otherwise rests.
struct Links {
  Servers& servers;
  Link& main;
  Link& spare;
  // The spare has delivered most of something that the main server could not.
  std::function<void()> spare_did_better;
};

}  // namespace tenure::client
