// A local pod's servers as they come and go.

#include "server/launch/join.h"
#include "server/launch/local_pod_state.h"

namespace tenure::server {

Result<std::vector<std::string>> LocalPod::free_addresses(uint32_t count) const {
  return stake_more(state_->pod.id, count * kPortsPerServer).map([&](uint16_t port) {
    std::vector<std::string> addresses;
    for (; addresses.size() < count; port += kPortsPerServer) {
      addresses.push_back(Address{state_->pod.servers.front().address.host, port}.of(Port::kGrpc));
    }
    return addresses;
  });
}

Result<> LocalPod::bring_in(const pod::PodMap& map) {
  const Path pattern = folder_of(dir(), 0) / "server.toml";
  for (ServerId id(servers().size()); id.value < map.servers.size(); ++id) {
    auto written = write_joining_server(pattern, map, id, folder_of(dir(), id.value));
    if (!written) return written;
  }
  return read_servers().and_then([&]() -> Result<> {
    for (ServerId id; id.value < map.servers.size(); ++id) {
      if (map.standing_of(id) != pod::Standing::kJoining) continue;
      if (auto started = start_server(id); !started) return started;
    }
    return write_pod_json();
  });
}

Result<> LocalPod::replace(ServerId id, const pod::PodMap& map) {
  for (const Half half : kHalves) kill(id, half);
  const LocalServer& server = servers().at(id.value);
  std::error_code ignored;
  std::filesystem::remove_all(server.memory.dir, ignored);
  std::filesystem::remove(server.witness, ignored);
  // The map in its folder is what makes a server another machine.
  return write_file(folder_of(dir(), id.value) / "map", encode(map))
      .and_then([&] { return start_server(id); })
      .and_then([&] { return write_pod_json(); });
}

Result<> LocalPod::retire(ServerId id) {
  for (const Half half : kHalves) kill(id, half);
  state_->servers.at(id.value).removed = true;
  return write_file(folder_of(dir(), id.value) / kRemovedMark, "").and_then([&] {
    return write_pod_json();
  });
}

Result<> LocalPod::start_server(ServerId id) {
  for (const Half half : kHalves) {
    if (pid(id, half)) continue;
    const auto started =
        make_folder(servers()[id.value].half(half).dir).and_then([&] { return start(id, half); });
    if (!started) return tl::unexpected(started.error());
  }
  return {};
}

}  // namespace tenure::server
