#include "connection.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <vector>

#include "base/host_names.h"

namespace tenure::serve {
namespace {

constexpr size_t kReadBytes = 32 << 10;
// A machine that loses power closes nothing.
constexpr int kLongestUnacknowledgedMs = 3000;

std::string or_empty(const char* text) { return text != nullptr ? text : ""; }

std::string tls_error() {
  const auto code = ERR_peek_error();
  const char* const reason = ERR_reason_error_string(code);
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  return reason != nullptr ? reason : "the connection was closed";
}

Tried<> set_up_tls(const tenure_options& options, SSL_CTX* tls) {
  if (tls == nullptr || SSL_CTX_load_verify_file(tls, options.ca_file) != 1) {
    return trouble("cannot read ca_file: " + tls_error());
  }
  constexpr std::array<uint8_t, 3> kHttp2{2, 'h', '2'};
  SSL_CTX_set_alpn_protos(tls, kHttp2.data(), kHttp2.size());
  SSL_CTX_set_verify(tls, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_default_passwd_cb(tls, [](char*, int, int, void*) { return 0; });
  if (options.cert_file != nullptr &&
      (SSL_CTX_use_certificate_chain_file(tls, options.cert_file) != 1 ||
       SSL_CTX_use_PrivateKey_file(tls, options.key_file, SSL_FILETYPE_PEM) != 1)) {
    return trouble("cannot read cert_file and key_file: " + tls_error());
  }
  return {};
}

bool is_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end();
}

Tried<> find_host(Endpoint& endpoint, bool waits) {
  const size_t colon = endpoint.address.rfind(':');
  std::string host = endpoint.address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string port = colon == std::string::npos ? "" : endpoint.address.substr(colon + 1);
  if (host.empty() || !is_port(port)) return trouble("write the address as host:port");
  if (endpoint.server_name.empty()) endpoint.server_name = host;
  endpoint.resolver = std::make_unique<Resolver>(host, port, waits);
  return {};
}

void set_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof value);
}

}  // namespace

