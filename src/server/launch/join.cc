#include "server/launch/join.h"

namespace tenure::server {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMemoryDir = "memory";

}  // namespace

Result<> check_blank(const Path& folder) {
  for (const Path& kept : {folder / kMemoryDir, folder / ServerFile::kUsualProcessDir}) {
    std::error_code error;
    if (!fs::exists(kept, error) && !error) continue;
    if (fs::is_empty(kept, error)) continue;
    return fail("{} is not empty, and a new machine must start blank; give another --out",
                kept.string());
  }
  return {};
}

Result<> write_joining_server(const Path& pattern, const pod::PodMap& map, ServerId id,
                              const Path& folder, const std::optional<Authority>& authority) {
  const auto config = Config::load(pattern);
  if (!config) return tl::unexpected(config.error());
  std::error_code error;
  if (fs::exists(folder / "server.toml", error) || error) {
    const auto there = Config::load(folder / "server.toml");
    if (!there || there->pod.id != config->pod.id) {
      return fail("{} may hold a server of another pod; run this again with another --out",
                  folder.string());
    }
  }
  const Path own_folder = fs::absolute(pattern).lexically_normal().parent_path();

  ServerFile server = config->server;
  // Another server's daemon must not be able to pass for this one's.
  if (std::exchange(server.id, id) != id) server.daemon_hosts.clear();
  server.address = map.servers[id.value].address;
  server.listen.clear();
  server.memory_dir = kMemoryDir;
  server.process_dir.clear();
  server.map_file = "map";
  server.cell.clear();
  for (ServerId other; other.value < map.servers.size(); ++other) {
    if (map.servers[other.value].cell == map.servers[id.value].cell && map.stays(other)) {
      server.cell.push_back(other);
    }
  }
  for (Path* file : {&server.pod_file, &server.secrets_file, &server.tls_certificate,
                     &server.tls_key, &server.tls_client_ca}) {
    if (file->empty()) continue;
    const bool is_own = file->parent_path() == own_folder;
    *file = file->lexically_relative(own_folder);
    if (!is_own || file == &server.tls_certificate || file == &server.tls_key) continue;
    const Readers readers = file == &server.secrets_file ? Readers::kOwner : Readers::kAnyone;
    auto copied = read_file(own_folder / *file).and_then([&](const std::string& text) {
      return write_file(folder / *file, text, readers);
    });
    if (!copied) return copied;
  }
  const Path archive = server.archive_dir.lexically_relative(own_folder);
  if (!archive.empty() && *archive.begin() != "..") {
    server.archive_dir = archive;
    if (auto made = make_folder(folder / archive); !made) return made;
  }
  // A certificate that lies elsewhere is shared with other servers.
  if (authority && config->server.tls_certificate.parent_path() == own_folder &&
      config->server.tls_key.parent_path() == own_folder) {
    auto issued =
        authority->issue_to_server({Config{server, config->pod}.own_address().host},
                                   folder / server.tls_certificate, folder / server.tls_key);
    if (!issued) return issued;
  }
  return make_folder(folder / server.memory_dir)
      .and_then([&] { return write_file(folder / server.map_file, encode(map)); })
      .and_then([&]() -> Result<> {
        if (!map.awaits_new_machine(id)) return {};
        return write_file(folder / lasting_name_of_map(config->pod.id, id, map.version),
                          encode(map));
      })
      .and_then([&] { return write_file(folder / "server.toml", server.to_toml()); });
}

}  // namespace tenure::server
