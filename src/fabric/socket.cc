#include "fabric/socket.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/un.h>

#include <array>

#include "base/check.h"

namespace tenure::fabric {
namespace {

constexpr size_t kMostDescriptors = 4;
constexpr int kDatagramBufferBytes = 2 << 20;

struct alignas(cmsghdr) DescriptorParcel {
  char bytes[CMSG_SPACE(kMostDescriptors * sizeof(int))]{};
};

Descriptor open_socket(const SocketAddress& address, int type) {
  return Descriptor(socket(address.storage.ss_family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// For options that only help: the socket works without them.
template <typename T>
void set_option(const Descriptor& socket, int level, int option, T value) {
  setsockopt(socket.get(), level, option, &value, sizeof value);
}

void tune_tcp(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // By default a lost packet costs 200 ms, which is a whole epoch. Linux 6.15 lets us choose.
  constexpr int kRtoMinUs = 45;
  constexpr int kDelackMaxUs = 46;
  set_option(socket, IPPROTO_TCP, kRtoMinUs, 20'000);
  set_option(socket, IPPROTO_TCP, kDelackMaxUs, 10'000);
}

// Four bytes for IPv4, also where it is mapped into IPv6.
ByteView host_bytes(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET) {
    const in_addr& host = reinterpret_cast<const sockaddr_in&>(address.storage).sin_addr;
    return {reinterpret_cast<const char*>(&host), sizeof host};
  }
  const in6_addr& host = reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr;
  const ByteView bytes(reinterpret_cast<const char*>(&host), sizeof host);
  return IN6_IS_ADDR_V4MAPPED(&host) ? bytes.substr(12) : bytes;
}

tl::unexpected<std::string> cannot_bind(const SocketAddress& address) {
  const char* advice = errno == EADDRINUSE ? "stop the program that uses it, or choose another port"
                                           : "check that it is an address of this machine";
  const std::string why = last_error();
  return fail("cannot listen on {}: {}; {}", address.text(), why, advice);
}

}  // namespace

Result<SocketAddress> SocketAddress::resolve(const Endpoint& endpoint, Lookup lookup) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (lookup == Lookup::kNever ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error =
      getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &found);
  if (error != 0) {
    return fail("cannot resolve \"{}\": {}; check the name", endpoint.host, gai_strerror(error));
  }
  const addrinfo* best = found;
  while (best && best->ai_family != AF_INET) best = best->ai_next;
  if (!best) best = found;

  SocketAddress address{.size = best->ai_addrlen};
  std::memcpy(&address.storage, best->ai_addr, best->ai_addrlen);
  freeaddrinfo(found);
  return address;
}

SocketAddress SocketAddress::at_port(uint16_t port) const {
  SocketAddress address = *this;
  if (storage.ss_family == AF_INET) {
    reinterpret_cast<sockaddr_in&>(address.storage).sin_port = htons(port);
  } else {
    reinterpret_cast<sockaddr_in6&>(address.storage).sin6_port = htons(port);
  }
  return address;
}

std::optional<SocketAddress> SocketAddress::of_rings(const Config& config,
                                                     const Endpoint& endpoint) {
  const auto host = static_cast<uint32_t>(checksum(endpoint.host, config.pod.value));
  const std::string path =
      config.rings_folder / fmt::format("{:08x}-{}.rings", host, endpoint.port);
  SocketAddress address{.size = sizeof(sockaddr_un)};
  auto& local = reinterpret_cast<sockaddr_un&>(address.storage);
  if (!config.rings || config.rings_folder.empty() || path.size() >= sizeof local.sun_path)
    return {};
  local.sun_family = AF_UNIX;
  path.copy(local.sun_path, path.size());
  return address;
}

bool SocketAddress::is_loopback() const {
  const ByteView host = host_bytes(*this);
  if (host.size() == sizeof(in_addr)) return host.front() == IN_LOOPBACKNET;
  return std::memcmp(host.data(), &in6addr_loopback, host.size()) == 0;
}

bool SocketAddress::same_host(const SocketAddress& other) const {
  return host_bytes(*this) == host_bytes(other);
}

uint64_t SocketAddress::source() const {
  constexpr size_t kNetworkBytes = 8;
  return std::hash<ByteView>()(host_bytes(*this).substr(0, kNetworkBytes));
}

std::string SocketAddress::text() const { return is_unix() ? "a Unix socket" : numeric().text(); }

Endpoint SocketAddress::numeric() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), static_cast<uint16_t>(std::atoi(port.data()))};
}

Result<Descriptor> listen_on(const SocketAddress& address) {
  // A socket's file outlives its program.
  if (address.is_unix() && !start_connecting(address) && errno == ECONNREFUSED) {
    unlink(reinterpret_cast<const sockaddr_un&>(address.storage).sun_path);
  }
  Descriptor socket = open_socket(address, SOCK_STREAM);
  if (socket) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (!socket || bind(socket.get(), address.get(), address.size) != 0 ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return cannot_bind(address);
  }
  return socket;
}

Result<Descriptor> bind_datagrams(const SocketAddress& address, bool is_shared) {
  Descriptor socket = open_socket(address, SOCK_DGRAM);
  if (socket && is_shared) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  if (!socket || bind(socket.get(), address.get(), address.size) != 0) return cannot_bind(address);
  set_option(socket, SOL_SOCKET, SO_RCVBUF, kDatagramBufferBytes);
  // Datagrams for machines that do not answer ARP wait here, and must not crowd out the rest.
  set_option(socket, SOL_SOCKET, SO_SNDBUF, kDatagramBufferBytes);
  return socket;
}

// The filter sees a datagram's payload, and yields a socket's number in the order of binding.
Result<> steer_to_second(const Descriptor& socket, uint8_t first_byte) {
  std::array<sock_filter, 4> filter = {
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, first_byte, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, 1), BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{filter.size(), filter.data()};
  if (setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) ==
      0) {
    return {};
  }
  return fail("cannot steer datagrams: {}; Tenure needs Linux 5.11 or later", last_error());
}

