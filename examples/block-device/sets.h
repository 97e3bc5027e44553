// Between the sets of the Serve stream and those of the other calls.
#pragma once

#include <tenure/client.h>
#include <tenure/serve.h>

#include <algorithm>

namespace block {

tenure_set with_servers(tenure_set set, const auto& servers) {
  set.count = std::min<size_t>(servers.size(), TENURE_MAX_SERVERS);
  std::copy_n(servers.begin(), set.count, set.servers);
  return set;
}

inline tenure_set to_set(const tenure::v1::GetCandidatesResponse::Candidates& found) {
  return with_servers({.version = found.version(),
                       .lost_through = found.lost_through(),
                       .born = found.born(),
                       .is_new = found.is_new(),
                       .in_doubt = found.in_doubt()},
                      found.servers());
}

}  // namespace block
