#include "server/api/doorway.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include "fabric/socket.h"

namespace tenure::server {
namespace {

constexpr rlim_t kMaxDescriptors = 1 << 14;

// The kernel gives out the lowest free number, so a high one means that that many are open.
// Clients may fill half of the table; HTTP and the fabric have the rest.
bool has_room_for(int descriptor) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<rlim_t>(descriptor) < std::min(limit.rlim_cur / 2, kMaxDescriptors);
}

}  // namespace

Result<Doorway> Doorway::listen(const Address& address) {
  return fabric::SocketAddress::resolve({address.host, address.port(Port::kGrpc)},
                                        fabric::SocketAddress::Lookup::kMayBlock)
      .and_then(fabric::listen_on)
      .map([](Descriptor listening) { return Doorway(std::move(listening)); });
}

void Doorway::lead_to(grpc::ServerBuilder& builder,
                      std::shared_ptr<grpc::ServerCredentials> credentials) {
  grpc_ = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      std::move(credentials));
}

bool Doorway::let_one_in() {
  const int connection =
      ::accept4(listening_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (connection < 0) return fabric::would_block();
  if (!has_room_for(connection)) {
    ::close(connection);
    return true;
  }
  const int yes = 1;
  ::setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters;
  parameters.listener_fd = listening_.get();
  parameters.fd = connection;
  grpc_->HandleNewConnection(&parameters);
  return true;
}

}  // namespace tenure::server