Descriptor start_connecting(const SocketAddress& address, const SocketAddress& from) {
  Descriptor socket = open_socket(address, SOCK_STREAM);
  if (!socket) return {};
  if (!address.is_unix()) {
    tune_tcp(socket);
    // Or the port that the kernel picks could keep a peer that is down from listening on it again.
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  }
  if (from.storage.ss_family == address.storage.ss_family &&
      (!from.is_loopback() || address.is_loopback())) {
    set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    const SocketAddress source = from.at_port(0);
    // If this fails, the kernel chooses the source.
    std::ignore = bind(socket.get(), source.get(), source.size);
  }
  if (connect(socket.get(), address.get(), address.size) != 0 && errno != EINPROGRESS) return {};
  return socket;
}

Descriptor accept_from(const Descriptor& listening, SocketAddress& peer) {
  Descriptor socket(accept4(listening.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket && !peer.is_unix()) tune_tcp(socket);
  return socket;
}

ssize_t send_with(const Descriptor& socket, ByteView bytes, std::span<const int> descriptors) {
  TENURE_CHECK(descriptors.size() <= kMostDescriptors);
  iovec data{const_cast<char*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  DescriptorParcel parcel;
  if (!descriptors.empty()) {
    message.msg_control = parcel.bytes;
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(socket.get(), &message, MSG_NOSIGNAL);
}

ssize_t receive_with(const Descriptor& socket, std::span<char> bytes,
                     std::vector<Descriptor>& descriptors) {
  iovec data{bytes.data(), bytes.size()};
  DescriptorParcel parcel;
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = parcel.bytes,
                 .msg_controllen = sizeof parcel.bytes};
  const ssize_t received = recvmsg(socket.get(), &message, MSG_CMSG_CLOEXEC);
  const cmsghdr* header = received < 0 ? nullptr : CMSG_FIRSTHDR(&message);
  if (header && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS) {
    descriptors.clear();
    Reader numbers(
        {reinterpret_cast<const char*>(CMSG_DATA(header)), header->cmsg_len - CMSG_LEN(0)});
    while (!numbers.rest().empty()) descriptors.emplace_back(numbers.fixed<int>());
  }
  return received;
}

TcpHealth tcp_health(const Descriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  // A peer that is merely not reading closes its window, but its kernel answers every probe.
  return {.awaits_acknowledgement = info.tcpi_unacked > 0 || info.tcpi_probes > 1,
          .since_acknowledgement = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .round_trip = std::chrono::microseconds(info.tcpi_rtt)};
}

void discard_on_close(const Descriptor& socket) {
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
}

void make_room_for_descriptors(int expected) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // In a program with threads, each doubling of the table waits for an RCU grace period. That must
  // not happen in the middle of a failover, which is when links are opened.
  const int highest = static_cast<int>(std::min<rlim_t>(expected, limit.rlim_cur) - 1);
  const Descriptor beyond(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, highest));
}

}  // namespace tenure::fabric
