#include "server/daemon/making_way.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>

#include "fabric/socket.h"
#include "fabric/transport.h"
#include "pod/map/release_wait.h"
#include "server/config/installed.h"
#include "server/daemon/daemon.h"
#include "server/daemon/dismissal.h"
#include "server/daemon/log.h"

namespace tenure::server {
namespace {

// Only a process sets it, for its own next program.
constexpr char kHandedOn[] = "TENURE_GENERATION_HANDED_ON";
constexpr Duration kBetweenComplaints = 1min;

pod::Generation generation_handed_on() {
  const char* text = std::getenv(kHandedOn);
  uint64_t number = 0;
  return pod::Generation(text != nullptr && absl::SimpleAtoi(text, &number) ? number : 0);
}

[[noreturn]] void end_with(int status) {
  stop_log();
  std::_Exit(status);
}

[[noreturn]] void turn_into(const Path& program, pod::Generation generation) {
  spdlog::info("event=replacing_program program={:?}", program.string());
  stop_log();
  const std::string command = read_file("/proc/self/cmdline").value_or("");
  std::vector<const char*> arguments{installed_program().c_str()};
  for (size_t end = command.find('\0'); end != std::string::npos && end + 1 < command.size();
       end = command.find('\0', end + 1)) {
    arguments.push_back(&command[end + 1]);
  }
  arguments.push_back(nullptr);
  // Other threads may be reading the environment, so it is copied.
  const std::string handed_on = fmt::format("{}={}", kHandedOn, generation);
  std::vector<const char*> settings{handed_on.c_str()};
  for (char** setting = environ; *setting != nullptr; ++setting) {
    if (!std::string_view(*setting).starts_with(kHandedOn)) settings.push_back(*setting);
  }
  settings.push_back(nullptr);
  ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
  ::execve(program.c_str(), const_cast<char**>(arguments.data()),
           const_cast<char**>(settings.data()));
  fmt::print(stderr, "cannot run {}: {}; install the package again\n", program.string(),
             last_error());
  std::_Exit(EXIT_FAILURE);
}

// Where the Debian package leaves the program of each protocol that it has ever installed.
Path kept_program(uint16_t protocol) {
  return installed_program().parent_path().parent_path() /
         fmt::format("lib/tenure/protocol-{}/tenure-server", protocol);
}

bool can_run(const Path& program) { return ::access(program.c_str(), X_OK) == 0; }

// A request that no process has taken up must not undo a later upgrade.
bool take_request(const Path& request) {
  std::error_code error;
  const auto written = std::filesystem::last_write_time(request, error);
  return !error && std::filesystem::remove(request, error) &&
         std::filesystem::file_time_type::clock::now() - written < ServerFile::kRequestLasts;
}

void take_back(pod::ReleaseWait& wait) {
  if (wait.take_back(this_release().format)) return spdlog::warn("event=taking_pod_back");
  spdlog::error(
      "event=take_back_refused detail=\"the pod's release has another format. Install a mended one "
      "of that format, or restore a backup\"");
}

void upgrade(pod::ReleaseWait& wait) {
  if (wait.upgrade(this_release().format)) return spdlog::warn("event=upgrading_stopped_pod");
  spdlog::error(
      "event=upgrade_refused detail=\"the pod runs a later release than this one. Install that\"");
}

// Release 0.6.0 leaves no mark on an older pod until it decides a map, but its processes take
// connections of clients. One that waits for its release takes none. This looks at the own cell.
bool does_any_process_run(const Config& config, const pod::Layout& layout) {
  constexpr int kPatienceMs = 500;
  using fabric::SocketAddress;
  const auto runs = [&](ServerId id) {
    const Address address = address_of(id, layout.map(), config.pod);
    const auto found = SocketAddress::resolve({address.host, address.port(Port::kGrpc)},
                                              SocketAddress::Lookup::kMayBlock);
    const Descriptor socket = found ? fabric::start_connecting(*found) : Descriptor();
    pollfd connecting{socket.get(), POLLOUT, 0};
    return socket && ::poll(&connecting, 1, kPatienceMs) == 1 && connecting.revents == POLLOUT;
  };
  return config.server.id.value < layout.servers() &&
         std::ranges::any_of(layout.servers_in(layout.cell_of(config.server.id)), runs);
}

void try_other_programs(const pod::ReleaseWait& wait) {
  if (!runs_installed_program() && can_run(installed_program()))
    turn_into(installed_program(), wait.generation());
  if (const Path kept = kept_program(wait.pods_protocol()); can_run(kept))
    turn_into(kept, wait.generation());
}

}  // namespace

Result<pod::Generation> await_own_release(const Config& config, const pod::Layout& layout,
                                          fabric::Config fabric, Duration between_looks) {
  const ServerFile& server = config.server;
  pod::ReleaseWait wait(layout, fabric.self, this_release().protocol, generation_handed_on());
  // It is taken even if there is no wait, so that it cannot apply to a release installed later.
  bool is_asked_to_upgrade = take_request(server.upgrade());
  if (wait.is_over()) return wait.generation();

  fabric.gauges_file.clear();
  const auto opened = fabric::Context::open(fabric, Half::kProcess);
  if (!opened) return tl::unexpected(opened.error());
  fabric::Context& context = **opened;
  fabric::Transport transport(context);
  // Memory hosts call back before they admit it.
  if (auto listening = open_patiently([&] { return transport.listen(); }); !listening)
    return tl::unexpected(listening.error());
  announce_ready();
  const auto on_reply = [&](ServerId, const memory::Reply& reply) { wait.on_reply(reply); };
  const auto on_message = [](ServerId, ByteView) {};
  Instant complain_at = kLongAgo;
  while (!wait.is_over()) {
    for (const ServerId memory : wait.memories()) transport.post(memory, wait.request());
    for (const Instant until = clock_now() + between_looks; clock_now() < until;) {
      context.loop.wait(std::min(until, transport.next_due()));
      transport.deliver(clock_now(), {on_reply, on_message});
      if (context.dismissal) end_with(accept_dismissal(*context.dismissal));
      if (wait.is_over()) return wait.generation();
    }
    if (runs_installed_program()) {
      if (take_request(server.take_back())) {
        take_back(wait);
      } else if (take_request(server.upgrade()) || std::exchange(is_asked_to_upgrade, false)) {
        upgrade(wait);
      }
    }
    if (wait.is_over()) break;
    try_other_programs(wait);
    if (wait.is_from_before_switches() && !does_any_process_run(config, layout)) upgrade(wait);
    if (wait.is_over()) break;
    if (clock_now() < complain_at) continue;
    complain_at = clock_now() + kBetweenComplaints;
    spdlog::warn(
        "event=awaiting_release protocol={} pods_protocol={} detail=\"this process waits, since "
        "the pod runs another release. Install the pod's release here, or switch the pod to this "
        "one with `tenure upgrade`. If the whole pod has stopped, see A stopped pod in "
        "docs/maintenance.md, and if its release does not work, see Going back\"",
        this_release().protocol, wait.pods_protocol());
  }
  return wait.generation();
}

void make_way_for(pod::Generation generation) { turn_into(installed_program(), generation); }

}  // namespace tenure::server
