#include "server/api/daemon_hosts.h"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <cstring>
#include <memory>

namespace tenure::server {
namespace {

using fabric::SocketAddress;

bool is_of_this_machine(const SocketAddress& caller) {
  if (caller.is_loopback()) return true;
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return false;
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(first, ::freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr == nullptr ? AF_UNSPEC : each->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress own;
    std::memcpy(own.get(), each->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    if (own.same_host(caller)) return true;
  }
  return false;
}

bool is_listed(const SocketAddress& caller, const ServerFile& server) {
  return std::ranges::any_of(server.daemon_hosts, [&](const std::string& host) {
    const auto address = SocketAddress::resolve({host}, SocketAddress::Lookup::kNever);
    return address && address->same_host(caller);
  });
}

}  // namespace

Result<> check_daemon_host(const SocketAddress& caller, const ServerFile& server) {
  if (is_listed(caller, server) || is_of_this_machine(caller)) return {};
  return fail(
      "the storage daemon on {0} is not that of server {1}, which is another machine. Stop it if "
      "it "
      "runs on a clone, or on a machine that has been replaced. If that server's storage really is "
      "there, add daemon_hosts = [\"{0}\"] to its server.toml, and restart its process",
      caller.numeric().host, server.id);
}

Result<> check_interim_host(const SocketAddress& caller, ServerId claimant,
                            const SocketAddress& home, const ServerFile& server) {
  // Between two programs of one machine, the kernel may choose any of its addresses.
  if (caller.same_host(home) || is_listed(caller, server) ||
      (is_of_this_machine(caller) && is_of_this_machine(home))) {
    return {};
  }
  return fail(
      "the storage daemon on {0} is not that of server {1}, whose machine is {2}. Stop it if it "
      "runs on a clone, or on a machine that has been replaced. If that server's storage really "
      "calls from there, add daemon_hosts = [\"{0}\"] to the server.toml of every server that it "
      "may call, such as {3}, and restart their processes",
      caller.numeric().host, claimant, home.numeric().host, server.id);
}

}  // namespace tenure::server
