#pragma once

#include "server/api/grpc_server.h"

namespace tenure::server {

// What only the Node's thread can see.
struct NodeView {
  bool ready = false;
  std::vector<pod::GroupStatus> led_groups;
  std::vector<pod::GroupStatus> refusing_groups;
  std::optional<pod::MapStatus> map_log;
  pod::ServerStatus server;
  std::vector<pod::Death> verdicts;
  pod::VerdictLog::Counts verdict_counts;
  pod::Unserved unserved;
};

// In Prometheus's text format: this process, the groups that it leads, and its server's memory
// host, which serves no HTTP of its own. No series is per shard. `primaries` are the whole
// pod's, by server, and may be empty.
std::string render_metrics(const Backend& backend, const GrpcServer& grpc, const NodeView& node,
                           std::span<const uint32_t> primaries);

}  // namespace tenure::server
