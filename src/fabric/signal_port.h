#pragma once

#include "fabric/peer_address.h"
#include "fabric/signal_guard.h"
#include "fabric/station.h"

namespace tenure::fabric {

// A process's UDP socket, through which it exchanges signals with any other.
class SignalPort final : private Poller::Watcher {
 public:
  SignalPort(Station& station, std::function<void(Arrival, Instant now)> arrived);
  ~SignalPort() { station_.loop.poller().forget(socket_.get()); }

  Result<> listen();
  void send(ServerId to, Frame signal);
  // The station has a new address for this server, or its first.
  void readdress(ServerId server);

 private:
  void on_ready(int descriptor) override;
  void receive(ByteView datagram, const SocketAddress& source);
  void transmit(ServerId to, ByteView datagram, Instant now);

  Station& station_;
  const std::function<void(Arrival, Instant now)> arrived_;
  Descriptor socket_;
  SignalGuard guard_;
  absl::flat_hash_map<ServerId, std::unique_ptr<PeerAddress>> addresses_;
};

}  // namespace tenure::fabric
