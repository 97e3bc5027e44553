#include "fabric/context.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "base/clock.h"
#include "pod/settings.h"

namespace tenure::fabric {
namespace {

constexpr Duration kComplaintPause = 5s;

bool may_spin(const Config& config) {
  if (config.spin != Spin::kAuto) return config.spin == Spin::kAlways;
  const std::string& here = config.servers[config.self.value].process.host;
  const auto neighbours = std::ranges::count_if(config.servers, [&](const ServerEndpoints& server) {
    return server.process.host == here || server.process.host.starts_with("127.");
  });
  cpu_set_t cores;
  if (!config.rings || sched_getaffinity(0, sizeof cores, &cores) != 0) return false;
  // A core for each of a server's two programs, and one for its gRPC threads and clients.
  return neighbours * 3 <= CPU_COUNT(&cores);
}

}  // namespace

Result<std::unique_ptr<Context>> Context::open(const Config& config, Half half) {
  const auto servers = static_cast<uint32_t>(config.servers.size());
  if (config.self.value >= servers) {
    return fail("server {} is not one of the pod's {}; check its id", config.self, servers);
  }
  if (config.secret.size() < SecretKey::kLeastSecretBytes) {
    return fail("the pod's secret has {} bytes and needs {}; use the one that `tenure init` made",
                config.secret.size(), SecretKey::kLeastSecretBytes);
  }

  Endpoint endpoint = config.servers[config.self.value].of(half);
  const auto own = SocketAddress::resolve(endpoint, SocketAddress::Lookup::kMayBlock);
  if (!own) return tl::unexpected(own.error());
  if (!config.listen_host.empty()) endpoint.host = config.listen_host;
  const auto listen = SocketAddress::resolve(endpoint, SocketAddress::Lookup::kMayBlock);
  if (!listen) return tl::unexpected(listen.error());

  auto faults = Faults::open(config.faults_file);
  if (!faults) return tl::unexpected(faults.error());
  auto gauges = GaugeFile::keep(config.gauges_file, size_t{servers} * pod::kMaxGroupsPerServer);
  if (!gauges) return tl::unexpected(gauges.error());

  // A process may have three for each link, to and from every server, and some for its clients.
  make_room_for_descriptors(static_cast<int>(half == Half::kProcess ? 1024 + 6 * servers : 256));
  auto poller = Poller::open();
  if (!poller) return tl::unexpected(poller.error());
  Descriptor doorbell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!doorbell)
    return fail("cannot make an eventfd: {}; raise the limit on open files", last_error());

  Counter& sleeps = (*gauges)->sleeps;
  return std::unique_ptr<Context>(new Context{
      config, half, SecretKey::of_pod(config.pod, config.secret), *own, *listen, std::move(*gauges),
      std::move(*faults), Loop(std::move(*poller), std::move(doorbell), may_spin(config), sleeps)});
}

bool Context::on_this_machine(const SocketAddress& peer) const {
  return peer.is_unix() || peer.is_loopback() || peer.same_host(own_address);
}

Result<> watch_for_input(const Descriptor& socket, Poller::Watch& watch) {
  if (watch.start(socket.get(), Poller::Interest::kInput)) return {};
  return fail("cannot watch a socket: {}; raise fs.epoll.max_user_watches", last_error());
}

bool Context::complain(std::string_view complaint) {
  const Instant now = clock_now();
  if (now < next_complaint) return false;
  next_complaint = now + kComplaintPause;
  spdlog::warn("{}", complaint);
  return true;
}

void Context::refuse(const SocketAddress& peer, std::string_view why) {
  gauges->strangers_refused.add();
  if (clock_now() < next_refusal) return;
  next_refusal = clock_now() + kComplaintPause;
  spdlog::warn("refused the peer at {}: {}", peer.text(), why);
}

}  // namespace tenure::fabric
