#include "lab/etcd/datagrams.h"

#include <sys/socket.h>

namespace tenure::etcd {
namespace {

constexpr size_t kDatagramBytes = 1 << 16;
// The inbox is emptied only once a heartbeat, which saves a wake-up for each datagram.
constexpr int kInboxBytes = 4 << 20;

Descriptor open_socket() {
  return Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

const sockaddr* generic(const sockaddr_in& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

}  // namespace

Outbox::Outbox(const Plan& plan) : socket_(open_socket()) {
  for (ServerId server; plan.has_member(server); ++server) {
    recipients_.push_back(plan.controller_address(server));
  }
}

void Outbox::send(const Datagram& datagram) const {
  const Bytes bytes = encode(datagram);
  for (const sockaddr_in& to : recipients_) {
    sendto(socket_.get(), bytes.data(), bytes.size(), 0, generic(to), sizeof to);
  }
}

Result<Inbox> Inbox::open(const Plan& plan, ServerId self) {
  Descriptor socket = open_socket();
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &kInboxBytes, sizeof kInboxBytes);
  const sockaddr_in address = plan.controller_address(self);
  if (bind(socket.get(), generic(address), sizeof address) != 0) {
    return fail("cannot listen on {}:{}: {}", plan.host, ntohs(address.sin_port), last_error());
  }
  return Inbox(std::move(socket));
}

Inbox::Inbox(Descriptor socket) : socket_(std::move(socket)), buffer_(kDatagramBytes, 0) {}

std::optional<Datagram> Inbox::take() {
  while (true) {
    const ssize_t size = recv(socket_.get(), buffer_.data(), buffer_.size(), 0);
    if (size < 0) return std::nullopt;
    if (auto datagram = decode<Datagram>(ByteView(buffer_.data(), size))) return datagram;
  }
}

}  // namespace tenure::etcd
