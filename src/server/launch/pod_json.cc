#include "server/launch/pod_json.h"

namespace tenure::server {

nlohmann::ordered_json pod_json(const PodFile& pod, const Secrets& secrets) {
  nlohmann::ordered_json json = {{"pod_id", to_text(pod.id)},
                                 {"token", secrets.token(Role::kWrite)},
                                 {"write_token", secrets.token(Role::kWrite)},
                                 {"read_token", secrets.token(Role::kRead)},
                                 {"ca_file", nullptr}};
  if (pod.options.tls) json["ca_file"] = "ca.pem";
  for (size_t id = 0; id < pod.servers.size(); ++id) {
    const auto& [rack, address, label] = pod.servers[id];
    json["servers"].push_back({{"id", id},
                               {"rack", rack.value},
                               {"zone", label.zone.value},
                               {"grpc", address.of(Port::kGrpc)},
                               {"http", address.of(Port::kHttp)}});
  }
  return json;
}

Result<> write_pod_json(const Path& dir, const nlohmann::ordered_json& json) {
  const std::string text = json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace);
  return write_file(dir / "pod.json", text + "\n", Readers::kOwner);
}

}  // namespace tenure::server
