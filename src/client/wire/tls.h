#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/bytes.h"
#include "base/result.h"
#include "client/options.h"

namespace tenure::client {

using TlsContext = std::shared_ptr<SSL_CTX>;

Result<TlsContext> make_tls_context(const Tls& tls);

// Whether a channel's error says that something answered, and that TLS with it failed.
bool is_tls_failure(std::string_view error);

// The client's side of one TLS connection. It does no I/O.
class TlsSession {
 public:
  // The server's certificate must have that name or IP address.
  TlsSession(const TlsContext& context, const std::string& server_name);

  // Takes bytes from the server, and appends to `plain` what they held.
  Result<> unseal(ByteView sealed, Bytes& plain);
  bool is_established() const;
  // Returns what is to be sent next. `plain` must be empty until the session is established.
  Bytes seal(ByteView plain);

 private:
  std::string trouble(bool in_handshake) const;

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace tenure::client
