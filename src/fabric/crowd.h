// Who gives way when a port has no room for another connection that has proved nothing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>

namespace tenure::fabric {

// The first of those whose SocketAddress::source() has the most. So a flood pushes out its own
// connections, and not one from elsewhere that needs a few round trips to prove itself.
auto first_of_largest_crowd(auto& connections, auto source_of) {
  absl::flat_hash_map<uint64_t, size_t> counts;
  size_t most = 0;
  for (const auto& connection : connections) most = std::max(most, ++counts[source_of(connection)]);
  return std::ranges::find_if(
      connections, [&](const auto& connection) { return counts[source_of(connection)] == most; });
}

}  // namespace tenure::fabric
