#pragma once

#include "base/descriptor.h"
#include "fabric/link/carrier_owner.h"
#include "fabric/link/outflow.h"

namespace tenure::fabric {

// Moves an open link's bytes through its TCP socket.
class TcpCarrier {
 public:
  TcpCarrier(CarrierOwner& link, Outflow& outflow, const Descriptor& socket)
      : link_(link), outflow_(outflow), socket_(socket) {}

  void send(Frame frame, Instant now);
  void on_socket_ready();
  // Closes the link if the peer's machine has stopped acknowledging. TCP would go on trying at ever
  // longer intervals, and deliver what it had when that was of no use any more.
  bool close_if_silent(Instant now, Duration longest);

 private:
  void read();
  void flush(int flags = 0);

  CarrierOwner& link_;
  Outflow& outflow_;
  const Descriptor& socket_;
  Instant checked_at_ = kLongAgo;
  Instant all_acknowledged_at_ = kNever;
};

}  // namespace tenure::fabric