Tried<Endpoint> Endpoint::from(const tenure_options& options) {
  constexpr std::string_view kOfFile = "file:";
  const std::string given = or_empty(options.token);
  const auto token = given.starts_with(kOfFile)
                         ? TokenSource::open("", given.substr(kOfFile.size()))
                         : TokenSource::open(given, "");
  if (!token) return trouble(token.error());
  Endpoint endpoint{or_empty(options.address), *token, or_empty(options.pod_id),
                    or_empty(options.server_name)};
  if (!std::ranges::all_of(endpoint.pod_id, [](char c) { return c > ' ' && c <= '~'; }))
    return trouble("the pod_id has a space or a character that is not ASCII");
  if (Tried<> found = find_host(endpoint, /*waits=*/true); !found)
    return tl::unexpected(found.error());

  if ((options.cert_file == nullptr) != (options.key_file == nullptr) ||
      (options.cert_file != nullptr && options.ca_file == nullptr)) {
    return trouble("cert_file and key_file go together, and need ca_file");
  }
  if (options.ca_file == nullptr) return endpoint;
  endpoint.tls.reset(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  return set_up_tls(options, endpoint.tls.get()).map([&] { return std::move(endpoint); });
}

Tried<Endpoint> Endpoint::sibling(std::string other_address) const {
  Endpoint other{.address = std::move(other_address), .token = token, .pod_id = pod_id, .tls = tls};
  return find_host(other, /*waits=*/false).map([&] { return std::move(other); });
}

// A child of the daemon may still have the socket, and closing it would then not end its events.
Connection::~Connection() {
  if (socket_) ::epoll_ctl(poller_, EPOLL_CTL_DEL, socket_.get(), nullptr);
}

Tried<> Connection::open(const Endpoint& endpoint, size_t attempt) {
  const Resolver::Addresses found = endpoint.resolver->addresses();
  if (!found) return trouble(std::string("cannot look it up: ") + ::gai_strerror(found.error()));
  std::vector<const addrinfo*> all;
  for (const addrinfo* one = found->get(); one != nullptr; one = one->ai_next) all.push_back(one);
  const addrinfo& peer = *all[attempt % all.size()];
  socket_ = Descriptor(::socket(peer.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket_) return trouble(last_error());
  set_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kLongestUnacknowledgedMs);
  // A socket may be given the very port that it dials, and must not keep the process from it.
  set_option(socket_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  epoll_event interest{.events = EPOLLIN};
  if ((::connect(socket_.get(), peer.ai_addr, peer.ai_addrlen) < 0 && errno != EINPROGRESS) ||
      ::epoll_ctl(poller_, EPOLL_CTL_ADD, socket_.get(), &interest) < 0) {
    return trouble(last_error());
  }
  if (!endpoint.tls) return {};
  means_one_pod_ = !endpoint.pod_id.empty();
  tls_.reset(SSL_new(endpoint.tls.get()));
  if (!tls_) return trouble(tls_error());
  require_server(tls_.get(), endpoint.server_name);
  SSL_set_bio(tls_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_connect_state(tls_.get());
  return {};
}

Tried<> Connection::send(std::string_view bytes) {
  (tls_ ? plain_ : unsent_) += bytes;
  if (Tried<> encrypted = encrypt(); !encrypted) return encrypted;
  if (!unsent_.empty()) {
    const ssize_t sent = ::send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) return trouble(last_error());
    unsent_.erase(0, std::max<ssize_t>(sent, 0));
  }
  if (std::exchange(awaits_room_, !unsent_.empty()) != !unsent_.empty()) {
    epoll_event interest{.events = awaits_room_ ? EPOLLIN | EPOLLOUT : EPOLLIN};
    ::epoll_ctl(poller_, EPOLL_CTL_MOD, socket_.get(), &interest);
  }
  return {};
}

Tried<std::string> Connection::receive() {
  std::array<char, kReadBytes> buffer;
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size < 0 && errno == EAGAIN) return {};
  if (size <= 0) return trouble(size == 0 ? "the connection was closed" : last_error());
  const std::string_view bytes(buffer.data(), size);
  return tls_ ? decrypt(bytes) : std::string(bytes);
}

Tried<> Connection::encrypt() {
  if (!tls_) return {};
  if (!plain_.empty()) {
    ERR_clear_error();
    size_t taken = 0;
    const int result = SSL_write_ex(tls_.get(), plain_.data(), plain_.size(), &taken);
    if (Tried<> sound = check_tls(result); !sound) return sound;
    plain_.erase(0, taken);
  }
  BIO* const out = SSL_get_wbio(tls_.get());
  char* bytes = nullptr;
  if (const auto size = BIO_get_mem_data(out, &bytes); size > 0) {
    unsent_.append(bytes, size);
    (void)BIO_reset(out);
  }
  return {};
}

Tried<std::string> Connection::decrypt(std::string_view bytes) {
  BIO_write(SSL_get_rbio(tls_.get()), bytes.data(), static_cast<int>(bytes.size()));
  ERR_clear_error();
  std::string plain;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  for (size_t size = 0;;) {
    const int result = SSL_read_ex(tls_.get(), record.data(), record.size(), &size);
    if (result != 1 && !plain.empty()) return plain;  // Any failure shows again at the next use.
    if (result != 1) return check_tls(result).map([&] { return std::move(plain); });
    plain.append(record.data(), size);
  }
}

Tried<> Connection::check_tls(int result) {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return {};
  const std::string why = "TLS has failed: " + tls_error();
  const auto verdict = SSL_get_verify_result(tls_.get());
  if (verdict == X509_V_OK) return trouble(why);
  // Each pod has an authority of its own, so another pod's process never gets to compare the id.
  const bool is_away = means_one_pod_ && (verdict == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY ||
                                          verdict == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN);
  return trouble(why + ": " + X509_verify_cert_error_string(verdict),
                 is_away ? Trouble::Kind::kPassing : Trouble::Kind::kRefusal);
}

}  // namespace tenure::serve
