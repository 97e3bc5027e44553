#include "server/api/daemon_hosts.h"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <cstring>
#include <memory>

namespace tenure::server {
namespace {

using fabric::SocketAddress;

bool is_of_this_machine(const SocketAddress& caller) {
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

}  // namespace

Result<> check_daemon_host(const SocketAddress& caller, const ServerFile& server) {
  const auto is_caller = [&](const std::string& host) {
    const auto address = SocketAddress::resolve({host}, SocketAddress::Lookup::kNever);
    return address && address->same_host(caller);
  };
  if (caller.is_loopback() || std::ranges::any_of(server.daemon_hosts, is_caller) ||
      is_of_this_machine(caller)) {
    return {};
  }
  return fail(
      "the storage daemon on {0} is not that of server {1}, which is another machine. Stop it if "
      "it "
      "runs on a clone, or on a machine that has been replaced. If that server's storage really is "
      "there, add daemon_hosts = [\"{0}\"] to its server.toml, and restart its process",
      caller.numeric().host, server.id);
}

}  // namespace tenure::server
