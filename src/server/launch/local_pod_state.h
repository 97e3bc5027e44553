// Shared by the files that implement LocalPod, and by nothing else.
#pragma once

#include "server/config/server_file.h"
#include "server/launch/claims.h"
#include "server/launch/local_pod.h"
#include "server/launch/programs.h"

namespace tenure::server {

inline constexpr Half kHalves[] = {Half::kMemory, Half::kProcess};

inline constexpr char kRemovedMark[] = "removed";

inline Path folder_of(const Path& dir, size_t server) {
  return dir / "servers" / std::to_string(server);
}

struct LocalPod::State {
  Path dir;
  Lifetime lifetime;
  PodFile pod;  // With the servers that were added later at the end of its list.
  Secrets secrets;
  pod::Layout layout;
  pod::Tuning tuning = pod.tuning();
  Tokens tokens = {secrets.token(Role::kRead), secrets.token(Role::kWrite),
                   secrets.token(Role::kAdmin)};
  Spawner spawner{lifetime != Lifetime::kDetached};
  std::vector<LocalServer> servers;
  Path fault_control;
  std::vector<Running> programs;

  Running& program(ServerId server, Half half) {
    return programs.at(2 * server.value + (half == Half::kMemory));
  }
  Claim claim() const {
    const PortRun first{pod.servers.front().address.first_port, layout.servers() * kPortsPerServer};
    Claim claim{pod.id, dir, first, lifetime == Lifetime::kTemporary};
    for (size_t id = layout.servers(); id < pod.servers.size(); ++id) {
      claim.later_ports.push_back({pod.servers[id].address.first_port, kPortsPerServer});
    }
    return claim;
  }
};

}  // namespace tenure::server
