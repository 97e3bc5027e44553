#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <span>

#include "base/descriptor.h"
#include "server/api/keys.h"

namespace tenure::server {

// A client's bytes, with or without TLS. It never blocks, and one call does a bounded amount.
class ClientSocket {
 public:
  // The most that TLS puts in a record.
  static constexpr size_t kRecordBytes = 16 << 10;

  // Without a context it is in the clear.
  ClientSocket(Descriptor socket, TlsContext tls);

  int descriptor() const { return socket_.get(); }
  // Once bytes have been read: the one common name of the client's certificate, or nothing.
  std::string certified_name() const;
  // Of that certificate or of any that vouches for it, whichever ends first.
  std::optional<std::chrono::sys_seconds> expiry() const;
  // Whether these keys have every authority that the handshake relied on, if it is over.
  bool keeps_its_authorities(const Keys& keys) const;

  // These yield how many bytes they moved, or nothing if the connection is over. The room is a
  // multiple of kRecordBytes, so nothing stays where the poller cannot see it. Bytes that were not
  // written must be offered again.
  std::optional<size_t> read(std::span<char> room);
  std::optional<size_t> write(std::string_view bytes);

 private:
  bool tls_may_go_on(int result) const;

  Descriptor socket_;
  TlsContext context_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};  // From the first read on.
};

}  // namespace tenure::server
