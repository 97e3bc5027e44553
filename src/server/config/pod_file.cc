#include "server/config/pod_file.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "base/codec.h"
#include "server/config/toml_file.h"

namespace tenure::server {
namespace {

// These follow from the list of servers.
constexpr const char* kCountedKeys[] = {"servers", "racks", "zones", "tie_breakers"};

// The groups are chosen once, for a new pod. A file that names none has one for each server.
uint32_t groups_per_server_of(const PodOptions& options) {
  const bool has_fewer = options.groups != 0 || options.groups_per_cell != 0;
  return has_fewer ? 0 : std::max(options.groups_per_server, 1U);
}

// Of the servers that the first pod of its lineage was formatted with.
std::pair<std::vector<RackId>, Labels> racks_and_labels_of(const PodFile& pod) {
  std::vector<RackId> racks(pod.lineage ? pod.lineage->servers : pod.servers.size());
  Labels labels;
  for (ServerId id; id.value < std::min(racks.size(), pod.servers.size()); ++id) {
    racks[id.value] = pod.servers[id.value].rack;
    labels.set(id, pod.servers[id.value].label);
  }
  return {std::move(racks), std::move(labels)};
}

// Servers that disagreed about any of this could give different answers.
std::string fingerprint(const PodFile& pod) {
  const PodOptions& options = pod.options;
  const auto [racks, labels] = racks_and_labels_of(pod);
  const uint32_t groups_per_server = groups_per_server_of(options);
  const Duration epoch = std::chrono::milliseconds(options.epoch_ms);
  Bytes bytes;
  std::apply(
      [&](const auto&... field) { (put(bytes, field), ...); },
      std::tie(racks, options.shards, options.replicas, options.candidates, options.candidate_seed,
               groups_per_server, pod.genesis, epoch, options.durability));
  if (pod.lineage) {
    const auto& [first, genesis, servers, restores, format] = *pod.lineage;
    std::apply([&](const auto&... field) { (put(bytes, field), ...); },
               std::tie(first, genesis, servers, restores));
    if (format != 0) put(bytes, format);
  }
  if (pod.format > 1) put(bytes, pod.format);
  // The files of older pods do not mention sets, and those pods keep them.
  if (!options.sets) put(bytes, options.sets);
  if (options.groups_per_cell != 0) put(bytes, options.groups_per_cell);
  // As a list, so that it cannot pass for the count above.
  if (options.groups != 0) put(bytes, std::vector{options.groups});
  if (!labels.listed.empty()) put(bytes, labels);
  if (!pod.cells.empty()) put(bytes, pod.cells);
  if (pod.format > 3) put(bytes, options.keepalive);
  if (pod.draw_rule > 1) put(bytes, pod.draw_rule);
  if (pod.protocol != pod::kFirstProtocol) put(bytes, std::vector{pod.protocol});
  return fmt::format("{:016x}", checksum(bytes, pod.id.value));
}

void count_zones(PodFile& pod) {
  std::map<ZoneId, uint32_t> in_zone;
  for (const PodFile::Server& server : pod.servers) ++in_zone[server.label.zone];
  pod.options.zones = std::max<size_t>(in_zone.size(), 1);
  for (uint32_t id = 0; id < pod.servers.size() && in_zone.size() > 1; ++id) {
    if (pod.servers[id].label.zone.value == id % in_zone.size()) continue;
    pod.options.tie_breakers = in_zone[pod.servers.back().label.zone];
  }
}

void read_servers(Section& root, PodFile& pod) {
  root.require("servers");
  std::map<std::pair<std::string, int>, size_t> server_at;  // By host and first port.
  std::set<RackId> racks;
  std::vector<Section> sections = root.tables("servers");
  const bool has_zones =
      std::ranges::any_of(sections, [](const Section& section) { return section.has("zone"); });
  for (Section& section : sections) {
    std::string text;
    RackId rack;
    Label label;
    section.get("address", text);
    section.get("rack", rack.value, 0, UINT32_MAX);
    section.get("zone", label.zone.value, 0, UINT32_MAX);
    section.get("weight", label.weight, 1, kMaxWeight);
    section.reject_the_rest();
    section.require("rack");
    if (has_zones) section.require("zone");
    const auto address = Address::parse(text);
    if (!address) {
      return section.reject("address",
                            "must look like \"host\", \"10.0.0.1:7100\" or \"[::1]:7100\"");
    }
    // Earlier releases compared only spellings, and what they formatted must still open.
    const std::string host = root.has("formatted") ? address->host : address->host_key();
    const auto next = server_at.upper_bound({host, address->first_port - kPortsPerServer});
    if (next != server_at.end() && next->first.first == host &&
        next->first.second < address->first_port + kPortsPerServer) {
      section.reject("address",
                     fmt::format("overlaps server {}; each server needs {} ports in a row",
                                 next->second, kPortsPerServer));
    }
    server_at.try_emplace(next, {host, address->first_port}, pod.servers.size());
    racks.insert(rack);
    pod.servers.push_back({rack, *address, label});
  }
  pod.options.servers = pod.servers.size();
  pod.options.racks = racks.size();
  count_zones(pod);
}

// After `read_servers`, and only for a plan, so that a formatted pod opens as it always did.
void check_new_addresses(Section& root) {
  std::optional<Address> first_known;
  for (Section& section : root.tables("servers")) {
    std::string text;
    section.get("address", text);
    const Result<Address> address = Address::parse_new(text);
    if (!address) return section.reject("address", address.error());
    if (const auto fits = first_known ? address->check_beside(*first_known) : Result<>(); !fits) {
      return section.reject("address", fits.error());
    }
    if (!first_known && (address->is_numeric() || address->is_loopback())) first_known = *address;
  }
}

void read_settings(Section& root, Section& section, PodFile& pod, bool is_editable = true) {
  read_servers(root, pod);
  for (const char* key : kCountedKeys) {
    if (section.has(key)) section.reject(key, "follows from the list of servers; leave it out");
  }
  // The files of older pods have it.
  uint32_t unused = 0;
  section.get("cores", unused, 1, UINT32_MAX);
  read_options(section, "pod", pod.options);
  Section fabric = root.table("fabric");
  read_options(fabric, "fabric", pod.options);
  pod.options.rollbacks = rollbacks_of(pod.options);
  // Earlier releases took any number.
  if (!is_editable)
    pod.options.rollbacks = std::min(*pod.options.rollbacks, most_rollbacks(pod.options));
  if (auto valid = check_ranges(pod.options); !valid) {
    // The message begins with the key that is at fault.
    section.reject(valid.error().substr(0, valid.error().find(' ')), valid.error());
  }
}

void read_birth(Section& section, PodId& id, WallTime& genesis) {
  std::string text;
  uint64_t genesis_ns = 0;
  section.get("id", text);
  section.get("genesis_unix_ns", genesis_ns, 0, INT64_MAX);
  std::from_chars(text.data(), text.data() + text.size(), id.value, 16);
  genesis = WallTime(Duration(genesis_ns));
}

std::string birth_to_toml(PodId id, WallTime genesis) {
  return fmt::format("id = \"{}\"\ngenesis_unix_ns = {}\n", to_text(id),
                     genesis.time_since_epoch().count());
}

void read_lineage(Section& root, PodFile& pod) {
  if (!root.has("lineage")) return;
  Section section = root.table("lineage");
  Lineage& lineage = pod.lineage.emplace();
  read_birth(section, lineage.pod, lineage.genesis);
  section.get("servers", lineage.servers, 0, kMaxServers);
  section.get("restores", lineage.restores, 1, INT32_MAX);
  section.get("format", lineage.format, 1, INT32_MAX);
  section.reject_the_rest();
}

void read_formatted(Section& root, PodFile& pod) {
  if (!root.has("formatted")) {
    return root.reject("formatted", "is missing, so this is only a plan; give it to `tenure init`");
  }
  Section section = root.table("formatted");
  std::string written_fingerprint;
  read_birth(section, pod.id, pod.genesis);
  pod.format = 1;  // The files of older pods do not say.
  section.get("format", pod.format, 1, INT32_MAX);
  uint32_t protocol = pod::kFirstProtocol;
  section.get("protocol", protocol, pod::kFirstProtocol, UINT16_MAX);
  pod.protocol = protocol;
  std::vector<uint32_t> cells;
  section.get("cells", cells);
  pod.cells = std::vector<CellId>(cells.begin(), cells.end());
  section.get("draw_rule", pod.draw_rule, 1, ownership::Candidates::kNewestRule);
  section.get("fingerprint", written_fingerprint);
  section.reject_the_rest();
  if (written_fingerprint != fingerprint(pod)) {
    section.reject("fingerprint",
                   "the pod's servers, racks, zones, weights, shards, replicas, candidates, sets, "
                   "groups, epoch, keepalive or "
                   "durability were edited after formatting; copy this file from another server");
  }
}

// Before format 3, every pod was given `rollbacks = 1`, so that line shows no choice of anybody's.
bool has_former_default_of_rollbacks(const PodFile& pod) {
  return (pod.lineage ? pod.lineage->format : pod.format) < 3 && pod.options.rollbacks == 1 &&
         most_rollbacks(pod.options) > 1;
}

Result<PodFile> parse_formatted(std::string_view text, const Path& file, bool is_editable) {
  PodFile pod;
  const auto read = [&](Section& root) {
    Section section = root.table("pod");
    bool is_chosen = false;
    section.get("rollbacks_is_chosen", is_chosen);
    read_settings(root, section, pod, is_editable);
    read_lineage(root, pod);
    read_formatted(root, pod);
    if (has_former_default_of_rollbacks(pod) && !is_chosen)
      pod.options.rollbacks = most_rollbacks(pod.options);
    // The memory host needs it, and cannot choose.
    if (pod.options.timeout_ms == 0)
      section.reject("timeout_ms", "must be given in a formatted pod");
  };
  return parse_toml(text, file, read).map([&] { return std::move(pod); });
}

}  // namespace

Result<PodFile> PodFile::read_plan(const Path& file) {
  // Real machines bring their own delays, their own strangers, and power cuts. And they run for
  // years.
  PodFile pod{.options = {.durability = Durability::kDisk,
                          .failback_after_ms = 60'000,
                          .tls = true,
                          .memory_us = 0,
                          .message_us = 0,
                          .permission_us = 0,
                          .attach_us = 0}};
  const auto read = [&](Section& root) {
    Section section = root.table("pod");
    section.get("allow_plaintext", pod.allow_plaintext);
    read_settings(root, section, pod);
    check_new_addresses(root);
  };
  return read_toml(file, Readers::kAnyone, read).map([&] { return std::move(pod); });
}

Result<PodFile> PodFile::read(const Path& file) {
  return read_file(file).and_then(
      [&](const std::string& text) { return parse_formatted(text, file, /*is_editable=*/true); });
}

Result<PodFile> PodFile::parse(std::string_view text, const Path& file) {
  return parse_formatted(text, file, /*is_editable=*/false);
}

std::string PodFile::to_toml() const {
  std::string text = fmt::format(
      "# The same on every server. docs/deploy.md says which keys may be edited.\n"
      "version = {}\n\nservers = [\n",
      kConfigVersion);
  const bool has_zones =
      std::ranges::any_of(servers, [](const Server& any) { return any.label.zone != ZoneId(); });
  for (size_t i = 0; i < servers.size(); ++i) {
    const auto& [rack, address, label] = servers[i];
    text += fmt::format("  {{ address = \"{}\", rack = {}", address.of(Port::kGrpc), rack);
    if (has_zones) text += fmt::format(", zone = {}", label.zone);
    if (label.weight != 1) text += fmt::format(", weight = {}", label.weight);
    text += fmt::format(" }},  # {}\n", i);
  }
  text += "]\n\n[pod]\n";
  if (has_former_default_of_rollbacks(*this)) text += "rollbacks_is_chosen = true\n";
  PodOptions stated = options;
  stated.groups_per_server = groups_per_server_of(options);
  stated.rollbacks = rollbacks_of(options);
  std::string_view table = "pod";
  for_each_option(
      [&](const OptionKey& key, auto value) {
        if (std::ranges::count(kCountedKeys, std::string_view(key.name)) != 0) return;
        if (std::exchange(table, key.table) != key.table) text += fmt::format("\n[{}]\n", table);
        text += fmt::format("{} = {}\n", key.name, server::to_toml(value));
      },
      stated);
  if (lineage) {
    text += fmt::format("\n[lineage]\n{}servers = {}\nrestores = {}\n",
                        birth_to_toml(lineage->pod, lineage->genesis), lineage->servers,
                        lineage->restores);
    if (lineage->format != 0) text += fmt::format("format = {}\n", lineage->format);
  }
  text += "\n[formatted]\n" + birth_to_toml(id, genesis);
  if (format > 1) text += fmt::format("format = {}\n", format);
  if (protocol != pod::kFirstProtocol) text += fmt::format("protocol = {}\n", protocol);
  if (!cells.empty()) text += fmt::format("cells = [{}]\n", fmt::join(cells, ", "));
  if (draw_rule > 1) text += fmt::format("draw_rule = {}\n", draw_rule);
  return text + fmt::format("fingerprint = \"{}\"\n", fingerprint(*this));
}

std::map<std::string, std::string> PodFile::settings() const {
  Bytes addresses;
  for (const Server& server : servers) put(addresses, server.address.of(Port::kGrpc));
  std::map<std::string, std::string> settings = {
      {"addresses", fmt::format("{:016x}", checksum(addresses, id.value))}};
  for_each_option(
      [&](const OptionKey& key, auto value) { settings[key.name] = server::to_toml(value); },
      options);
  return settings;
}

pod::Shape PodFile::shape() const {
  auto [racks, labels] = racks_and_labels_of(*this);
  return {.pod = id,
          .racks = std::move(racks),
          .labels = std::move(labels),
          .cells = cells,
          .shards = options.shards,
          .replicas = options.replicas,
          .candidates = options.candidates,
          .candidate_seed = options.candidate_seed,
          .keeps_sets = options.sets,
          .groups_per_server = groups_per_server_of(options),
          .groups_per_cell = options.groups_per_cell,
          .groups = options.groups,
          .ancestor = lineage ? lineage->pod : PodId(),
          .genesis = genesis,
          .epoch = std::chrono::milliseconds(options.epoch_ms),
          .format = format,
          .draw_rule = draw_rule,
          .ancestors_format = lineage ? lineage->format : format,
          .protocol = protocol};
}

Result<> check_same(const PodFile& wanted, const PodFile& actual) {
  for (size_t id = 0; id < std::min(wanted.servers.size(), actual.servers.size()); ++id) {
    const Address& asked = wanted.servers[id].address;
    const Address& has = actual.servers[id].address;
    if (asked == has) continue;
    return fail("server {} at {}, not {}", id, has.of(Port::kGrpc), asked.of(Port::kGrpc));
  }
  return check_same(wanted.options, actual.options);
}

std::string to_text(PodId id) { return fmt::format("{:016x}", id.value); }

Address address_of(ServerId server, const pod::PodMap& map, const PodFile& pod) {
  if (const auto address = Address::parse(map.servers[server.value].address)) return *address;
  return server.value < pod.servers.size() ? pod.servers[server.value].address : Address();
}

}  // namespace tenure::server
