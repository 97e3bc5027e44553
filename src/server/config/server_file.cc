#include "server/config/server_file.h"

#include <fmt/format.h>

#include "base/bytes.h"
#include "pod/pod_map.h"
#include "server/config/files.h"
#include "server/config/toml_file.h"

namespace tenure::server {
namespace {

// A stored pod map as far as the name of its pod. A memory host links no more of the map than this.
struct MapHead {
  static constexpr size_t kFirstFields = pod::PodMap::kFirstFields;

  uint64_t version = 0;
  uint32_t shards = 0;
  std::vector<pod::PodMap::Server> servers;
  std::vector<pod::PodMap::Group> groups;
  std::vector<ServerId> map_replicas;
  ownership::Lists old_lists;
  uint32_t format = 1;
  PodId owner;
  TENURE_FIELDS(version, shards, servers, groups, map_replicas, old_lists, format, owner)
};

// The first server.toml names no map, and a playbook may copy it over a successor's. But a map
// beside it may also have been left by another pod. Only format 1 wrote a successor's map without
// the name of its pod. One that is damaged counts, so that the process complains of it.
Path unnamed_map_of(const Config& config) {
  Path file = config.file.parent_path() / "map";
  if (std::error_code ignored; !std::filesystem::exists(file, ignored)) return {};
  const std::string bytes = read_file(file).value_or("");
  Reader in(bytes);
  MapHead map;
  get(in, map);
  const bool is_own =
      !in.ok() || map.owner == config.pod.id || (map.format == 1 && config.pod.format == 1);
  return is_own ? file : Path();
}

uint64_t version_of_map(const Path& file) {
  // A map begins with its version. Only a process needs the rest, and says if that is damaged.
  const std::string map = read_file(file).value_or("");
  return Reader(map).varint();
}

std::string stem_of_lasting_maps(PodId pod, ServerId id) {
  return fmt::format("map-{}-{}", to_text(pod), id);
}

Path newest_map_of(const Config& config) {
  Path newest = config.server.map_file.empty() ? unnamed_map_of(config) : config.server.map_file;
  std::error_code ignored;
  for (const auto& entry :
       std::filesystem::directory_iterator(config.file.parent_path(), ignored)) {
    if (entry.path().stem() == stem_of_lasting_maps(config.pod.id, config.server.id) &&
        !newest.empty() && version_of_map(entry) > version_of_map(newest)) {
      newest = entry;
    }
  }
  return newest;
}

}  // namespace

std::vector<std::string> settings_not_in_force(const Config& running, const Config& on_disk) {
  std::vector<std::string> names;
  const auto in_force = running.pod.settings();
  for (const auto& [name, value] : on_disk.pod.settings()) {
    if (in_force.at(name) != value) names.push_back(name);
  }
  const auto compare = [&](const char* name, auto field) {
    if (running.server.*field != on_disk.server.*field) names.emplace_back(name);
  };
  compare("cell", &ServerFile::cell);
  compare("listen", &ServerFile::listen);
  compare("allow_plaintext", &ServerFile::allow_plaintext);
  compare("daemon_hosts", &ServerFile::daemon_hosts);
  compare("memory_dir", &ServerFile::memory_dir);
  compare("archive_dir", &ServerFile::archive_dir);
  compare("archive_keep_mib", &ServerFile::archive_keep_mib);
  compare("process_dir", &ServerFile::process_dir);
  return names;
}

Path lasting_name_of_map(PodId pod, ServerId id, uint64_t version) {
  return fmt::format("{}.{}", stem_of_lasting_maps(pod, id), version);
}

Result<ServerFile> ServerFile::read(const Path& file) {
  ServerFile server;
  const auto read = [&](Section& root) {
    const auto get_path = [&](std::string_view key, Path& path) {
      std::string name;
      root.get(key, name);
      if (!name.empty())
        path = (std::filesystem::absolute(file).parent_path() / name).lexically_normal();
    };
    std::vector<uint32_t> cell;
    root.get("id", server.id.value, 0, INT32_MAX);
    root.get("cell", cell);
    for (const uint32_t id : cell) server.cell.emplace_back(id);
    get_path("pod", server.pod_file);
    get_path("secrets", server.secrets_file);
    root.get("listen", server.listen);
    root.get("allow_plaintext", server.allow_plaintext);
    root.get("daemon_hosts", server.daemon_hosts);
    get_path("tls_certificate", server.tls_certificate);
    get_path("tls_key", server.tls_key);
    get_path("tls_client_ca", server.tls_client_ca);
    get_path("memory_dir", server.memory_dir);
    get_path("archive_dir", server.archive_dir);
    root.get("archive_keep_mib", server.archive_keep_mib, 1, 1 << 23);
    server.process_dir = std::filesystem::absolute(file).parent_path() / kUsualProcessDir;
    get_path("process_dir", server.process_dir);
    get_path("ram_dir", server.ram_dir);
    get_path("fault_control", server.fault_control);
    root.get("address", server.address);
    get_path("map", server.map_file);
    root.reject_the_rest();
    if (root.has("address") && !Address::parse(server.address)) {
      root.reject("address", "must look like \"10.0.0.1:7100\"");
    }
    if (root.has("address")) root.require("map");
    for (const char* key : {"version", "id", "cell", "pod", "secrets", "memory_dir", "ram_dir"}) {
      root.require(key);
    }
    if (!std::ranges::all_of(server.daemon_hosts,
                             [](const std::string& host) { return Address{host}.is_numeric(); })) {
      root.reject("daemon_hosts", "must list IP addresses without ports, such as [\"10.0.0.7\"]");
    }
    if (root.has("listen") && !Address{server.listen}.is_numeric()) {
      root.reject("listen", "must be an IP address without a port, such as \"0.0.0.0\" or \"::\"");
    }
  };
  return read_toml(file, Readers::kAnyone, read).map([&] { return std::move(server); });
}

std::string ServerFile::to_toml() const {
  std::string text =
      fmt::format("# Paths count from this file's folder.\nversion = {}\nid = {}\ncell = [{}]\n",
                  kConfigVersion, id, fmt::join(cell, ", "));
  const auto add = [&](std::string_view key, const std::string& value) {
    if (!value.empty()) text += fmt::format("{} = {}\n", key, toml_string(value));
  };
  add("pod", pod_file);
  add("secrets", secrets_file);
  add("listen", listen);
  if (!daemon_hosts.empty())
    text += fmt::format("daemon_hosts = [\"{}\"]\n", fmt::join(daemon_hosts, "\", \""));
  if (allow_plaintext) text += "allow_plaintext = true\n";
  add("tls_certificate", tls_certificate);
  add("tls_key", tls_key);
  add("tls_client_ca", tls_client_ca);
  add("memory_dir", memory_dir);
  add("archive_dir", archive_dir);
  if (!archive_dir.empty()) text += fmt::format("archive_keep_mib = {}\n", archive_keep_mib);
  add("process_dir", process_dir);
  add("ram_dir", ram_dir);
  add("fault_control", fault_control);
  add("address", address);
  add("map", map_file);
  return text;
}

Result<Config> Config::load(const Path& server_file) {
  auto server = ServerFile::read(server_file);
  if (!server) return tl::unexpected(server.error());
  auto pod = PodFile::read(server->pod_file);
  if (!pod) return tl::unexpected(pod.error());
  auto secrets = Secrets::read(server->secrets_file);
  if (!secrets) return tl::unexpected(secrets.error());

  if (server->id.value >= (server->address.empty() ? pod->servers.size() : kMaxServers)) {
    return fail("{}: id is {}, but {} lists only {} servers", server_file.string(), server->id,
                server->pod_file.string(), pod->servers.size());
  }
  if (pod->options.tls && (server->tls_certificate.empty() || server->tls_key.empty())) {
    return fail("{}: the pod uses TLS, so tls_certificate and tls_key are needed",
                server_file.string());
  }
  Config config{*std::move(server), *std::move(pod), *std::move(secrets),
                std::filesystem::absolute(server_file)};
  config.server.map_file = newest_map_of(config);
  if (!config.server.map_file.empty()) config.machine = version_of_map(config.server.map_file) + 1;
  const Address listen = config.listen_address();
  if (!listen.is_loopback() && !config.pod.options.tls && !config.server.allow_plaintext) {
    return fail(
        "{}: refusing to listen on {} without TLS, since tokens would cross the network in the "
        "clear. Set tls = true in {}, or, if the network is trusted, allow_plaintext = true here",
        server_file.string(), listen.host, config.server.pod_file.string());
  }
  return config;
}

Address Config::own_address() const {
  return server.address.empty() ? pod.servers[server.id.value].address
                                : *Address::parse(server.address);
}

Address Config::listen_address() const {
  Address address = own_address();
  if (!server.listen.empty()) address.host = server.listen;
  return address;
}

}  // namespace tenure::server
