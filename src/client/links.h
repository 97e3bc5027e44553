#pragma once

#include "client/link.h"

namespace tenure::client {

// A client's two links. Everything goes over `main`. A server can answer pings and yet be cut off
// from some groups, so what it fails to stream is also asked over `spare`, which otherwise rests.
struct Links {
  Servers& servers;
  Link& main;
  Link& spare;
  // That server has delivered most of something that the main one could not.
  std::function<void(size_t server)> did_better;
};

}  // namespace tenure::client
