#include "server/config/pod_file.h"

#include <charconv>
#include <map>

#include "base/codec.h"
#include "server/config/option_keys.h"
#include "server/config/toml_file.h"

namespace tenure::server {
namespace {

// A plan's servers are taken to have machines to themselves.
constexpr uint32_t kCoresPerPlannedServer = 2;

// These follow from the list of servers.
bool is_counted(const OptionKey& key) {
  return key.name == std::string_view("servers") || key.name == std::string_view("racks");
}

// Servers that disagreed about any of this could give different answers.
std::string fingerprint(const PodFile& pod) {
  const pod::Shape shape = pod.shape();
  Bytes bytes;
  std::apply(
      [&](const auto&... field) { (put(bytes, field), ...); },
      std::tie(shape.racks, shape.shards, shape.replicas, shape.candidates, shape.candidate_seed,
               shape.groups_per_server, shape.genesis, shape.epoch, pod.options.durability));
  return fmt::format("{:016x}", checksum(bytes, shape.pod.value));
}

void read_options(TomlFile::Table root, PodOptions& options) {
  for_each_option(
      [&]<typename Value>(const OptionKey& key, Value& value) {
        if (is_counted(key)) return;
        const TomlFile::Table table = root.table(key.table);
        if constexpr (std::is_enum_v<Value>) {
          if (const auto index = table.choice(key.name, names_of(value))) value = Value(*index);
        } else if constexpr (std::is_same_v<Value, bool>) {
          value = table.flag(key.name).value_or(value);
        } else {
          value = table.number(key.name, key.least, key.most).value_or(value);
        }
      },
      options);
}

void read_servers(TomlFile::Table root, PodFile& pod) {
  root.require("servers");
  std::map<std::pair<std::string, uint16_t>, size_t> user_of_port;
  std::set<RackId> racks;
  for (const TomlFile::Table& table : root.tables("servers")) {
    table.require("address");
    table.require("rack");
    const RackId rack(table.number("rack", 0, INT32_MAX).value_or(0));
    const auto address = Address::parse(table.text("address").value_or(""));
    if (!address) {
      table.reject("address", "must look like \"host\", \"10.0.0.1:7100\" or \"[::1]:7100\"");
      continue;
    }
    for (uint16_t i = 0; i < kPortsPerServer; ++i) {
      const auto [user, is_free] =
          user_of_port.try_emplace({address->host, address->first_port + i}, pod.servers.size());
      if (is_free) continue;
      table.reject("address", fmt::format("overlaps server {}; each server needs {} ports in a row",
                                          user->second, kPortsPerServer));
    }
    racks.insert(rack);
    pod.servers.push_back({rack, *address});
  }
  pod.options.servers = pod.servers.size();
  pod.options.racks = racks.size();
}

void read_formatted(TomlFile::Table root, PodFile& pod) {
  if (!root.has("formatted")) {
    return root.reject("formatted", "missing, so this is only a plan; give it to `tenure init`");
  }
  const TomlFile::Table table = root.table("formatted");
  for (const char* key : {"id", "genesis_unix_ns", "fingerprint"}) table.require(key);
  const std::string id = table.text("id").value_or("");
  std::from_chars(id.data(), id.data() + id.size(), pod.id.value, 16);
  pod.genesis = WallTime(Duration(table.number("genesis_unix_ns", 0, INT64_MAX).value_or(0)));
  if (table.text("fingerprint") != fingerprint(pod)) {
    table.reject("fingerprint",
                 "the pod's servers, racks, shards, replicas, candidates, groups, epoch or "
                 "durability were edited after formatting; copy this file from another server");
  }
  for (const char* key : {"heartbeat_ms", "timeout_ms"}) {
    root.table("pod").require(key);
    root.table("pod").number(key, 1, UINT32_MAX);
  }
}

template <typename ReadRest>
Result<PodFile> read_pod(const Path& path, PodFile pod, ReadRest read_rest) {
  auto file = TomlFile::read(path);
  if (!file) return tl::unexpected(file.error());
  const TomlFile::Table root = file->root();
  read_servers(root, pod);
  read_options(root, pod.options);
  pod.cores = root.table("pod")
                  .number("cores", 1, UINT32_MAX)
                  .value_or(pod.options.servers * kCoresPerPlannedServer);
  read_rest(root, pod);
  if (auto read = file->finish(); !read) return tl::unexpected(read.error());
  if (auto ok = check_ranges(pod.options); !ok) return fail("{}: {}", path.string(), ok.error());
  return pod;
}

}  // namespace

Result<PodFile> PodFile::read_plan(const Path& file) {
  // Real machines bring their own delays, and their own strangers.
  const PodOptions defaults{
      .tls = true, .memory_us = 0, .message_us = 0, .permission_us = 0, .attach_us = 0};
  return read_pod(file, {.options = defaults}, [](TomlFile::Table root, PodFile& pod) {
    pod.allow_plaintext = root.table("pod").flag("allow_plaintext").value_or(false);
  });
}

Result<PodFile> PodFile::read(const Path& file) { return read_pod(file, {}, read_formatted); }

std::string PodFile::to_toml() const {
  std::string text = fmt::format(
      "# The same on every server. docs/deploy.md says which keys may be edited.\n"
      "version = {}\n\nservers = [\n",
      kConfigVersion);
  for (size_t i = 0; i < servers.size(); ++i) {
    text += fmt::format("  {{ address = \"{}\", rack = {} }},  # {}\n",
                        servers[i].address.of(Port::kGrpc), servers[i].rack, i);
  }
  text += fmt::format("]\n\n[pod]\ncores = {}\n", cores);
  std::string_view table = "pod";
  for_each_option(
      [&](const OptionKey& key, auto value) {
        if (is_counted(key)) return;
        if (std::exchange(table, key.table) != key.table) text += fmt::format("\n[{}]\n", table);
        text += fmt::format("{} = {}\n", key.name, server::to_toml(value));
      },
      options);
  return text +
         fmt::format("\n[formatted]\nid = \"{}\"\ngenesis_unix_ns = {}\nfingerprint = \"{}\"\n",
                     to_text(id), genesis.time_since_epoch().count(), fingerprint(*this));
}

pod::Shape PodFile::shape() const {
  pod::Shape shape{.pod = id,
                   .shards = options.shards,
                   .replicas = options.replicas,
                   .candidates = options.candidates,
                   .candidate_seed = options.candidate_seed,
                   .groups_per_server = options.groups_per_server,
                   .genesis = genesis,
                   .epoch = std::chrono::milliseconds(options.epoch_ms)};
  for (const Server& server : servers) shape.racks.push_back(server.rack);
  return shape;
}

std::string to_text(PodId id) { return fmt::format("{:016x}", id.value); }

}  // namespace tenure::server
