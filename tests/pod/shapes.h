#pragma once

#include "pod/layout.h"

namespace tenure::pod {

inline Shape shape_of(uint32_t servers, uint32_t racks = 6, uint32_t replicas = 5) {
  Shape shape{.replicas = replicas};
  for (uint32_t server = 0; server < servers; ++server) shape.racks.emplace_back(server % racks);
  return shape;
}

}  // namespace tenure::pod
