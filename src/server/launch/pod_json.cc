#include "server/launch/pod_json.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/descriptor.h"

namespace tenure::server {

namespace {

nlohmann::ordered_json entry_for(size_t id, RackId rack, ZoneId zone, const Address& address) {
  return {{"id", id},
          {"rack", rack.value},
          {"zone", zone.value},
          {"grpc", address.of(Port::kGrpc)},
          {"http", address.of(Port::kHttp)}};
}

// Waits for the lock, which lasts as long as the result. Each writer puts a new file in the old
// one's place, so a lock counts only if its file still has the name. An absent file needs none.
Descriptor lock(const Path& file) {
  for (;;) {
    Descriptor locked(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat held {};
    struct stat named {};
    const bool is_replaced = locked && ::flock(locked.get(), LOCK_EX) == 0 &&
                             ::fstat(locked.get(), &held) == 0 &&
                             ::stat(file.c_str(), &named) == 0 && held.st_ino != named.st_ino;
    if (!is_replaced) return locked;
  }
}

}  // namespace

nlohmann::ordered_json pod_json(const PodFile& pod, const Secrets& secrets) {
  nlohmann::ordered_json json = {{"pod_id", to_text(pod.id)},
                                 {"token", secrets.token(Role::kWrite)},
                                 {"write_token", secrets.token(Role::kWrite)},
                                 {"read_token", secrets.token(Role::kRead)},
                                 {"ca_file", nullptr}};
  if (pod.options.tls) json["ca_file"] = "ca.pem";
  for (size_t id = 0; id < pod.servers.size(); ++id) {
    const auto& [rack, address, label] = pod.servers[id];
    json["servers"].push_back(entry_for(id, rack, label.zone, address));
  }
  return json;
}

Result<> write_pod_json(const Path& dir, const nlohmann::ordered_json& json) {
  const std::string text = json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace);
  return write_file(dir / "pod.json", text + "\n", Readers::kOwner);
}

Result<> update_pod_json(const Path& dir,
                         const std::function<Result<nlohmann::ordered_json>()>& make) {
  const Descriptor locked = lock(dir / "pod.json");
  return make().and_then([&](const auto& json) { return write_pod_json(dir, json); });
}

Result<> list_in_pod_json(const Path& dir, const PodFile& pod, const pod::PodMap& map,
                          std::span<const uint32_t> ids) {
  return update_pod_json(dir, [&]() -> Result<nlohmann::ordered_json> {
    const Result<std::string> text = read_text(dir / "pod.json");
    if (!text) return tl::unexpected(text.error());
    auto json = nlohmann::ordered_json::parse(*text, nullptr, /*allow_exceptions=*/false);
    if (!json.is_object() || !json["servers"].is_array()) return fail("it lists no servers");
    for (ServerId id; id.value < map.servers.size(); ++id) {
      nlohmann::ordered_json& entry = json["servers"][id.value];
      const bool is_listed = entry.is_object() && entry["id"] == id.value;
      if (is_listed && std::ranges::count(ids, id.value) == 0) continue;
      entry = entry_for(id.value, map.servers[id.value].rack, map.labels.of(id).zone,
                        address_of(id, map, pod));
    }
    return json;
  });
}

}  // namespace tenure::server
