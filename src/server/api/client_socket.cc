#include "server/api/client_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>

#include "fabric/socket.h"

namespace tenure::server {
namespace {

// What the kernel may hold for a client beyond what is on its way. The rest waits where a short
// answer can still pass it.
constexpr int kUnsentBytes = 256 << 10;
// A client whose machine has vanished is let go after about this long, and three probes more.
constexpr int kIdleSeconds = 120;
constexpr int kProbeSeconds = 10;
constexpr int kProbes = 3;

}  // namespace

ClientSocket::ClientSocket(Descriptor socket, TlsContext tls)
    : socket_(std::move(socket)), context_(std::move(tls)) {
  const auto set = [&](int level, int name, int value) {
    ::setsockopt(socket_.get(), level, name, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytes);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kIdleSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kProbeSeconds);
  set(IPPROTO_TCP, TCP_KEEPCNT, kProbes);
}

std::optional<size_t> ClientSocket::read(std::span<char> room) {
  if (context_ == nullptr) {
    const ssize_t size = ::recv(socket_.get(), room.data(), room.size(), 0);
    if (size > 0) return size;
    return size < 0 && fabric::would_block() ? std::optional<size_t>(0) : std::nullopt;
  }
  if (!tls_) {
    tls_.reset(SSL_new(context_.get()));
    if (!tls_ || SSL_set_fd(tls_.get(), socket_.get()) != 1) return std::nullopt;
    SSL_set_accept_state(tls_.get());
    // A read handles one record, and an idle connection holds no buffer.
    SSL_clear_mode(tls_.get(), SSL_MODE_AUTO_RETRY);
    SSL_set_mode(tls_.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE |
                                 SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  }
  size_t total = 0;
  while (room.size() - total >= kRecordBytes) {
    ERR_clear_error();
    const int size = SSL_read(tls_.get(), room.data() + total, kRecordBytes);
    // What came before the connection's end still counts. The next read meets the end again.
    if (size <= 0) return total > 0 || tls_may_go_on(size) ? std::optional(total) : std::nullopt;
    total += size;
  }
  return total;
}

std::optional<size_t> ClientSocket::write(std::string_view bytes) {
  if (context_ == nullptr) {
    const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size >= 0) return size;
    return fabric::would_block() ? std::optional<size_t>(0) : std::nullopt;
  }
  size_t total = 0;
  while (total < bytes.size()) {
    ERR_clear_error();
    const int size =
        SSL_write(tls_.get(), bytes.data() + total, static_cast<int>(bytes.size() - total));
    if (size <= 0) return tls_may_go_on(size) ? std::optional(total) : std::nullopt;
    total += size;
  }
  return total;
}

std::string ClientSocket::certified_name() const {
  const X509* certificate = tls_ ? SSL_get0_peer_certificate(tls_.get()) : nullptr;
  if (certificate == nullptr || SSL_get_verify_result(tls_.get()) != X509_V_OK) return {};
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int place = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (place < 0 || X509_NAME_get_index_by_NID(subject, NID_commonName, place) >= 0) return {};
  unsigned char* text = nullptr;
  const int size =
      ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, place)));
  if (size < 0) return {};
  const std::string name(reinterpret_cast<const char*>(text), size);
  OPENSSL_free(text);
  // "admin\0.example" must not pass for "admin".
  return name.find('\0') == name.npos ? name : "";
}

std::optional<std::chrono::sys_seconds> ClientSocket::expiry() const {
  const STACK_OF(X509)* chain = tls_ ? SSL_get0_verified_chain(tls_.get()) : nullptr;
  std::optional<std::chrono::sys_seconds> first;
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    const auto end = expiry_of(sk_X509_value(chain, i));
    first = std::min(end, first.value_or(end));
  }
  return first;
}

// To verify thousands of chains again would hold the thread for seconds.
bool ClientSocket::keeps_its_authorities(const Keys& keys) const {
  const STACK_OF(X509)* chain = tls_ ? SSL_get0_verified_chain(tls_.get()) : nullptr;
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    const X509* link = sk_X509_value(chain, i);
    if (has_authority(context_.get(), link) && !has_authority(keys.grpc.get(), link)) return false;
  }
  return true;
}

bool ClientSocket::tls_may_go_on(int result) const {
  const int error = SSL_get_error(tls_.get(), result);
  return error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE;
}

}  // namespace tenure::server
