#include "lab/etcd/plan.h"

#include <arpa/inet.h>

namespace tenure::etcd {
namespace {

// Below the ports that the kernel hands out, so that none is taken while its owner is down.
constexpr uint16_t kFirstClientPort = 2400;
constexpr uint16_t kFirstPeerPort = 2420;
constexpr uint16_t kFirstControllerPort = 2440;

}  // namespace

std::string Plan::client_address(ServerId server) const {
  return fmt::format("{}:{}", host, kFirstClientPort + server.value);
}

std::string Plan::peer_address(ServerId server) const {
  return fmt::format("{}:{}", host, kFirstPeerPort + server.value);
}

sockaddr_in Plan::controller_address(ServerId server) const {
  return {.sin_family = AF_INET,
          .sin_port = htons(kFirstControllerPort + server.value),
          .sin_addr = {inet_addr(host.c_str())}};
}

}  // namespace tenure::etcd
