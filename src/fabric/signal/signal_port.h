#pragma once

#include "fabric/context.h"
#include "fabric/signal/echo.h"
#include "fabric/signal/signal_guard.h"

namespace tenure::fabric {

// A process's UDP socket, through which it exchanges signals with any other, and probes them.
class SignalPort {
 public:
  SignalPort(Context& context, std::function<void(Arrival, Instant now)> arrived);

  Result<> listen();
  // Once it listens: a second socket at the same address, which gets the probes of others.
  Descriptor take_probe_socket() { return std::move(probe_socket_); }
  void send(ServerId to, Frame signal);
  // The answer arrives like a signal.
  void probe(ServerId to, Instant now) { transmit(to, echo_.probe(to, now), now); }
  // The context may have more servers than before.
  void admit_servers() { guard_.admit(context_.servers()); }

  // For probes that are made elsewhere. A failure leaves its reason in errno.
  bool send_datagram(const SocketAddress& to, ByteView datagram);
  // Gets the replies that do not bear this process's start.
  std::function<void(const Echo::Header&)> on_other_reply = [](const Echo::Header&) {};

 private:
  void on_ready();
  void receive(ByteView datagram, const SocketAddress& source);
  void receive_echo(ByteView datagram, const SocketAddress& source, Instant now);
  void refuse(const SocketAddress& source);
  void transmit(ServerId to, ByteView datagram, Instant now);

  Context& context_;
  const std::function<void(Arrival, Instant now)> arrived_;
  Descriptor socket_;
  Poller::Watch watch_{context_.loop.poller(), [this] { on_ready(); }};
  Descriptor probe_socket_;
  SignalGuard guard_;
  Echo echo_{context_.datagram_key(), context_.config.self, context_.config.machine,
             context_.start.id};
};

}  // namespace tenure::fabric
