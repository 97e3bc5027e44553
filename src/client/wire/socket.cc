#include "client/wire/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>

namespace tenure::client {
namespace {

constexpr size_t kBytesReadAtOnce = 64 << 10;
// What the kernel may hold beyond what is on its way. The rest waits where a ping can pass it.
constexpr int kUnsentBytes = 256 << 10;
// A machine that loses power closes nothing, and its idle connection would look good for ever.
constexpr int kIdleSeconds = 15;
constexpr int kProbeSeconds = 5;
constexpr int kUnacknowledgedMs = 30'000;

}  // namespace

Result<> Socket::connect(const addrinfo& address) {
  socket_ = Descriptor(::socket(address.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket_ ||
      (::connect(socket_.get(), address.ai_addr, address.ai_addrlen) != 0 &&
       errno != EINPROGRESS) ||
      !watch_.start(socket_.get(), Poller::Interest::kInputOrRoom)) {
    return tl::unexpected(last_error());
  }
  return {};
}

void Socket::close() {
  watch_.stop();
  socket_ = {};
  is_connected_ = false;
}

bool Socket::has_room() const {
  return is_connected_ && unsent_.empty() && (!tls_ || tls_->is_established());
}

Result<> Socket::receive(Bytes& plain) {
  const bool in_handshake = is_connected_ && tls_ && !tls_->is_established();
  // The poller reports what is left unread again in the next turn.
  if (in_handshake && !loop_.admit_handshake()) return {};
  std::array<char, kBytesReadAtOnce> room;  // NOLINT(*-member-init)
  const ssize_t size = ::recv(socket_.get(), room.data(), room.size(), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR)) {
    const std::string why = size == 0 ? "the server closed the connection" : last_error();
    return tl::unexpected(in_handshake ? "TLS handshake failed: " + why : why);
  }
  if (!std::exchange(is_connected_, true)) {
    const auto set = [&](int level, int name, int value) {
      ::setsockopt(socket_.get(), level, name, &value, sizeof value);
    };
    set(IPPROTO_TCP, TCP_NODELAY, 1);
    set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytes);
    set(SOL_SOCKET, SO_KEEPALIVE, 1);
    set(IPPROTO_TCP, TCP_KEEPIDLE, kIdleSeconds);
    set(IPPROTO_TCP, TCP_KEEPINTVL, kProbeSeconds);
    set(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedMs);
  }
  if (size < 0) return {};
  const ByteView bytes(room.data(), size);
  if (tls_) return tls_->unseal(bytes, plain);
  plain.append(bytes);
  return {};
}

// After a failure, the server's last words may still lie unread.
void Socket::send(ByteView plain) {
  if (!is_connected_) return;
  tls_ ? unsent_.append(tls_->seal(plain)) : unsent_.append(plain);
  if (!unsent_.empty()) {
    const ssize_t size = ::send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
    if (size > 0) unsent_.erase(0, size);
    if (size < 0 && errno != EAGAIN && errno != EINTR) ::shutdown(socket_.get(), SHUT_RDWR);
  }
  if (std::exchange(awaits_room_, !unsent_.empty()) == !unsent_.empty()) return;
  using enum Poller::Interest;
  if (!watch_.start(socket_.get(), awaits_room_ ? kInputOrRoom : kInput))
    ::shutdown(socket_.get(), SHUT_RDWR);
}

}  // namespace tenure::client
