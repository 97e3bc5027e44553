#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <tl/expected.hpp>

#include "base/descriptor.h"
#include "base/token_source.h"
#include "resolver.h"
#include "tenure/serve.h"

namespace tenure::serve {

struct Trouble {
  enum class Kind {
    kPassing,
    kRefusal,  // Of a token or a certificate. It may pass if the pod's keys are being changed.
    kFinal,
  };

  std::string why;
  Kind kind = Kind::kPassing;
};

template <typename T = void>
using Tried = tl::expected<T, Trouble>;

inline tl::unexpected<Trouble> trouble(std::string why, Trouble::Kind kind = {}) {
  return tl::unexpected(Trouble{std::move(why), kind});
}

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

// Where the process is, and how each end proves itself. All that may wait is done to make this.
struct Endpoint {
  static Tried<Endpoint> from(const tenure_options& options);
  // Another process of the same pod. This never waits.
  Tried<Endpoint> sibling(std::string other_address) const;

  std::string address;
  TokenSource::Shared token;
  std::string pod_id;
  std::string server_name;
  std::unique_ptr<Resolver> resolver;
  std::shared_ptr<SSL_CTX> tls;
};

// A TCP connection, with or without TLS, that never waits. Its socket is in the `poller`, an epoll
// set, for as long as it lives. Each attempt takes the next of the addresses that the endpoint's
// name has had most lately.
class Connection {
 public:
  explicit Connection(int poller) : poller_(poller) {}
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  Tried<> open(const Endpoint& endpoint, size_t attempt);
  // It keeps what cannot leave yet, for the next call.
  Tried<> send(std::string_view bytes);
  bool has_unsent() const { return !plain_.empty() || !unsent_.empty(); }
  // Empty if nothing has come.
  Tried<std::string> receive();

 private:
  Tried<> encrypt();
  Tried<std::string> decrypt(std::string_view bytes);
  Tried<> check_tls(int result);

  const int poller_;
  Descriptor socket_;
  // It works on buffers and not on the socket, where it could raise SIGPIPE in the daemon.
  Owned<SSL> tls_{nullptr, SSL_free};
  std::string plain_;  // Until the handshake is over.
  std::string unsent_;
  bool awaits_room_ = false;
  bool means_one_pod_ = false;
};

}  // namespace tenure::serve
