#include "server/config/server_file.h"

#include <fmt/format.h>

#include "server/config/toml_file.h"

namespace tenure::server {

Result<ServerFile> ServerFile::read(const Path& path) {
  auto file = TomlFile::read(path);
  if (!file) return tl::unexpected(file.error());
  const TomlFile::Table root = file->root();
  for (const char* key : {"version", "id", "cell", "pod", "secrets", "memory_dir", "ram_dir"}) {
    root.require(key);
  }
  const std::vector<uint32_t> cell = root.numbers("cell");
  const ServerFile server{
      .id = ServerId(root.number("id", 0, INT32_MAX).value_or(0)),
      .cell = std::vector<ServerId>(cell.begin(), cell.end()),
      .pod_file = root.path("pod"),
      .secrets_file = root.path("secrets"),
      .listen = root.text("listen").value_or(""),
      .allow_plaintext = root.flag("allow_plaintext").value_or(false),
      .tls_certificate = root.path("tls_certificate"),
      .tls_key = root.path("tls_key"),
      .memory_dir = root.path("memory_dir"),
      .ram_dir = root.path("ram_dir"),
      .fault_control = root.path("fault_control"),
  };
  if (root.has("listen") && !Address{server.listen}.is_numeric()) {
    root.reject("listen", "must be an IP address without a port, such as \"0.0.0.0\" or \"::\"");
  }
  return file->finish().map([&] { return server; });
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
  if (allow_plaintext) text += "allow_plaintext = true\n";
  add("tls_certificate", tls_certificate);
  add("tls_key", tls_key);
  add("memory_dir", memory_dir);
  add("ram_dir", ram_dir);
  add("fault_control", fault_control);
  return text;
}

Result<Config> Config::load(const Path& server_file) {
  auto server = ServerFile::read(server_file);
  if (!server) return tl::unexpected(server.error());
  auto pod = PodFile::read(server->pod_file);
  if (!pod) return tl::unexpected(pod.error());
  auto secrets = Secrets::read(server->secrets_file);
  if (!secrets) return tl::unexpected(secrets.error());

  if (server->id.value >= pod->servers.size()) {
    return fail("{}: id is {}, but {} lists only {} servers", server_file.string(), server->id,
                server->pod_file.string(), pod->servers.size());
  }
  if (pod->options.tls && (server->tls_certificate.empty() || server->tls_key.empty())) {
    return fail("{}: the pod uses TLS, so tls_certificate and tls_key are needed",
                server_file.string());
  }
  Config config{*std::move(server), *std::move(pod), *std::move(secrets)};
  const Address listen = config.listen_address();
  if (!listen.is_loopback() && !config.pod.options.tls && !config.server.allow_plaintext) {
    return fail(
        "{}: refusing to listen on {} without TLS, since tokens would cross the network in the "
        "clear. Set tls = true in {}, or, if the network is trusted, allow_plaintext = true here",
        server_file.string(), listen.host, config.server.pod_file.string());
  }
  return config;
}

Address Config::listen_address() const {
  Address address = pod.servers[server.id.value].address;
  if (!server.listen.empty()) address.host = server.listen;
  return address;
}

}  // namespace tenure::server
