#include "server/daemon/own_address.h"

#include <algorithm>

#include "fabric/socket.h"

namespace tenure::server {
namespace {

Result<fabric::SocketAddress> look_up(const Address& address) {
  return fabric::SocketAddress::resolve({address.host}, fabric::SocketAddress::Lookup::kMayBlock);
}

// One other host stands for all, since each look-up may be slow.
bool has_peers_beyond_loopback(const Config& config) {
  const Address own = config.own_address();
  const auto peer = std::ranges::find_if(
      config.pod.servers, [&](const auto& server) { return !server.address.has_host_of(own); });
  return peer != config.pod.servers.end() &&
         !look_up(peer->address).map(&fabric::SocketAddress::is_loopback).value_or(false);
}

}  // namespace

Result<> check_own_address(const Config& config) {
  const Address own = config.own_address();
  const Result<fabric::SocketAddress> found = look_up(own);
  if (!found) return {};
  if (config.server.listen == "0.0.0.0" && found->storage.ss_family == AF_INET6 &&
      (own.is_numeric() || !found->is_loopback())) {
    return fail(
        "{}: listen = \"0.0.0.0\" takes only IPv4, and this server is called at {}; set listen = "
        "\"::\"",
        config.file.string(), found->numeric().host);
  }
  if (config.server.listen.empty() && found->is_loopback() && !own.is_loopback() &&
      has_peers_beyond_loopback(config)) {
    return fail(
        "on this machine {} is {}, on loopback, where no other server could call. Take the name "
        "out of that line of /etc/hosts, or set listen = \"0.0.0.0\" (\"::\" for IPv6) in {}",
        own.host, found->numeric().host, config.file.string());
  }
  return {};
}

}  // namespace tenure::server
