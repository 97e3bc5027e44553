#pragma once

#include <netdb.h>

#include <optional>

#include "client/wire/loop.h"
#include "client/wire/tls.h"

namespace tenure::client {

// The bytes to and from one server, with or without TLS. It never blocks.
class Socket {
 public:
  // `ready` must call `receive`, and then `send` what it has.
  Socket(Loop& loop, std::optional<TlsSession> tls, std::function<void()> ready)
      : loop_(loop), tls_(std::move(tls)), watch_(loop.poller(), std::move(ready)) {}

  Result<> connect(const addrinfo& address);
  void close();

  // Appends a bounded amount. Even if it fails, it may have appended some.
  Result<> receive(Bytes& plain);
  // Whether it has sent all that it was given, and takes more.
  bool has_room() const;
  // The bytes must be empty unless it has room. A failure shows in `receive`.
  void send(ByteView plain);

 private:
  Loop& loop_;
  Descriptor socket_;
  std::optional<TlsSession> tls_;
  Poller::Watch watch_;
  Bytes unsent_;
  bool is_connected_ = false;
  bool awaits_room_ = true;
};

}  // namespace tenure::client
