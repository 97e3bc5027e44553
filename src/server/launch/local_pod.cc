// A local pod's files: making them, and reading them back.

#include <absl/strings/str_replace.h>

#include "base/clock.h"
#include "base/cores.h"
#include "fabric/faults.h"
#include "pod/core/pace.h"
#include "server/colocation/tuning.h"
#include "server/config/option_keys.h"
#include "server/daemon/reach_file.h"
#include "server/launch/certificates.h"
#include "server/launch/daemons.h"
#include "server/launch/format.h"
#include "server/launch/local_pod_state.h"
#include "server/launch/new_folder.h"
#include "server/launch/pod_json.h"

namespace tenure::server {
namespace {

namespace fs = std::filesystem;

constexpr char kLoopback[] = "127.0.0.1";

// How long start_all may take, with a margin. If it takes longer, the first epochs are sealed late
// or without some of the processes, which costs some needless failovers and nothing more.
Duration time_to_start(const PodFile& pod) {
  return 300ms + pod.options.servers * (Duration(3ms) + Duration(40ms) / available_cores());
}

void suit_pace_to_machine(PodOptions& options) {
  const pod::Tuning tuning =
      choose_tuning(options.servers, available_cores(), options.epoch_ms * 1ms,
                    options.heartbeat_ms * 1ms, options.timeout_ms * 1ms);
  options.heartbeat_ms = tuning.heartbeat / 1ms;
  options.timeout_ms = tuning.timeout / 1ms;
}

Result<PodFile> plan_for(const PodOptions& options) {
  if (auto valid = check_ranges(options); !valid) return tl::unexpected(valid.error());
  if (options.servers > kMaxServers) {
    return fail("a pod has 3 to {} servers, not {}", kMaxServers, options.servers);
  }
  PodFile pod{.options = options};
  for (uint32_t i = 0; i < options.servers; ++i) {
    pod.servers.push_back(
        {RackId(i % options.racks), {kLoopback, 0}, {ZoneId(options.zone_of(i))}});
  }
  return pod;
}

Result<> check_chosen_ports(const PodFile& pod, uint16_t first_port) {
  const uint32_t count = pod.servers.size() * kPortsPerServer;
  for (uint32_t port = first_port; first_port != 0 && port < first_port + count; ++port) {
    if (port > UINT16_MAX || !port_is_free(port)) {
      return fail(
          "port {} is in use or out of reach, and this pod needs {} from {} on; choose "
          "others, or leave the choice to `up`",
          port, count, first_port);
    }
  }
  return {};
}

Result<> assign_ports(PodFile& pod, const Path& dir, uint16_t first_port, bool temporary) {
  const uint32_t count = pod.servers.size() * kPortsPerServer;
  return stake({pod.id, dir, {first_port, count}, temporary}).map([&](uint16_t port) {
    for (PodFile::Server& server : pod.servers) {
      server.address.first_port = std::exchange(port, port + kPortsPerServer);
    }
  });
}

Result<> write_certificate(const Path& dir) {
  const Authority authority = Authority::make();
  return authority.write(dir).and_then(
      [&] { return authority.issue_to_server({kLoopback}, dir / "tls.pem", dir / "tls.key"); });
}

// No process of a new pod has decided anything, so none need see a group decide to know its reach.
// A restored pod's must, since the original's epochs count too.
void write_first_reaches(PodId pod, const pod::Layout& layout, ServerFile server) {
  for (server.id = {}; server.id.value < layout.servers(); ++server.id) {
    auto file = ReachFile::open(server.process_reaches(), pod, layout.map().machine_of(server.id));
    for (GroupId group; file && group.value < layout.groups(); ++group)
      file->raise(group, Epoch(1));
  }
}

Result<> write_files(PodFile& pod, const pod::Layout& layout, const Path& dir, const Past* past) {
  ServerFile common{.pod_file = "../../pod.toml",
                    .secrets_file = "../../secrets.toml",
                    .memory_dir = "memory",
                    .ram_dir = ram_dir_of(pod.id),
                    .fault_control = ram_dir_of(pod.id) / "faults"};
  if (pod.options.tls) {
    common.tls_certificate = "../../tls.pem";
    common.tls_key = "../../tls.key";
    common.tls_client_ca = "../../ca.pem";
    if (auto written = write_certificate(dir); !written) return written;
  }
  std::vector<Path> folders;
  for (size_t i = 0; i < pod.servers.size(); ++i) folders.push_back(folder_of(dir, i));
  for (ServerId id; id.value < layout.servers(); ++id) {
    if (!layout.is_removed(id)) continue;
    if (auto marked = write_file(folders[id.value] / kRemovedMark, ""); !marked) return marked;
  }
  return Secrets::generate()
      .write(dir / "secrets.toml")
      .and_then([&] { return format_servers(layout, common, folders, true, past); })
      .and_then([&] { return fabric::Faults::create(common.fault_control); })
      .and_then([&](const fabric::Faults&) {
        if (!past) write_first_reaches(pod.id, layout, common);
        // Last, since formatting takes as long as the disk likes, and this file makes it a pod.
        const WallTime first_tick = wall_now() + time_to_start(pod);
        const pod::Pace pace(pod.tuning());
        if (!past) pod.genesis = pace.between_beats(first_tick - layout.shape().epoch);
        return write_file(dir / "pod.toml", pod.to_toml());
      });
}

Result<Path> make_temporary_directory() {
  std::error_code error;
  std::string name = fs::temp_directory_path(error) / "tenure-XXXXXX";
  if (::mkdtemp(name.data()) == nullptr) return fail("cannot make {}: {}", name, last_error());
  return name;
}

Result<Program> describe(const Path& dir, const ServerFile& server, Half half) {
  const bool is_process = half == Half::kProcess;
  const Path folder = folder_of(dir, server.id.value);
  return daemon_path(half).map([&](const Path& daemon) {
    return Program{.command = {daemon, "--config", folder / "server.toml"},
                   .dir = is_process ? folder / "process" : server.memory_dir,
                   .log = folder / (is_process ? "process.log" : "memory.log"),
                   .gauges = is_process ? server.process_gauges() : server.memory_gauges()};
  });
}

}  // namespace

Result<> LocalPod::check(const PodOptions& options) {
  return plan_for(with_groups_chosen(options))
      .and_then([](const PodFile& pod) { return pod::Layout::make(pod.shape()); })
      .map([](const pod::Layout&) {});
}

Result<LocalPod> LocalPod::create(const Path& wanted, const PodOptions& options, Lifetime lifetime,
                                  uint16_t first_port) {
  return plan_for(options).and_then(
      [&](PodFile pod) { return format(wanted, std::move(pod), nullptr, lifetime, first_port); });
}

Result<LocalPod> LocalPod::restore(const Path& dir, PodFile plan, const Past& past) {
  for (ServerId id; id.value < plan.servers.size(); ++id) {
    const Address was = std::exchange(plan.servers[id.value].address, {kLoopback, 0});
    // A pace that was chosen for other machines would not suit this one.
    if (!was.is_loopback() && past.map.standing_of(id) != pod::Standing::kRemoved)
      plan.options.heartbeat_ms = plan.options.timeout_ms = 0;
  }
  return format(dir, std::move(plan), &past, Lifetime::kDetached, 0);
}

Result<LocalPod> LocalPod::format(const Path& wanted, PodFile pod, const Past* past,
                                  Lifetime lifetime, uint16_t first_port) {
  suit_pace_to_machine(pod.options);
  const auto layout = settle_plan(pod, past);
  if (!layout) return tl::unexpected(layout.error());
  if (auto free = check_chosen_ports(pod, first_port); !free) return tl::unexpected(free.error());

  const auto folder =
      (wanted.empty() ? make_temporary_directory() : wanted).and_then(NewFolder::take);
  if (!folder) return tl::unexpected(folder.error());
  const Path& dir = folder->path();

  auto made = assign_ports(pod, dir, first_port, lifetime == Lifetime::kTemporary)
                  .and_then([&] { return write_files(pod, *layout, dir, past); })
                  .and_then([&] { return open(dir, lifetime); });
  if (!made) {
    folder->vacate();
    give_up_claim(pod.id, dir);
  }
  return made;
}

bool LocalPod::is_in(const Path& dir) {
  std::error_code ignored;
  return !dir.empty() && fs::exists(dir / "pod.toml", ignored) &&
         fs::exists(dir / "servers", ignored);
}

Result<LocalPod> LocalPod::open(const Path& dir, Lifetime lifetime) {
  return open_without_servers(dir, lifetime).and_then([](LocalPod pod) {
    return pod.read_servers().map([&] { return std::move(pod); });
  });
}

Result<LocalPod> LocalPod::open_without_servers(const Path& given, Lifetime lifetime) {
  std::error_code error;
  const Path dir = fs::canonical(given, error);
  if (!is_in(dir)) {
    return fail("there is no local pod in {}; `tenure up --dir` makes one", given.string());
  }
  auto config = Config::load(folder_of(dir, 0) / "server.toml");
  if (!config) return tl::unexpected(config.error());
  auto layout = pod::Layout::make(config->pod.shape());
  if (!layout) return tl::unexpected(layout.error());

  return LocalPod(std::unique_ptr<State>(
      new State{dir, lifetime, std::move(config->pod), config->secrets, *std::move(layout)}));
}

Result<Config> LocalPod::config_of(const Path& dir, ServerId server) {
  const Path file = folder_of(dir, server.value) / "server.toml";
  if (std::error_code ignored; !fs::exists(file, ignored))
    return fail("{} is no local pod that has a server {}", dir.string(), server);
  return Config::load(file);
}

Result<> LocalPod::read_servers() {
  std::vector<PodFile::Server>& listed = state_->pod.servers;
  std::error_code ignored;
  for (ServerId id(servers().size());; ++id) {
    const Path folder = folder_of(dir(), id.value);
    if (id.value >= listed.size() && !fs::exists(folder / "server.toml", ignored)) break;
    const auto server = ServerFile::read(folder / "server.toml");
    if (!server) return tl::unexpected(server.error());
    if (id.value == 0) state_->fault_control = server->fault_control;
    if (id.value == listed.size()) {
      const auto map = decode<pod::PodMap>(read_file(server->map_file).value_or(""));
      if (!map || id.value >= map->servers.size()) return fail("{} lacks its map", folder.string());
      listed.push_back(
          {map->servers[id.value].rack, Address::parse(server->address).value_or(Address())});
    }
    const auto process = describe(dir(), *server, Half::kProcess);
    const auto memory = describe(dir(), *server, Half::kMemory);
    if (!process || !memory) return tl::unexpected(process ? memory.error() : process.error());
    const auto& [rack, address, label] = listed[id.value];
    state_->servers.push_back({id, rack, address.of(Port::kGrpc), address.of(Port::kHttp), *process,
                               *memory, server->witness(), server->upgrade(),
                               fs::exists(folder / kRemovedMark, ignored)});
    state_->programs.resize(2 * servers().size());
  }
  find_programs();
  return {};
}

Result<> LocalPod::follow_ram_dir() {
  const Path ram_dir = ram_dir_of(state_->pod.id);
  bool has_changed = false;
  for (const LocalServer& server : servers()) {
    const Path former = server.witness.parent_path();
    if (!has_moved(former)) continue;
    const Path file = folder_of(dir(), server.id.value) / "server.toml";
    auto written = read_file(file).and_then([&](const std::string& text) {
      return write_file(file, absl::StrReplaceAll(text, {{former.string(), ram_dir.string()}}));
    });
    if (!written) return written;
    has_changed = true;
  }
  if (!has_changed) return {};
  state_->servers.clear();
  return read_servers();
}

// Other commands may have added servers, changed tokens or started programs since this object was
// opened, so the pod is read anew.
Result<> LocalPod::write_pod_json() {
  const auto describe_pod = [&](LocalPod now) {
    nlohmann::ordered_json json = pod_json(now.state_->pod, now.state_->secrets);
    // This one never leaves the machine, and whoever can read it can read secrets.toml.
    json["token"] = now.tokens().admin;
    if (options().tls) json["ca_file"] = ca_file();
    for (const LocalServer& server : now.servers()) {
      for (const Half half : {Half::kProcess, Half::kMemory}) {
        pid_t found = now.state_->program(server.id, half).pid();
        // A program that this object has just started may not show its command line yet.
        if (found <= 0 && server.id.value < servers().size())
          found = state_->program(server.id, half).pid();
        json["servers"][server.id.value][half == Half::kProcess ? "process" : "memory"] = {
            {"pid", found > 0 ? nlohmann::ordered_json(found) : nullptr},
            {"command", server.half(half).command},
            {"dir", server.half(half).dir}};
      }
    }
    return json;
  };
  return update_pod_json(dir(), [&] { return open(dir()).map(describe_pod); });
}

LocalPod::LocalPod(std::unique_ptr<State> state) : state_(std::move(state)) {}
LocalPod::LocalPod(LocalPod&&) noexcept = default;

LocalPod::~LocalPod() {
  if (!state_) return;
  if (state_->lifetime == Lifetime::kTemporary) destroy();
  if (state_->lifetime == Lifetime::kAttached) static_cast<void>(stop());
}

const Path& LocalPod::dir() const { return state_->dir; }
const PodOptions& LocalPod::options() const { return state_->pod.options; }
const pod::Layout& LocalPod::layout() const { return state_->layout; }
const pod::Tuning& LocalPod::tuning() const { return state_->tuning; }
const std::vector<LocalServer>& LocalPod::servers() const { return state_->servers; }
const Tokens& LocalPod::tokens() const { return state_->tokens; }
Path LocalPod::ca_file() const { return options().tls ? dir() / "ca.pem" : Path(); }
Path LocalPod::fault_control() const { return state_->fault_control; }

}  // namespace tenure::server
