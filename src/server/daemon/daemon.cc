#include "server/daemon/daemon.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/descriptor.h"
#include "fabric/socket.h"
#include "server/config/installed.h"
#include "server/config/version.h"
#include "server/daemon/dismissal.h"
#include "server/daemon/log.h"
#include "server/daemon/own_address.h"
#include "server/daemon/ram_folder.h"

namespace tenure::server {
namespace {

constexpr int kBadInput = 2;
constexpr int kStopSignals[] = {SIGTERM, SIGINT};

sigset_t only_hangup() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  return signals;
}

}  // namespace

Result<Config> load_config(const Path& file) {
  return Config::load(file).and_then([](Config config) {
    return check_in_ram(config.server).and_then([&] { return check_own_address(config); }).map([&] {
      return std::move(config);
    });
  });
}

int run_daemon(int argc, char** argv, const char* name, const char* summary, Step serve,
               Step check) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A file that may not grow fails its write instead.
  const sigset_t blocked = only_hangup();
  pthread_sigmask(SIG_BLOCK, &blocked, nullptr);

  CLI::App app(summary, name);
  std::string config_file;
  bool verbose = false;
  bool only_check = false;
  bool takes_back = false;
  bool upgrades = false;
  app.set_version_flag("--version", fmt::format("{} {}", name, program_version()));
  app.add_flag_callback(
         "--release", [] { throw CLI::CallForVersion(describe_this_release(), 0); },
         "Print the numbers by which an upgrade tells releases apart")
      ->trigger_on_parse();
  app.add_option("--config", config_file, "The server.toml that `tenure init` or `up` wrote")
      ->required();
  app.add_flag("--check", only_check, "Only check the configuration");
  app.add_flag("--take-back", takes_back,
               "Only ask this server's waiting process to take the pod back to this release");
  app.add_flag("--upgrade", upgrades,
               "Only ask this server's waiting process to take a stopped pod on to this release");
  app.add_flag("--verbose", verbose, "Log routine events too");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInput;
  }

  const Result<> served = load_config(config_file).and_then([&](Config config) -> Result<> {
    if (only_check) return check != nullptr ? check(config) : Result<>();
    if (takes_back) return write_file(config.server.take_back(), "");
    if (upgrades) return write_file(config.server.upgrade(), "");
    const Result<Path> ram_dir = claim_ram_folder(config.server);
    if (!ram_dir) return tl::unexpected(ram_dir.error());
    // Now, while there is one thread. With more it takes tens of milliseconds.
    fabric::make_room_for_descriptors(1024 + 6 * config.pod.servers.size());
    start_log(name, config.server.id, verbose);
    if (const Path wanted = std::exchange(config.server.ram_dir, *ram_dir); wanted != *ram_dir) {
      spdlog::warn("event=ram_dir_taken detail=\"another user made {}, so {} is used\"",
                   wanted.string(), ram_dir->string());
    }
    const Result<> result = serve(config);
    if (!stop_log()) std::_Exit(result ? 0 : kBadInput);
    return result;
  });
  if (served) return 0;
  fmt::print(stderr, "{}: {}\n", name, served.error());
  return kBadInput;
}

void await_hangup() {
  const sigset_t wanted = only_hangup();
  int number = 0;
  ::sigwait(&wanted, &number);
}

fabric::Config fabric_config(const Config& config, Half half) {
  const PodOptions& options = config.pod.options;
  const bool is_process = half == Half::kProcess;
  fabric::Config fabric{
      .pod = config.pod.id,
      .self = config.server.id,
      .protocol = this_release().protocol,
      .machine = config.machine,
      .on_dismissing =
          [server = config.server](const fabric::Dismissal& dismissal) {
            report_dismissing(server, dismissal.why);
          },
      .on_turning_away = std::bind_front(report_turning_away, config.server),
      .secret = Bytes(config.secrets.pod_key.begin(), config.secrets.pod_key.end()),
      .listen_host = config.server.listen,
      .memory_cost = options.memory_us * 1us,
      .message_cost = options.message_us * 1us,
      .rings = options.transport == Transport::kAuto,
      .rings_folder = config.server.ram_dir,
      .gauges_file = is_process ? config.server.process_gauges() : config.server.memory_gauges(),
      .exit_file = config.server.process_lock(),
      .faults_file = config.server.fault_control,
  };
  if (options.heartbeat_ms != 0) fabric.heartbeat = options.heartbeat_ms * 1ms;
  for (const auto& [rack, address, label] : config.pod.servers)
    fabric.servers.push_back(endpoints_at(address));
  fabric.servers.resize(std::max<size_t>(fabric.servers.size(), fabric.self.value + 1));
  fabric.servers[fabric.self.value] = endpoints_at(config.own_address());
  return fabric;
}

fabric::ServerEndpoints endpoints_at(const Address& address) {
  return {.process = {address.host, address.port(Port::kMessages)},
          .memory = {address.host, address.port(Port::kMemory)}};
}

StopOnSignals::StopOnSignals(std::function<void()> stop) {
  static std::function<void()> on_signal;
  on_signal = std::move(stop);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : kStopSignals) {
    std::signal(number, [](int) { on_signal(); });
    sigaddset(&signals, number);
  }
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

StopOnSignals::~StopOnSignals() {
  for (const int number : kStopSignals) std::signal(number, SIG_IGN);
}

void end_at_stop_signals() {
  for (const int number : kStopSignals) std::signal(number, SIG_DFL);
}

void announce_ready() {
  const char* name = std::getenv("NOTIFY_SOCKET");
  sockaddr_un address{.sun_family = AF_UNIX};
  if (name == nullptr || std::strlen(name) >= sizeof address.sun_path) return;
  std::strcpy(address.sun_path, name);
  if (name[0] == '@') address.sun_path[0] = '\0';
  const Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const std::string news = fmt::format("READY=1\nMAINPID={}", ::getpid());
  ::sendto(socket.get(), news.data(), news.size(), 0, reinterpret_cast<sockaddr*>(&address),
           offsetof(sockaddr_un, sun_path) + std::strlen(name));
}

}  // namespace tenure::server
