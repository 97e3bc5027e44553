#pragma once

#include "fabric/context.h"
#include "fabric/signal/signal_guard.h"

namespace tenure::fabric {

// A process's UDP socket, through which it exchanges signals with any other.
class SignalPort {
 public:
  SignalPort(Context& context, std::function<void(Arrival, Instant now)> arrived);

  Result<> listen();
  void send(ServerId to, Frame signal);
  // The context may have more servers than before.
  void admit_servers() { guard_.admit(context_.servers()); }

 private:
  void on_ready();
  void receive(ByteView datagram, const SocketAddress& source);
  void transmit(ServerId to, ByteView datagram, Instant now);

  Context& context_;
  const std::function<void(Arrival, Instant now)> arrived_;
  Descriptor socket_;
  Poller::Watch watch_{context_.loop.poller(), [this] { on_ready(); }};
  SignalGuard guard_;
};

}  // namespace tenure::fabric
