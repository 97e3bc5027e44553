// Sockets that never block, and their addresses.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <span>
#include <vector>

#include "base/descriptor.h"
#include "fabric/config.h"

namespace tenure::fabric {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  enum class Lookup { kNever, kMayBlock };
  // Prefers IPv4 where a name has both kinds.
  static Result<SocketAddress> resolve(const Endpoint& endpoint, Lookup lookup);
  // Where the program at this endpoint offers rings. Nowhere, if they are not wanted, or their
  // folder's path is too long for a socket.
  static std::optional<SocketAddress> of_rings(const Config& config, const Endpoint& endpoint);

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  SocketAddress at_port(uint16_t port) const;
  bool is_unix() const { return storage.ss_family == AF_UNIX; }
  bool is_loopback() const;
  bool same_host(const SocketAddress& other) const;
  // Alike for the addresses that one party may be taken to hold: one of IPv4, or a /64 of IPv6.
  uint64_t source() const;
  Endpoint numeric() const;  // Not for a Unix socket.
  std::string text() const;
};

Result<Descriptor> listen_on(const SocketAddress& address);
// Sockets of one user may share an address, if each says so.
Result<Descriptor> bind_datagrams(const SocketAddress& address, bool is_shared = false);
// Of two sockets that do, the second gets the datagrams that begin so, and the first all others.
Result<> steer_to_second(const Descriptor& socket, uint8_t first_byte);

// These yield no descriptor if they fail, and leave the reason in errno.
// A connection comes from the host of `from`, if that can reach the address.
Descriptor start_connecting(const SocketAddress& address, const SocketAddress& from = {});
Descriptor accept_from(const Descriptor& listening, SocketAddress& peer);

// Whether the last call failed only because it would have had to wait.
inline bool would_block() { return errno == EAGAIN || errno == EINTR; }

// As send and recv, but with descriptors, which only a Unix socket carries.
ssize_t send_with(const Descriptor& socket, ByteView bytes, std::span<const int> descriptors);
ssize_t receive_with(const Descriptor& socket, std::span<char> bytes,
                     std::vector<Descriptor>& descriptors);

// What the kernel knows of the machine at the other end of a TCP connection.
struct TcpHealth {
  bool awaits_acknowledgement = false;
  Duration since_acknowledgement{};
  Duration round_trip{};
};
TcpHealth tcp_health(const Descriptor& socket);
// When the socket is closed, what it has not yet delivered will never be.
void discard_on_close(const Descriptor& socket);

// Lifts the limit on open descriptors, and has the kernel's table hold this many from now on.
void make_room_for_descriptors(int expected);

}  // namespace tenure::fabric
